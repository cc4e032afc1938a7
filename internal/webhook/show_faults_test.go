package webhook

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
	"github.com/liverelay/liverelay/internal/shows/registry"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// testShow has a voter in each of the regions eu, us and ap, and a backend that all gateways reach. A node's name starts
// with its region. The show is live on eu-relay-1, and eu has two gateways.
type testShow struct {
	t             *testing.T
	ctx           context.Context
	network       *rpctest.Network
	voters        *registrytest.Registry
	nodes         map[string]*testNode
	isBackendDown atomic.Bool
	// cutOffPrefix selects the nodes that are cut off from all others.
	cutOffPrefix atomic.Value

	mutex sync.Mutex
	// events holds the deliveries since the latest check by sequence, and lastSequence the highest before it.
	events       map[uint64]string
	lastSequence uint64
}

type testNode struct {
	*registry.Client
	process *rpctest.Node
	kill    context.CancelFunc
}

func runWithLiveShow(t *testing.T, test func(*testShow)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // Calls to the stopped nodes time out.
		defer cancel()
		s := &testShow{t: t, ctx: ctx, nodes: map[string]*testNode{}, events: map[uint64]string{}}
		s.cutOffPrefix.Store("")
		s.network = &rpctest.Network{IsCut: func(from, to string) bool {
			prefix := s.cutOffPrefix.Load().(string)
			return strings.HasPrefix(from, prefix) != strings.HasPrefix(to, prefix)
		}}
		s.voters = registrytest.Start(ctx, s.network, []string{"eu-voter", "us-voter", "ap-voter"})
		s.startNodes("eu-relay-1", "eu-relay-2", "us-relay-1", "eu-gateway-1", "eu-gateway-2")
		time.Sleep(10 * time.Second)
		s.startPublisher("eu-relay-1")
		s.requireEvents(5*time.Second, "live")
		test(s)
	})
}

// RoundTrip is the backend.
func (s *testShow) RoundTrip(request *http.Request) (*http.Response, error) {
	if s.isBackendDown.Load() {
		return &http.Response{StatusCode: http.StatusFound, Body: http.NoBody}, nil
	}
	var body struct {
		Type string
		Data state.Event
	}
	err := json.NewDecoder(request.Body).Decode(&body)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isDuplicate := s.events[body.Data.Sequence]; isDuplicate || body.Data.Sequence <= s.lastSequence {
		s.t.Errorf("%+v is a duplicate, or precedes the sequence %d", body, s.lastSequence)
	}
	s.events[body.Data.Sequence] = strings.TrimSpace(strings.TrimPrefix(body.Type, "show.") + " " + body.Data.Reason)
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
}

func (s *testShow) startNodes(names ...string) {
	for _, name := range names {
		ctx, kill := context.WithCancel(s.ctx)
		process := s.network.AddNode(ctx, name)
		client := s.voters.StartClient(ctx, process.Client, state.Node{Name: name, Region: name[:2]})
		if s.nodes[name] = (&testNode{client, process, kill}); strings.Contains(name, "gateway") {
			sender := NewSender(Endpoint{URL: "backend://shop/"}, quietLogger)
			sender.transport.Load().RegisterProtocol("backend", s)
			go client.DeliverEvents(ctx, 4, sender.DeliverEvent)
		}
	}
}

func (s *testShow) killNodes(prefix string) {
	for name, node := range s.nodes {
		if strings.HasPrefix(name, prefix) {
			node.kill()
		}
	}
}

// startPublisher returns the function that disconnects the publisher.
func (s *testShow) startPublisher(relay string) (disconnect func()) {
	client := s.nodes[relay]
	now := client.GetTime().UnixMicro()
	report := succession.Report{
		Show: "shoes", Connection: succession.ConnectionID(now), StatusTime: now,
		Publisher: succession.Publisher{ID: succession.PublisherID(now), Token: succession.TokenDigest(now)},
	}
	client.Report(report)
	return func() {
		report.Status, report.StatusTime = succession.StatusClosed, client.GetTime().UnixMicro()
		client.Report(report)
	}
}

// requireEvents checks the deliveries up to duration from now, in the order of their sequences.
func (s *testShow) requireEvents(duration time.Duration, expected ...string) {
	s.t.Helper()
	time.Sleep(duration)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var events []string
	for _, s.lastSequence = range slices.Sorted(maps.Keys(s.events)) {
		events = append(events, s.events[s.lastSequence])
	}
	if clear(s.events); !slices.Equal(events, expected) {
		s.t.Fatalf("events = %q, expected %q", events, expected)
	}
}

func TestDeadOriginIsReportedByEitherGateway(t *testing.T) {
	t.Parallel()
	for _, stopped := range []string{"eu-gateway-1", "eu-gateway-2"} {
		runWithLiveShow(t, func(s *testShow) {
			s.killNodes(stopped)
			s.killNodes("eu-relay-1")
			s.requireEvents(50*time.Second, "host_reconnecting")
			s.requireEvents(time.Hour, "ended host_absent")
		})
	}
}

func TestRestartedGatewaysEndTheShowOnTime(t *testing.T) {
	t.Parallel()
	runWithLiveShow(t, func(s *testShow) {
		s.killNodes("eu-relay-1")
		s.requireEvents(30*time.Second, "host_reconnecting")
		s.killNodes("eu-gateway")
		time.Sleep(2 * time.Second)
		s.startNodes("eu-gateway-1", "eu-gateway-2")
		s.requireEvents(25 * time.Second)
		s.requireEvents(10*time.Second, "ended host_absent")
	})
}

func TestPublisherReturnsAndLeavesWhileNoGatewayRuns(t *testing.T) {
	t.Parallel()
	runWithLiveShow(t, func(s *testShow) {
		s.killNodes("eu-gateway")
		disconnect := s.startPublisher("eu-relay-2")
		time.Sleep(time.Second)
		disconnect()
		s.startNodes("eu-gateway-1")
		s.requireEvents(5*time.Minute, "host_reconnecting", "live", "host_reconnecting", "ended host_absent")
	})
}

func TestPausedOriginReturnsWithAHigherSequence(t *testing.T) {
	t.Parallel()
	runWithLiveShow(t, func(s *testShow) {
		resume := s.nodes["eu-relay-1"].process.Pause()
		s.requireEvents(6*time.Second, "host_reconnecting")
		resume()
		s.requireEvents(time.Second, "live")
		if err := s.nodes["us-relay-1"].EndShow(s.ctx, "shoes", succession.End{Time: time.Now().UnixMicro()}); err != nil {
			s.t.Fatal(err)
		}
		s.requireEvents(time.Hour, "ended operator")
	})
}

func TestEventsOutlastAnOutageOfTheBackend(t *testing.T) {
	t.Parallel()
	runWithLiveShow(t, func(s *testShow) {
		s.isBackendDown.Store(true)
		s.startPublisher("eu-relay-2")
		time.Sleep(time.Second)
		s.killNodes("eu-relay")
		s.requireEvents(time.Hour)
		s.isBackendDown.Store(false)
		s.requireEvents(5*time.Minute, "host_reconnecting", "live", "host_reconnecting", "ended host_absent")
	})
}

func TestPublisherInAnotherRegionDoesNotEndTheShow(t *testing.T) {
	t.Parallel()
	runWithLiveShow(t, func(s *testShow) {
		s.startPublisher("us-relay-1")
		s.requireEvents(time.Hour, "host_reconnecting", "live")
	})
}

func TestIsolatedGatewayOrRegionEndsNoShowOfAnother(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"eu-gateway-1", "us"} {
		runWithLiveShow(t, func(s *testShow) {
			s.startNodes("us-gateway-1")
			s.cutOffPrefix.Store(prefix)
			s.requireEvents(time.Hour)
			s.cutOffPrefix.Store("")
			s.requireEvents(time.Minute)
		})
	}
}

func TestOtherRegionEndsTheShowOfADeadRegion(t *testing.T) {
	t.Parallel()
	runWithLiveShow(t, func(s *testShow) {
		s.startNodes("us-gateway-1")
		s.requireEvents(5 * time.Minute)
		s.killNodes("eu")
		s.voters.Kill(0)
		s.requireEvents(40*time.Second, "host_reconnecting")
		s.requireEvents(9 * time.Minute)
		s.requireEvents(time.Minute, "ended region_unreachable")
	})
}

func TestReturningRegionRetractsAnAbsenceOrAnEnd(t *testing.T) {
	t.Parallel()
	for duration, expected := range map[time.Duration][]string{
		40 * time.Second: {"host_reconnecting"}, 11 * time.Minute: {"host_reconnecting", "ended region_unreachable"},
	} {
		runWithLiveShow(t, func(s *testShow) {
			s.startNodes("us-gateway-1")
			s.cutOffPrefix.Store("eu")
			s.requireEvents(duration, expected...)
			s.cutOffPrefix.Store("")
			s.requireEvents(7*time.Second, "live")
			s.requireEvents(5 * time.Minute)
		})
	}
}
