package isolation

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

const (
	indirectProbePath = "/v1/isolation/witness"
	majorityPath      = "/v1/isolation/majority"
	// indirectProbeTimeout is how long an indirect probe waits for a relay: a TLS handshake and one retransmission.
	indirectProbeTimeout = 300 * time.Millisecond
	// maxProbedRelayCount is how many relays one indirect probe calls.
	maxProbedRelayCount = 5
)

// Request is an indirect probe: it asks another node which of some relays are connected.
type Request struct {
	// Addresses are the relays' node RPC addresses.
	Addresses []string `json:"addresses"`
	// MaxAge is how recently a relay must have reached most relays.
	MaxAge time.Duration `json:"max_age_ns"`
}

// Caller carries the calls between nodes. Both methods return when ctx ends.
type Caller interface {
	// ProbeIndirectly returns the connected ones of the request's addresses. ok is false without an answer.
	ProbeIndirectly(ctx context.Context, address string, request Request) (connectedAddresses []string, ok bool)
	// CallRelay reports whether the relay answers, and has reached most relays within maxAge.
	CallRelay(ctx context.Context, address string, maxAge time.Duration) bool
}

// RPCCaller is the Caller of a real node.
type RPCCaller struct{ Client *rpc.Client }

// ProbeIndirectly implements Caller. An error status proves contact too.
func (c RPCCaller) ProbeIndirectly(ctx context.Context, address string, request Request) ([]string, bool) {
	connectedAddresses, err := rpc.Call[Request, []string](ctx, c.Client, address, indirectProbePath, request)
	_, isRefusal := errors.AsType[*rpc.Error](err)
	return connectedAddresses, err == nil || isRefusal
}

// CallRelay implements Caller.
func (c RPCCaller) CallRelay(ctx context.Context, address string, maxAge time.Duration) bool {
	hadMajority, err := rpc.Call[time.Duration, bool](ctx, c.Client, address, majorityPath, maxAge)
	return err == nil && hadMajority
}

// RegisterIndirectProbe makes a node of any role answer the surveys of relays.
func RegisterIndirectProbe(mux *http.ServeMux, caller Caller) {
	rpc.Handle(mux, indirectProbePath, func(ctx context.Context, request Request) ([]string, error) {
		return listConnected(ctx, caller, request), nil
	})
}

func listConnected(ctx context.Context, caller Caller, request Request) (connectedAddresses []string) {
	ctx, cancel := context.WithTimeout(ctx, indirectProbeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, address := range request.Addresses[:min(len(request.Addresses), maxProbedRelayCount)] {
		calls.Go(func() {
			if caller.CallRelay(ctx, address, request.MaxAge) {
				mutex.Lock()
				defer mutex.Unlock()
				connectedAddresses = append(connectedAddresses, address)
			}
		})
	}
	calls.Wait()
	return connectedAddresses
}

// RegisterHandlers makes the relay answer indirect probes.
func (d *Detector) RegisterHandlers(mux *http.ServeMux) {
	rpc.Handle(mux, majorityPath, func(_ context.Context, maxAge time.Duration) (bool, error) {
		return d.confirmMajority(maxAge), nil
	})
}

// confirmMajority reports whether most relays have answered within maxAge, or do so now. The result makes other relays
// evict their clients, so it never rests on a sample. Concurrent calls share one census.
func (d *Detector) confirmMajority(maxAge time.Duration) bool {
	minTime := time.Now().Add(-maxAge)
	hadMajority := func() bool {
		majorityTime := d.majorityTime.Load()
		return majorityTime != nil && !majorityTime.Before(minTime)
	}
	// In a late network, the answers would miss roundInterval, and only add to the load.
	if !hadMajority() && d.isConnected.Load() && d.options.Delay.GetDelay(time.Now()) < roundInterval {
		_, _, _ = d.confirmations.Do("", func() (any, error) {
			if startTime := time.Now(); newCensus(d.options.Members, d.electorate.Load()).pingAll(roundInterval) {
				d.majorityTime.Store(&startTime)
			}
			return nil, nil
		})
	}
	return hadMajority()
}
