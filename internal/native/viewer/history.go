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
	// regionRTTs has the round trip of each measured region, by name.
	regionRTTs map[string]time.Duration
	// fallbackRegion names the region in which the latest Engine played at fallbackTime, if that was not its home region.
	fallbackRegion string
	fallbackTime   time.Time
}

// SetNetwork forgets the RTTs and the capacity unless network, a comparable value, is that of the last call.
func (h *History) SetNetwork(network any) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if network != h.network {
		h.network = network
		h.path, h.regionRTTs = chunk.PathStatus{}, nil
	}
}

// FindNearestRegion returns the one of names with the shortest measured round trip, or "" if none has been measured.
// Of about equal ones, it returns the first.
func (h *History) FindNearestRegion(names []string) string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.findNearestRegion(names)
}

func (h *History) findNearestRegion(names []string) (nearest string) {
	for _, name := range names {
		if rtt, ok := h.regionRTTs[name]; ok && (nearest == "" || rtt+nearestMargin < h.regionRTTs[nearest]) {
			nearest = name
		}
	}
	return nearest
}

func (h *History) loadRegions(now time.Time, d *directory) {
	for region, name := range d.config.RegionNames {
		d.getEstimate(region).rtt = h.regionRTTs[name]
	}
	if d.config.MeasuresRegions {
		d.homeRegion, _ = d.findRegion(h.findNearestRegion(d.config.RegionNames))
		d.setRegion(d.homeRegion)
	}
	if region, ok := d.findRegion(h.fallbackRegion); ok && region != d.homeRegion && now.Sub(h.fallbackTime) < pathStatusLifetime {
		d.fallbackRegion = &region
	}
}

func (h *History) saveRegions(now time.Time, d *directory) {
	if h.regionRTTs == nil {
		h.regionRTTs = map[string]time.Duration{}
	}
	h.fallbackRegion, h.fallbackTime = "", now
	for region, name := range d.config.RegionNames {
		if rtt := d.getEstimate(region).rtt; rtt > 0 {
			h.regionRTTs[name] = rtt
		}
		if region == d.region && region != d.homeRegion {
			h.fallbackRegion = name
		}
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
	h.loadRegions(now, &e.directory)
	if now.Sub(h.pathTime) < pathStatusLifetime {
		e.network.restoreRTT(h.path.RTT)
		e.playout.SetPathStatus(h.path)
	}
}

func (e *Engine) saveHistory(now time.Time) {
	h := e.config.History
	// An interrupted connection and TCP say little about the next join.
	if h == nil || e.current == nil || e.recovery != nil || e.network.useTCP {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(e.config.Regions) > 1 {
		h.saveRegions(now, &e.directory)
	}
	if e.directory.region != e.directory.homeRegion {
		return // The path to another region says as little.
	}
	h.proofs = e.proofs
	if e.preparation != nil {
		return // Single keyframes measure the capacity worse than the show that plays meanwhile.
	}
	h.path = chunk.PathStatus{RTT: e.network.measuredRTT, Bitrate: e.playout.Statistics().Bitrate}
	h.pathTime = now
}
