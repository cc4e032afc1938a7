package admission

import (
	"hash/crc32"
	"math/bits"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The uplink is what all viewers share, so it is the cause if fullUplinkShare of them are congested at once.
	fullUplinkShare = 0.75
	// minCongestedAddresses keeps a crowd behind one venue's NAT from passing for the uplink.
	minCongestedAddresses = 12
	// uplinkHoldDuration keeps the relay closed while its viewers return to their renditions.
	uplinkHoldDuration = 10 * time.Second
)

// CongestionSample counts one shard's viewers.
type CongestionSample struct {
	viewerCount, congestedCount int
	// addressBits has one bit for the hash of each congested viewer's IP address.
	addressBits uint64
}

// AddViewer counts one viewer.
func (s *CongestionSample) AddViewer(address netip.Addr, isCongested bool) {
	s.viewerCount++
	if isCongested {
		s.congestedCount++
		s.addressBits |= 1 << (crc32.ChecksumIEEE(address.AsSlice()) % 61)
	}
}

// Uplink infers from the viewers' congestion that the relay's own link is full, wherever on that link the packets
// are dropped. It is safe for concurrent use, and the zero value is ready to use.
type Uplink struct {
	isFull      atomic.Bool
	mutex       sync.Mutex
	samples     map[int]CongestionSample
	holdEndTime time.Time
}

// RecordSample replaces a shard's sample, and reports whether the uplink is congested now.
func (u *Uplink) RecordSample(now time.Time, shardIndex int, sample CongestionSample) (isCongested bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.samples == nil {
		u.samples = map[int]CongestionSample{}
	}
	u.samples[shardIndex] = sample
	var total CongestionSample
	for _, sample := range u.samples {
		total.viewerCount += sample.viewerCount
		total.congestedCount += sample.congestedCount
		total.addressBits |= sample.addressBits
	}
	isCongested = bits.OnesCount64(total.addressBits) >= minCongestedAddresses &&
		float64(total.congestedCount) >= fullUplinkShare*float64(total.viewerCount)
	if isCongested {
		u.holdEndTime = now.Add(uplinkHoldDuration)
	}
	u.isFull.Store(now.Before(u.holdEndTime))
	return isCongested
}

// IsFull reports whether the uplink was congested within uplinkHoldDuration.
func (u *Uplink) IsFull() bool { return u.isFull.Load() }
