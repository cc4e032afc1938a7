package gateway

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
)

const burstOfferCount = 400

// sendBurst sends an offer each millisecond to relays that answer after answerDelays, in virtual time.
func sendBurst(t *testing.T, answerDelays ...time.Duration) (callCount int64, maxLatency time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var network rpctest.Network
		var calls atomic.Int64
		g := newGatewayWithClient(t, authtest.New(t), network.AddNode(t.Context(), "gateway:1").Client)
		g.deletedKeys = make(chan string, len(answerDelays)*burstOfferCount)
		for index, delay := range answerDelays {
			address := fmt.Sprintf("relay-%d:1", index)
			g.registerRelay(network.AddNode(t.Context(), address).Mux, address, fmt.Sprint("key", index), func() error {
				calls.Add(1)
				time.Sleep(delay)
				return nil
			})
		}
		var offers sync.WaitGroup
		var mutex sync.Mutex
		for range burstOfferCount {
			offers.Go(func() {
				startTime := time.Now()
				if response := g.sendRequest("POST", whipPath, testOffer); response.Code != http.StatusCreated {
					t.Errorf("status = %d, expected 201", response.Code)
				}
				mutex.Lock()
				defer mutex.Unlock()
				maxLatency = max(maxLatency, time.Since(startTime))
			})
			time.Sleep(time.Millisecond)
		}
		offers.Wait()
		time.Sleep(time.Minute) // The late sessions are deleted.
		callCount = calls.Load()
	})
	return callCount, maxLatency
}

func TestHedgesDoNotMultiplyTheLoadOfBusyRelays(t *testing.T) {
	const delay = 700 * time.Millisecond
	if count, _ := sendBurst(t, delay, delay, delay, delay); count > 3*burstOfferCount/2 {
		t.Errorf("%d offers have caused %d calls, expected at most half as many more", burstOfferCount, count)
	}
}

func TestBurstPassesTwoPausedRelays(t *testing.T) {
	const pause = 2 * relayTimeout
	if _, latency := sendBurst(t, pause, pause, time.Millisecond); latency > 2*hedgeDelay+time.Millisecond {
		t.Errorf("the slowest offer took %v, expected at most two hedges", latency)
	}
}
