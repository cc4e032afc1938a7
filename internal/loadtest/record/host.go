package record

import (
	"fmt"
	"net/netip"
	"sort"
	"time"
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
	// ClockBounds ascend by Start for each host of stores. They are empty for one whose clock the host could not read.
	ClockBounds [][]ClockBound
	// ClockError is the largest difference from the clock of a store's host, and RoundTripP99 is to those hosts.
	ClockError, RoundTripP99 time.Duration
}

// ClockBound describes another host's clock from Start until the next bound. Extrapolated from there, the clock showed at
// most Latest at the host's time 0, and at least Width less.
type ClockBound struct {
	Start, Width time.Duration
	Latest       time.Time
}

// AddProblem appends to Problems.
func (h *Host) AddProblem(format string, arguments ...any) {
	h.Problems = append(h.Problems, fmt.Sprintf(format, arguments...))
}

// FindStoreClock returns the latest time that the clock of storeHost can have shown at time 0 of observerHost, for an
// observation at offset. It is zero if the observer could not read that clock.
func (r *Run) FindStoreClock(observerHost, storeHost int, offset time.Duration) time.Time {
	if len(r.Hosts) == 0 {
		return r.findLatestWallTime(offset).Add(-offset)
	}
	boundsByHost := r.Hosts[observerHost].ClockBounds
	if storeHost >= len(boundsByHost) || len(boundsByHost[storeHost]) == 0 {
		return time.Time{}
	}
	bounds := boundsByHost[storeHost]
	nextIndex := sort.Search(len(bounds), func(index int) bool { return bounds[index].Start > offset })
	return bounds[max(nextIndex-1, 0)].Latest
}
