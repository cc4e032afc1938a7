package replicated_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

const (
	storeCount  = 3
	memberCount = 4
	peerCount   = 2
)

// deployment runs the real revocation and show logs, with real files, on a simulated network in virtual time.
type deployment struct {
	t       *testing.T
	regions []*region
	nodes   map[string]*node

	mutex  sync.Mutex
	random *rand.Rand
	// blockedUntil holds the end of the partition of each direction. As with TCP, a message waits for it.
	blockedUntil map[[2]*node]time.Time
	// longDelayShare of the messages take up to 4 s.
	longDelayShare float64
	// byteDuration is the time that each byte of a message between regions takes.
	byteDuration time.Duration
	callCount    atomic.Int64
}

// region has peerCount peers, which are its first members.
type region struct {
	name            string
	stores, members []*node
}

type node struct {
	*deployment
	region          *region
	address         string
	directory       string
	isStore         bool
	pausedUntil     time.Time // Guarded by mutex.
	isIsolated      atomic.Bool
	wallClockOffset time.Duration
	// process is nil while the node is down.
	process atomic.Pointer[process]
}

type process struct {
	*node
	revocations *revocation.List
	mux         *http.ServeMux
	ctx         context.Context
	cancel      context.CancelFunc
	tasks       sync.WaitGroup
}

// newDeployment returns stopped nodes.
func newDeployment(t *testing.T, seed uint64, regionNames ...string) *deployment {
	d := &deployment{
		t: t, nodes: map[string]*node{}, random: rand.New(rand.NewPCG(seed, 0)), blockedUntil: map[[2]*node]time.Time{},
	}
	for _, name := range regionNames {
		r := &region{name: name}
		for index := range storeCount + memberCount {
			n := &node{deployment: d, region: r, directory: t.TempDir(), isStore: index < storeCount}
			if n.isStore {
				n.address, r.stores = fmt.Sprint(name, "-store", len(r.stores)), append(r.stores, n)
			} else {
				n.address, r.members = fmt.Sprint(name, "-member", len(r.members)), append(r.members, n)
			}
			d.nodes[n.address] = n
		}
		d.regions = append(d.regions, r)
	}
	t.Cleanup(func() { stopNodes(d.listNodes()...) })
	return d
}

// startDeployment returns running and synchronized nodes.
func startDeployment(t *testing.T, seed uint64, regionNames ...string) *deployment {
	d := newDeployment(t, seed, regionNames...)
	startNodes(d.listNodes()...)
	time.Sleep(6 * time.Second)
	return d
}

func (r *region) listNodes() []*node { return slices.Concat(r.stores, r.members) }

func (d *deployment) listNodes() (nodes []*node) {
	for _, r := range d.regions {
		nodes = append(nodes, r.listNodes()...)
	}
	return nodes
}

func listAddresses(nodes []*node) (addresses []string) {
	for _, n := range nodes {
		addresses = append(addresses, n.address)
	}
	return addresses
}

func omitNodes(nodes []*node, omitted ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(omitted, n) })
}

func (p *process) makeOptions(logName string) replicated.Options {
	options := replicated.Options{
		IsStore: p.isStore, Directory: filepath.Join(p.directory, logName), StoreAddresses: listAddresses(p.region.stores),
		PeerRegions: map[string][]string{}, RPCClient: rpc.NewClientWithTransport(p), Logger: slog.New(slog.DiscardHandler),
		GetWallTime: func() time.Time { return time.Now().Add(p.wallClockOffset) }, IsIsolated: p.isIsolated.Load,
	}
	for _, r := range p.regions {
		if r != p.region || p.isStore {
			options.PeerRegions[r.name] = listAddresses(r.members[:peerCount])
		}
	}
	if !p.isStore {
		options.ListMemberAddresses = func() []string { return listAddresses(omitNodes(p.region.members, p.node)) }
		options.ListRelayAddresses = func() []string { return listAddresses(p.region.members) }
	}
	return options
}

func startNodes(nodes ...*node) {
	for _, n := range nodes {
		p := &process{node: n, mux: http.NewServeMux()}
		var err error
		p.revocations, err = revocation.Open(p.makeOptions("revocations"))
		if err != nil {
			n.t.Errorf("%s does not start: %v", n.address, err)
			continue
		}
		p.revocations.RegisterHandlers(p.mux)
		p.ctx, p.cancel = context.WithCancel(context.Background())
		p.startTask(func() { p.revocations.Run(p.ctx) })
		n.process.Store(p)
	}
}

func stopNodes(nodes ...*node) {
	for _, n := range nodes {
		if p := n.process.Swap(nil); p != nil {
			n.mutex.Lock()
			p.cancel()
			n.mutex.Unlock()
			p.tasks.Wait()
		}
	}
}

// eraseNodes stops nodes and empties their disks.
func eraseNodes(nodes ...*node) {
	stopNodes(nodes...)
	for _, n := range nodes {
		requireNoError(n.t, os.RemoveAll(n.directory))
	}
}

// startTask runs task unless the process has stopped. stopNodes waits for it.
func (p *process) startTask(task func()) (isStarted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() == nil {
		p.tasks.Go(task)
	}
	return p.ctx.Err() == nil
}

// pause holds back all that the node sends and receives, and the timeouts of its calls.
func (n *node) pause(duration time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.pausedUntil = time.Now().Add(duration)
}

func (d *deployment) partitionNodes(first, second []*node, duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	endTime := time.Now().Add(duration)
	for _, a := range first {
		for _, b := range second {
			d.blockedUntil[[2]*node{a, b}], d.blockedUntil[[2]*node{b, a}] = endTime, endTime
		}
	}
}

// waitUntil sleeps until the time that getEndTime returns under mutex has passed, or the process has stopped.
func (p *process) waitUntil(getEndTime func() time.Time) {
	for p.ctx.Err() == nil {
		p.mutex.Lock()
		remaining := time.Until(getEndTime())
		p.mutex.Unlock()
		if remaining <= 0 {
			return
		}
		select {
		case <-p.ctx.Done():
		case <-time.After(remaining):
		}
	}
}

func (p *process) waitWhilePaused(n *node) { p.waitUntil(func() time.Time { return n.pausedUntil }) }

// transmitMessage waits until a message of one of the process's calls has arrived.
func (p *process) transmitMessage(sender, receiver *node, size int) {
	p.waitWhilePaused(sender)
	p.mutex.Lock()
	delay := time.Duration(p.random.Int64N(int64(time.Millisecond)))
	if sender.region != receiver.region {
		delay += 50*time.Millisecond + time.Duration(size)*p.byteDuration
	}
	if p.random.Float64() < p.longDelayShare {
		delay += time.Duration(p.random.Int64N(int64(4 * time.Second)))
	}
	p.mutex.Unlock()
	arrivalTime := time.Now().Add(delay)
	p.waitUntil(func() time.Time { return arrivalTime })
	p.waitUntil(func() time.Time { return p.blockedUntil[[2]*node{sender, receiver}] })
	p.waitWhilePaused(receiver)
}

// RoundTrip delivers request even if its caller has timed out meanwhile.
func (p *process) RoundTrip(request *http.Request) (*http.Response, error) {
	p.waitWhilePaused(p.node)
	defer p.waitWhilePaused(p.node)
	p.callCount.Add(1)
	responses := make(chan *http.Response, 1)
	p.startTask(func() {
		target := p.nodes[request.URL.Host]
		p.transmitMessage(p.node, target, int(request.ContentLength))
		response, size := p.serveRequest(target.process.Load(), request)
		p.transmitMessage(target, p.node, size)
		responses <- response
	})
	select {
	case <-p.ctx.Done():
	case <-request.Context().Done():
		return nil, request.Context().Err()
	case response := <-responses:
		if response != nil && p.ctx.Err() == nil {
			return response, nil
		}
		if p.nodes[request.URL.Host].process.Load() == nil {
			return nil, syscall.ECONNREFUSED
		}
	}
	return nil, errors.New("no response")
}

// serveRequest returns nil if either process stops before server has answered.
func (p *process) serveRequest(server *process, request *http.Request) (response *http.Response, size int) {
	recorder, served := httptest.NewRecorder(), make(chan struct{})
	if p.ctx.Err() != nil || server == nil || !server.startTask(func() {
		defer close(served)
		server.mux.ServeHTTP(recorder, request.WithContext(server.ctx))
	}) {
		return nil, 0
	}
	select {
	case <-p.ctx.Done():
	case <-served:
		if server.ctx.Err() == nil {
			return recorder.Result(), recorder.Body.Len()
		}
	}
	return nil, 0
}
