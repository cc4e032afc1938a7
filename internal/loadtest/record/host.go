package record

import (
	"fmt"
	"net/netip"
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
	// StoreClocks has zero for a replica whose clock the host could not read.
	StoreClocks StoreClocks
	// ClockError is the largest difference from the clock of a store's host, and RoundTripP99 is to those hosts.
	ClockError, RoundTripP99 time.Duration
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
	return r.Hosts[hostIndex].StoreClocks
}
