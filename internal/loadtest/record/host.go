package record

import (
	"fmt"
	"net/netip"
	"sort"
	"time"

	"github.com/liverelay/liverelay/internal/store"
)

// Host is one machine of a run across several. Until a merge, a host's records have only the Address and Weight of
// the others.
type Host struct {
	Address netip.Addr
	Weight  float64
	// IsMissing is true if a merge found no result of the host.
	IsMissing bool
	// Problems make the run invalid. Each continues a sentence that starts with the host's name.
	Problems  []string
	Generator Generator
	// ClockBounds ascend by Start for each replica. They are empty for one whose clock the host could not read.
	ClockBounds [store.ReplicaCount][]ClockBound
	// ClockError is the largest difference from the clock of a store's host, and RoundTripP99 is to those hosts.
	ClockError, RoundTripP99 time.Duration
}

// ClockBound describes a replica's clock from Start until the next bound. Extrapolated from there, the clock showed at
// most Latest at the host's time 0, and at least Width less.
type ClockBound struct {
	Start, Width time.Duration
	Latest       time.Time
}

// StoreClocks has, for each replica, the latest time that its clock can have shown at an observer's time 0.
type StoreClocks [store.ReplicaCount]time.Time

// AddProblem appends to Problems.
func (h *Host) AddProblem(format string, arguments ...any) {
	h.Problems = append(h.Problems, fmt.Sprintf(format, arguments...))
}

// FindStoreClocks returns the StoreClocks of the host with hostIndex, for an observation at offset.
func (r *Run) FindStoreClocks(hostIndex int, offset time.Duration) StoreClocks {
	if len(r.Hosts) == 0 {
		timeZero := r.findLatestWallTime(offset).Add(-offset)
		return StoreClocks{timeZero, timeZero, timeZero}
	}
	var clocks StoreClocks
	for replicaIndex, bounds := range r.Hosts[hostIndex].ClockBounds {
		if len(bounds) > 0 {
			nextIndex := sort.Search(len(bounds), func(index int) bool { return bounds[index].Start > offset })
			clocks[replicaIndex] = bounds[max(nextIndex-1, 0)].Latest
		}
	}
	return clocks
}
