package registry_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows/registry"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

const (
	testShow    = "shoes"
	regionDelay = 40 * time.Millisecond
	callTimeout = time.Second
)

var voterAddresses = []string{"a-voter:1", "b-voter:1", "c-voter:1"}

// deployment has one voter in each of three regions, 80 ms apart. An address starts with its region's name.
type deployment struct {
	*registrytest.Registry
	t       testing.TB
	ctx     context.Context
	stop    context.CancelFunc
	network *rpctest.Network

	mutex sync.Mutex
	isCut func(from, to string) bool
	// clientDelay is added between a voter and any other node of another region, in nanoseconds.
	clientDelay atomic.Int64
	// getDelay, if set, replaces all other delays.
	getDelay atomic.Pointer[func(from, to string) time.Duration]
	// These count the requests of all testNodes.
	callCount, openedStreamCount atomic.Int64
}

func getRegion(address string) string {
	region, _, _ := strings.Cut(address, "-")
	return region
}

func runDeployment(t *testing.T, test func(*deployment), configure ...func(int, *registrytest.Options)) {
	t.Parallel()
	runVoters(t, voterAddresses, test, configure...)
}

func runVoters(t *testing.T, addresses []string, test func(*deployment), configure ...func(int, *registrytest.Options)) {
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, addresses, configure...)
		defer time.Sleep(time.Minute) // The timeouts of dead nodes pass.
		defer d.stop()
		test(d)
	})
}

func startDeployment(t testing.TB, addresses []string, configure ...func(int, *registrytest.Options)) *deployment {
	d := &deployment{t: t}
	d.ctx, d.stop = context.WithCancel(t.Context())
	d.network = &rpctest.Network{
		GetDelay: func(from, to string) time.Duration {
			if getDelay := d.getDelay.Load(); getDelay != nil {
				return (*getDelay)(from, to)
			}
			if getRegion(from) == getRegion(to) {
				return time.Millisecond / 4
			}
			if !slices.Contains(addresses, from) || !slices.Contains(addresses, to) {
				return regionDelay + time.Duration(d.clientDelay.Load())
			}
			return regionDelay
		},
		IsCut: func(from, to string) bool {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			return d.isCut != nil && d.isCut(from, to)
		},
	}
	d.Registry = registrytest.Start(d.ctx, d.network, addresses, configure...)
	d.findLeader()
	return d
}

func (d *deployment) findLeader() int {
	index := d.WaitForLeader(10 * time.Second)
	if index < 0 {
		d.t.Fatal("no voter leads after 10 s")
	}
	return index
}

func (d *deployment) setCut(isCut func(from, to string) bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isCut = isCut
}

// isolate separates the addresses with prefix from all others.
func (d *deployment) isolate(prefix string) {
	d.setCut(func(from, to string) bool { return strings.HasPrefix(from, prefix) != strings.HasPrefix(to, prefix) })
}

// testNode records what its client receives.
type testNode struct {
	*registry.Client
	process *rpctest.Node
	ctx     context.Context
	kill    context.CancelFunc

	mutex     sync.Mutex
	decisions map[string]succession.Decision
	events    []state.Event
}

func (d *deployment) createNode(name string) *testNode {
	n := &testNode{decisions: map[string]succession.Decision{}}
	n.ctx, n.kill = context.WithCancel(d.ctx)
	n.process = d.network.AddNode(n.ctx, name+":1")
	n.Client = registry.NewClient(registry.ClientOptions{
		Node: state.Node{Name: name, Region: getRegion(name), Role: "relay"}, Voters: d.Addresses,
		NearVoters: slices.DeleteFunc(slices.Clone(d.Addresses), func(address string) bool { return getRegion(address) != getRegion(name) }),
		RPCClient:  rpc.NewClientWithTransport(requestRecorder{d, n.process}), GetRegionTime: time.Now, Logger: slog.New(slog.DiscardHandler),
	})
	go n.Run(n.ctx)
	n.SetDecisionHandler(func(decision succession.Decision) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.decisions[decision.Show] = decision
	})
	return n
}

func (d *deployment) startNode(name string) *testNode {
	n := d.createNode(name)
	time.Sleep(time.Second)
	return n
}

// startGateway returns a node whose backend takes 100 ms. isRefused may be nil.
func (d *deployment) startGateway(name string, isRefused func(state.Event) bool) *testNode {
	n := d.startNode(name)
	n.startDeliveries(128, isRefused)
	return n
}

func (n *testNode) startDeliveries(concurrency int, isRefused func(state.Event) bool) {
	go n.DeliverEvents(n.ctx, concurrency, func(_ context.Context, event state.Event) error {
		if isRefused != nil && isRefused(event) {
			return errors.New("status 500")
		}
		time.Sleep(100 * time.Millisecond)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.events = append(n.events, event)
		return nil
	})
}

func (n *testNode) getDecision() succession.Decision { return n.getShowDecision(testShow) }

func (n *testNode) getShowDecision(show string) succession.Decision {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.decisions[show]
}

func (n *testNode) listEvents() []state.Event {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.events)
}

// expectEvents compares each event's type, without its prefix, and its reason, in the order of the sequences.
func (d *deployment) expectEvents(gateway *testNode, expected ...string) {
	d.t.Helper()
	events := gateway.listEvents()
	slices.SortFunc(events, func(a, b state.Event) int { return int(a.Sequence - b.Sequence) })
	var names []string
	for _, event := range events {
		names = append(names, strings.TrimSpace(strings.TrimPrefix(event.Type, "show.")+" "+event.Reason))
	}
	if !slices.Equal(names, expected) {
		d.t.Fatalf("events = %q, expected %q", names, expected)
	}
}

// publish reports a new publisher that sends.
func (n *testNode) publish(show string, isStandby bool) succession.Report {
	time.Sleep(time.Microsecond)
	now := n.GetTime().UnixMicro()
	report := succession.Report{
		Show: show, Connection: succession.ConnectionID(now), StatusTime: now,
		Publisher: succession.Publisher{ID: succession.PublisherID(now), Token: succession.TokenDigest(now), IsStandby: isStandby},
	}
	n.Report(report)
	return report
}

func makeCue(id, key string, data any) cue.Cue {
	made, err := cue.New(time.Now(), id, json.RawMessage(fmt.Sprint(data)), 10*time.Minute)
	if err != nil {
		panic(err)
	}
	made.Key = key
	return made
}

// getStatus returns the status that the backend gets for a change of cues.
func getStatus(unconfirmedRegion string, err error) int {
	switch refusal, isRefusal := errors.AsType[*rpc.Error](err); {
	case isRefusal:
		return refusal.Status
	case err != nil:
		panic(err)
	case unconfirmedRegion != "":
		return 202
	}
	return 204
}

func (n *testNode) postCue(added cue.Cue) (string, error) {
	ctx, cancel := context.WithTimeout(n.ctx, callTimeout)
	defer cancel()
	return n.PostCue(ctx, testShow, added)
}
