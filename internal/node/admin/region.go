package admin

import (
	"context"
	_ "embed"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
)

// nodeTimeout bounds the delay that a silent node adds to a region-wide request.
const nodeTimeout = 3 * time.Second

//go:embed openapi.yaml
var openAPIDocument []byte

// Region serves the admin API by querying the region's nodes over node RPC.
type Region struct {
	Name           string
	PeerRegions    map[string][]string // Node RPC addresses of each other region.
	GetMembers     func() []membership.Member
	StoreAddresses []string // Node RPC addresses. Stores are not gossip members.
	RPCClient      *rpc.Client
	Revoke         func(context.Context, revocation.Entry) error
	GetTime        func() time.Time // Dates revocations and cues.
	FetchShowState func(ctx context.Context, show string) (control.ShowState, error)
	ListDepartures func() []membership.Departure
	StartTime      time.Time // ListDepartures has none from before it.
	// ListRestoredDepartures is that of isolation.DepartureFile, or nil. Members that kept running can outvote it.
	ListRestoredDepartures func() []membership.Departure
	// WaitForStoreClocks is that of replicated.Log. If it is nil, GetTime is always reliable.
	WaitForStoreClocks func(context.Context) error
	// FindShowEndTime is that of revocation.List.
	FindShowEndTime func(show string) time.Time
	// ListMissingNodes is that of isolation.ContactMonitor. If it is nil, GetMembers is complete.
	ListMissingNodes func() []string

	storeNames sync.Map // By address.
	// partitionTime is when detectPartition last saw a partition, or nil.
	partitionTime atomic.Pointer[time.Time]
}

func (r *Region) listEndpoints() map[string]func(*http.Request) (any, error) {
	return map[string]func(*http.Request) (any, error){
		"GET /v1/regions":               r.listRegions,
		"GET /v1/regions/{name}":        r.getOverview,
		"GET /v1/nodes":                 r.listNodes,
		"POST /v1/nodes/{name}/drain":   r.drainNode,
		"GET /v1/nodes/{name}/feeds":    r.listFeeds,
		"GET /v1/shows":                 r.listShows,
		"GET /v1/shows/{show}":          r.getShow,
		"POST /v1/shows/{show}/end":     r.endShow,
		"GET /v1/shows/{show}/audience": r.getAudience,
		"GET /v1/sessions":              r.listSessions,
		"DELETE /v1/sessions/{id}":      r.revokeSession,
		"POST /v1/revocations":          r.createRevocation,
	}
}

// RegisterRegion adds the endpoints of openapi.yaml, and that document.
func (r Router) RegisterRegion(region *Region) {
	for pattern, handler := range region.listEndpoints() {
		r.Handle(pattern, handler)
	}
	r.Mux.HandleFunc("GET /v1/openapi.yaml", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/yaml")
		_, _ = writer.Write(openAPIDocument)
	})
}

// nodeFailure names a node that is missing from a result.
type nodeFailure struct {
	Node    string `json:"node"`
	Message string `json:"message"`
	// IsReporterCutOff means that the node that has computed the result is cut off from most of its region.
	IsReporterCutOff bool `json:"is_reporter_cut_off,omitempty"`
}

type partialResult struct {
	Unreachable []nodeFailure `json:"unreachable"`
}

// IsProvisional makes rpc.CallHedged prefer a peer that is not cut off.
func (p partialResult) IsProvisional() bool {
	return slices.ContainsFunc(p.Unreachable, func(failure nodeFailure) bool { return failure.IsReporterCutOff })
}

// callMembers calls all members concurrently, and passes the responses to collect in name order.
func callMembers[Response, Request any](ctx context.Context, client *rpc.Client, members []membership.Member,
	path string, request Request, collect func(nodeName string, response Response),
) partialResult {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	members = slices.SortedFunc(slices.Values(members), func(a, b membership.Member) int { return strings.Compare(a.Name, b.Name) })
	responses, errs := make([]Response, len(members)), make([]error, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			responses[index], errs[index] = rpc.Call[Request, Response](ctx, client, member.NodeAddress, path, request)
		})
	}
	calls.Wait()
	failures := []nodeFailure{}
	for index, member := range members {
		if errs[index] != nil {
			failures = append(failures, nodeFailure{Node: member.Name, Message: errs[index].Error()})
		} else {
			collect(member.Name, responses[index])
		}
	}
	return partialResult{failures}
}

// newNotFoundError returns status 404, or 503 if an unreachable node could hold the resource.
func (p partialResult) newNotFoundError(kind, name string) error {
	if len(p.Unreachable) > 0 {
		return rpc.NewError(http.StatusServiceUnavailable, "%s %q was not found, but node %s did not answer: %s",
			kind, name, p.Unreachable[0].Node, p.Unreachable[0].Message)
	}
	return rpc.NewError(http.StatusNotFound, "%s %q was not found in this region", kind, name)
}

// addMissingNodes adds the nodes that gossip has removed only because this node is cut off from them. Call it
// before callMembers, because gossip may find more of them meanwhile.
func (r *Region) addMissingNodes(result partialResult) partialResult {
	if r.ListMissingNodes != nil {
		for _, name := range r.ListMissingNodes() {
			result.Unreachable = append(result.Unreachable, nodeFailure{
				Node: name, Message: "this node is cut off from most of its region", IsReporterCutOff: true,
			})
		}
	}
	return result
}

// callRegion is callMembers for the result of listMembers, and also reports the nodes of addMissingNodes.
func callRegion[Response, Request any](ctx context.Context, r *Region, listMembers func() []membership.Member,
	path string, request Request, collect func(nodeName string, response Response),
) partialResult {
	missing := r.addMissingNodes(partialResult{})
	result := callMembers(ctx, r.RPCClient, listMembers(), path, request, collect)
	result.Unreachable = append(result.Unreachable, missing.Unreachable...)
	return result
}

func (r *Region) listRelays() []membership.Member {
	return slices.DeleteFunc(slices.Clone(r.GetMembers()), func(member membership.Member) bool { return member.Role != membership.RoleRelay })
}

func (r *Region) findMember(members []membership.Member, kind, name string) (membership.Member, error) {
	for _, member := range members {
		if member.Name == name {
			return member, nil
		}
	}
	return membership.Member{}, r.addMissingNodes(partialResult{}).newNotFoundError(kind, name)
}
