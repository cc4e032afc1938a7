package media

import (
	"sync"
	"sync/atomic"
	"unsafe"
)

// The bytes that a frame, one payload and one track need besides their data.
const (
	FrameOverhead   = int(unsafe.Sizeof(Frame{}))
	payloadOverhead = int(unsafe.Sizeof([]byte{}))
	TrackOverhead   = int(unsafe.Sizeof(trackCache{}))
)

// Packetization is a list of payloads that is computed on first use, and shared by all viewers. A cache at its
// limit may release it, and the next use computes it again.
type Packetization struct {
	payloads atomic.Pointer[[][]byte]
	// mutex lets one of several shards compute the payloads.
	mutex sync.Mutex
}

// GetPayloads returns the payloads, and calls packetize(frame) if there are none. packetize may use the frame's
// other packetizations.
func (p *Packetization) GetPayloads(frame *Frame, packetize func(*Frame) [][]byte) [][]byte {
	if payloads := p.payloads.Load(); payloads != nil {
		return *payloads
	}
	return p.computePayloads(frame, packetize)
}

func (p *Packetization) computePayloads(frame *Frame, packetize func(*Frame) [][]byte) [][]byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if payloads := p.payloads.Load(); payloads != nil {
		return *payloads
	}
	payloads := packetize(frame)
	size := 0
	for _, payload := range payloads {
		size += payloadOverhead + len(payload)
	}
	frame.addCopy(size, func() { p.payloads.Store(&payloads) })
	return payloads
}

// copyAccount charges the copies of a frame, which any reader may make, to the cache that holds the frame.
type copyAccount struct {
	mutex sync.Mutex
	size  int
	// cache is nil while the frame is in none.
	cache *trackCache
}

// addCopy calls store and charges size bytes in one step.
func (f *Frame) addCopy(size int, store func()) {
	cached := f.Original()
	cached.copies.mutex.Lock()
	defer cached.copies.mutex.Unlock()
	store()
	if f == cached || f == cached.eraFrame {
		cached.copies.addSize(size)
	}
}

// addSize requires mutex.
func (a *copyAccount) addSize(size int) {
	a.size += size
	if a.cache != nil {
		a.cache.memorySize.Add(int64(size))
	}
}

// setCache moves the charge for the frame and its copies to cache, which may be nil.
func (f *Frame) setCache(cache *trackCache) {
	f.copies.mutex.Lock()
	defer f.copies.mutex.Unlock()
	size := int64(FrameOverhead + cap(f.Data) + f.copies.size)
	if f.copies.cache != nil {
		f.copies.cache.memorySize.Add(-size)
	}
	if cache != nil {
		cache.memorySize.Add(size)
	}
	f.copies.cache = cache
}

func (f *Frame) releaseCopies() {
	f.copies.mutex.Lock()
	defer f.copies.mutex.Unlock()
	if f.copies.size == 0 {
		return
	}
	f.Chunks.payloads.Store(nil)
	f.Parity.payloads.Store(nil)
	f.RTPPayloads.payloads.Store(nil)
	f.eraFrame = nil
	f.copies.addSize(-f.copies.size)
}
