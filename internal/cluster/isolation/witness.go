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
	witnessPath  = "/v1/isolation/witness"
	majorityPath = "/v1/isolation/majority"
	// witnessTimeout is how long a witness waits for a relay of its region: a TLS handshake and one retransmission.
	witnessTimeout = 300 * time.Millisecond
)

// Request asks a witness which of some relays are connected.
type Request struct {
	// Addresses are the relays' node RPC addresses.
	Addresses []string `json:"addresses"`
	// MaxAge is how recently a relay must have reached most reference relays.
	MaxAge time.Duration `json:"max_age_ns"`
}

// Caller carries the calls between nodes. Both methods return when ctx ends.
type Caller interface {
	// CallWitness returns the connected ones of the request's addresses. ok is false without an answer.
	CallWitness(ctx context.Context, address string, request Request) (connectedAddresses []string, ok bool)
	// CallRelay reports whether the relay answers, and has reached most reference relays within maxAge.
	CallRelay(ctx context.Context, address string, maxAge time.Duration) bool
}

// RPCCaller is the Caller of a real node.
type RPCCaller struct{ Client *rpc.Client }

// CallWitness implements Caller. A node of version 0.1.0 answers with status 404, which proves contact too.
func (c RPCCaller) CallWitness(ctx context.Context, address string, request Request) ([]string, bool) {
	connectedAddresses, err := rpc.Call[Request, []string](ctx, c.Client, address, witnessPath, request)
	_, isRefusal := errors.AsType[*rpc.Error](err)
	return connectedAddresses, err == nil || isRefusal
}

// CallRelay implements Caller.
func (c RPCCaller) CallRelay(ctx context.Context, address string, maxAge time.Duration) bool {
	hadMajority, err := rpc.Call[time.Duration, bool](ctx, c.Client, address, majorityPath, maxAge)
	return err == nil && hadMajority
}

// RegisterWitness makes a node of any role answer the surveys of relays.
func RegisterWitness(mux *http.ServeMux, caller Caller) {
	rpc.Handle(mux, witnessPath, func(ctx context.Context, request Request) ([]string, error) {
		return listConnected(ctx, caller, request), nil
	})
}

func listConnected(ctx context.Context, caller Caller, request Request) (connectedAddresses []string) {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, address := range request.Addresses[:min(len(request.Addresses), referenceCount)] {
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

// RegisterHandlers makes the relay answer witnesses.
func (d *Detector) RegisterHandlers(mux *http.ServeMux) {
	rpc.Handle(mux, majorityPath, func(_ context.Context, maxAge time.Duration) (bool, error) {
		return d.hadMajority(maxAge), nil
	})
}

func (d *Detector) hadMajority(maxAge time.Duration) bool {
	majorityTime := d.majorityTime.Load()
	return majorityTime != nil && time.Since(*majorityTime) <= maxAge
}
