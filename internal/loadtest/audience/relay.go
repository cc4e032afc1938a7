package audience

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/native/control"
)

// Relay is one relay as its viewers see it.
type Relay struct {
	Index   record.NodeIndex
	ID      control.RelayID
	Region  int
	Address netip.AddrPort
	// UplinkBlockCount is the number of faults that now drop the viewers' packets to the relay.
	UplinkBlockCount atomic.Int32

	viewerCount atomic.Int64
	mutex       sync.Mutex
	resumeTimes []time.Time
}

// CountViewers returns how many viewers were last admitted by the relay.
func (r *Relay) CountViewers() int { return int(r.viewerCount.Load()) }

// CountResumes returns how many resumes have succeeded at the relay since a time, which must not decrease.
func (r *Relay) CountResumes(since time.Time) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resumeTimes = slices.DeleteFunc(r.resumeTimes, since.After)
	return len(r.resumeTimes)
}

func (r *Relay) addResume(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resumeTimes = append(r.resumeTimes, now)
}

func (a *Audience) getNodeIndex(address netip.AddrPort) record.NodeIndex {
	if relay := a.relaysByAddress[address]; relay != nil {
		return relay.Index
	}
	return record.UnknownNode
}
