package viewer

import (
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
)

// pathStatusLifetime is how long an RTT and a capacity describe a phone that may be moving.
const pathStatusLifetime = 2 * time.Minute

// History is what an app's earlier Engines have learned about the network: the RTT, the capacity and the address
// proofs. The zero value is empty. It is safe for concurrent use.
type History struct {
	mutex   sync.Mutex
	network any
	path    chunk.PathStatus
	// pathTime is when path was recorded.
	pathTime time.Time
	// proofs outlast a change of network, because the phone may return to an earlier address.
	proofs addressProofs
}

// SetNetwork forgets the RTT and the capacity unless network, a comparable value, is that of the last call.
func (h *History) SetNetwork(network any) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if network != h.network {
		h.network = network
		h.path = chunk.PathStatus{}
	}
}

func (e *Engine) loadHistory(now time.Time) {
	h := e.config.History
	if h == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	e.proofs = h.proofs
	if now.Sub(h.pathTime) < pathStatusLifetime {
		e.network.restoreRTT(h.path.RTT)
		e.playout.SetPathStatus(h.path)
	}
}

func (e *Engine) saveHistory(now time.Time) {
	h := e.config.History
	// An interrupted connection, TCP and another region each say little about the next join.
	if h == nil || e.current == nil || e.recovery != nil || e.network.useTCP || e.directory.region != 0 {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.proofs = e.proofs
	if e.preparation != nil {
		return // Single keyframes measure the capacity worse than the show that plays meanwhile.
	}
	h.path = chunk.PathStatus{RTT: e.network.measuredRTT, Bitrate: e.playout.Statistics().Bitrate}
	h.pathTime = now
}
