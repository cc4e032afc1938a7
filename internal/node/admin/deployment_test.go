package admin

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
	"github.com/liverelay/liverelay/internal/egress"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/audience"
	"github.com/liverelay/liverelay/internal/shows/registry"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// deployment runs the registry, and the counts and admin API of two regions, in virtual time. A node's address is its
// name, such as "eu-relay-1". Each region has a store, two gateways and three relays, of which two are its peers.
type deployment struct {
	t       testing.TB
	ctx     context.Context
	network *rpctest.Network
	voters  *registrytest.Registry
	// testNode is eu-gateway-1, which gets the requests.
	*testNode

	mutex sync.Mutex
	nodes map[string]*testNode
	// cutOff are the nodes on the other side of a partition.
	cutOff            []string
	isCutWithinRegion bool
	ends              []revocation.Entry
}

type testNode struct {
	member   membership.Member
	rpcNode  *rpctest.Node
	registry *registry.Client
	region   *Region
	router   Router
	kill     context.CancelFunc
	// deployment.mutex guards the rest. departures are the nodes that this node's gossip has lost, and unknown the ones
	// that it has never met.
	counts     map[string]int
	departures []membership.Departure
	unknown    []string
}

func runWithDeployment(t *testing.T, test func(*deployment)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // Calls to the stopped nodes time out.
		defer cancel()
		test(startDeployment(ctx, t))
	})
}

func startDeployment(ctx context.Context, t testing.TB) *deployment {
	d := &deployment{t: t, ctx: ctx, nodes: map[string]*testNode{}}
	d.network = &rpctest.Network{IsCut: d.isCut, GetDelay: func(from, to string) time.Duration {
		return map[bool]time.Duration{true: time.Millisecond, false: 40 * time.Millisecond}[from[:2] == to[:2]]
	}}
	d.voters = registrytest.Start(ctx, d.network, []string{"eu-voter-1", "eu-voter-2", "eu-voter-3"})
	for _, region := range []string{"eu", "us"} {
		for _, name := range []string{"store-1", "gateway-1", "gateway-2", "relay-1", "relay-2", "relay-3"} {
			d.startNode(region + "-" + name)
		}
	}
	time.Sleep(10 * time.Second)
	return d
}

func (d *deployment) update(change func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	change()
}

func (d *deployment) isCut(from, to string) (isCut bool) {
	d.update(func() {
		isCut = slices.Contains(d.cutOff, from) != slices.Contains(d.cutOff, to) && (from[:2] == to[:2] || !d.isCutWithinRegion)
	})
	return isCut
}

// startNode replaces any node with name. Its gossip has never met the unknown nodes.
func (d *deployment) startNode(name string, unknown ...string) {
	ctx, kill := context.WithCancel(d.ctx)
	regionName, role := name[:2], strings.Split(name, "-")[1]
	n := &testNode{rpcNode: d.network.AddNode(ctx, name), kill: kill, unknown: unknown}
	n.member = membership.Member{Name: name, Region: regionName, Role: membership.Role(role), NodeAddress: name}
	d.update(func() { d.nodes[name] = n })
	if name == "eu-gateway-1" {
		d.testNode = n
	}
	listCounts := func() (counts map[string]int) {
		d.update(func() { counts = n.counts })
		return counts
	}
	audience.ServeNode(ctx, n.rpcNode.Mux, name, listCounts)
	LocalNode{
		GetStatus:     func() NodeStatus { return NodeStatus{Name: name} },
		VisitSessions: func(context.Context, bool, func(*sessionlog.Record)) error { return nil },
		ListShows: func() (statuses []cascade.ShowStatus) {
			for show, count := range listCounts() {
				statuses = append(statuses, cascade.ShowStatus{Show: show, ViewerCount: count})
			}
			return statuses
		},
	}.RegisterHandlers(n.rpcNode.Mux)
	if role != "store" {
		n.registry = d.voters.StartClient(ctx, n.rpcNode.Client, state.Node{Name: name, Region: regionName, Role: role, Address: name})
		d.startAdminAPI(ctx, n)
	}
}

func (d *deployment) startAdminAPI(ctx context.Context, n *testNode) {
	name := n.member.Region
	other := map[string]string{"eu": "us", "us": "eu"}[name]
	n.region = &Region{
		Name: name, PeerRegions: map[string][]string{other: {other + "-relay-1", other + "-relay-2"}},
		StoreAddresses: []string{name + "-store-1"}, RPCClient: n.rpcNode.Client, Registry: n.registry,
		Routes: route.NewTable(n.member), GetTime: time.Now, ListGuests: func(string) []shows.Guest { return nil },
		Egress: egress.Client{GetMembers: func() []membership.Member { return nil }},
		Revoke: func(_ context.Context, entry revocation.Entry) error {
			d.update(func() { d.ends = append(d.ends, entry) })
			return nil
		},
		FindShowEnd: func(string) (end succession.End, found bool) {
			d.update(func() {
				for _, entry := range d.ends {
					end, found = entry.GetEnd(), true
				}
			})
			return end, found
		},
	}
	n.region.Audience = audience.NewCollector(ctx, audience.Options{
		Name: n.member.Name, Region: name, PeerRegions: n.region.PeerRegions, StoreAddresses: n.region.StoreAddresses, RPCClient: n.rpcNode.Client,
		ListNodes: n.registry.ListNodes, GetMembers: func() []membership.Member { return d.listMembers(n) },
		ListDepartures: func() (departures []membership.Departure) {
			d.update(func() { departures = slices.Clone(n.departures) })
			return departures
		},
	})
	n.region.Audience.ServeRegion(ctx, n.rpcNode.Mux)
	n.region.RegisterHandlers(n.rpcNode.Mux)
	n.router = Router{Mux: http.NewServeMux(), Token: "token", BackendToken: "backend", ReadToken: "read", Logger: slog.New(slog.DiscardHandler)}
	n.router.RegisterRegion(n.region)
}

func (d *deployment) listMembers(observer *testNode) (members []membership.Member) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, n := range d.nodes {
		isLost := slices.ContainsFunc(observer.departures, func(lost membership.Departure) bool { return lost.Name == name })
		if n.member.Region == observer.member.Region && n.member.Role != membership.RoleStore && !isLost && !slices.Contains(observer.unknown, name) {
			members = append(members, n.member)
		}
	}
	return members
}

// cutOffNodes replaces the partition at once, and 8 s later the gossip of each side.
func (d *deployment) cutOffNodes(names ...string) {
	d.update(func() { d.cutOff = names })
	time.Sleep(8 * time.Second)
	d.update(func() {
		for observerName, observer := range d.nodes {
			observer.departures = nil
			for name, n := range d.nodes {
				if slices.Contains(names, name) != slices.Contains(names, observerName) && name[:2] == observerName[:2] && n.member.Role != membership.RoleStore {
					observer.departures = append(observer.departures, membership.Departure{Name: name, Role: n.member.Role, Time: time.Now(), NodeAddress: name})
				}
			}
		}
	})
	time.Sleep(2 * time.Second)
}

// setCounts replaces a relay's viewer counts.
func (d *deployment) setCounts(name string, counts map[string]int) {
	d.update(func() { d.nodes[name].counts = counts })
}

func serveRequest(router Router, token, pattern, body string) *httptest.ResponseRecorder {
	method, target, _ := strings.Cut(pattern, " ")
	request, recorder := httptest.NewRequest(method, target, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	router.Mux.ServeHTTP(recorder, request)
	return recorder
}

// requireResponse checks that the response has status and each of texts, and returns its body.
func (d *deployment) requireResponse(pattern, body string, status int, texts ...string) string {
	d.t.Helper()
	response := serveRequest(d.router, "token", pattern, body)
	lacksText := func(text string) bool { return !strings.Contains(response.Body.String(), text) }
	if response.Code != status || slices.ContainsFunc(texts, lacksText) {
		d.t.Errorf("%s %.50s: status %d and body %.900s, expected %d and %q", pattern, body, response.Code, response.Body, status, texts)
	}
	return response.Body.String()
}

// requireCount checks the show "shoes", and that the answer takes under a second.
func (d *deployment) requireCount(count int, unreachable ...string) {
	d.t.Helper()
	startTime := time.Now()
	expected := []string{fmt.Sprintf(`{"viewer_count":%d,"is_complete":%t,`, count, len(unreachable) == 0)}
	for _, name := range unreachable {
		expected = append(expected, `"node":"`+name+`"`)
	}
	body := d.requireResponse("GET /v1/shows/shoes/audience", "", http.StatusOK, expected...)
	if elapsed := time.Since(startTime); elapsed >= time.Second || !strings.HasPrefix(body, expected[0]) {
		d.t.Errorf("the count took %v and is %.200s, expected under 1 s and %s", elapsed, body, expected[0])
	}
}
