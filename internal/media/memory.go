package media

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// copyReleaseInterval is the capture time for which a frame's copies stay unused before they are released, at least.
// Most repairs come sooner.
const copyReleaseInterval = 500 * time.Millisecond

// The bytes that a frame, one payload and one track need besides their data.
const (
	FrameOverhead   = int(unsafe.Sizeof(Frame{}))
	payloadOverhead = int(unsafe.Sizeof([]byte{}))
	TrackOverhead   = int(unsafe.Sizeof(trackCache{}))
)

// Packetization is a list of payloads that is computed on first use, and shared by all viewers. The cache
// releases it when it is unused or memory is short, and the next use computes it again.
type Packetization struct {
	payloads atomic.Pointer[[][]byte]
	// mutex lets one of several shards compute the payloads.
	mutex  sync.Mutex
	isUsed atomic.Bool
}

// GetPayloads returns the payloads, and calls packetize(frame) if there are none. packetize may use the frame's
// other packetizations.
func (p *Packetization) GetPayloads(frame *Frame, packetize func(*Frame) [][]byte) [][]byte {
	if !p.isUsed.Load() { // A store would take the cache line from the other shards.
		p.isUsed.Store(true)
	}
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

// takeUse reports and clears isUsed.
func (p *Packetization) takeUse() bool { return p.isUsed.Load() && p.isUsed.Swap(false) }

// copyAccount charges the copies of a frame, which any reader may make, to the track that has cached the frame.
type copyAccount struct {
	// mutex is taken before that of list.
	mutex sync.Mutex
	size  int
	// list is nil before the frame enters a cache. It has the frame while size is not 0.
	list *copyList
}

// copyList holds the frames of one track that have copies, whether or not they are still cached.
type copyList struct {
	size   atomic.Int64
	mutex  sync.Mutex
	frames []*Frame
	// spareFrames is the previous array of frames. Stream.mutex guards it.
	spareFrames []*Frame
}

func (l *copyList) addFrames(frames ...*Frame) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.frames = append(l.frames, frames...)
}

// releaseCopies requires Stream.mutex. shouldRelease runs under the mutex of the frame's copyAccount.
func (l *copyList) releaseCopies(shouldRelease func(*Frame) bool) {
	l.mutex.Lock()
	frames := l.frames
	l.frames = l.spareFrames
	l.mutex.Unlock()
	frames = slices.DeleteFunc(frames, func(frame *Frame) bool { return frame.releaseCopiesIf(shouldRelease) })
	l.addFrames(frames...)
	clear(frames)
	l.spareFrames = frames[:0]
}

// addCopy calls store and charges size bytes in one step.
func (f *Frame) addCopy(size int, store func()) {
	cached := f.Original()
	cached.copies.mutex.Lock()
	defer cached.copies.mutex.Unlock()
	store()
	if f == cached || f == cached.eraFrame {
		cached.chargeCopy(size)
	}
}

// chargeCopy requires copies.mutex.
func (f *Frame) chargeCopy(size int) {
	if list := f.copies.list; list != nil && size > 0 {
		if list.size.Add(int64(size)); f.copies.size == 0 {
			list.addFrames(f)
		}
	}
	f.copies.size += size
}

// setCopyList has no effect on a frame that another cache has had.
func (f *Frame) setCopyList(list *copyList) {
	f.copies.mutex.Lock()
	defer f.copies.mutex.Unlock()
	if size := f.copies.size; f.copies.list == nil {
		f.copies.list, f.copies.size = list, 0
		f.chargeCopy(size)
	}
}

// takeCopyUse reports whether a packetization was used since the previous call. It requires copies.mutex.
func (f *Frame) takeCopyUse() bool {
	isUsed := f.eraFrame != nil && f.eraFrame.takeCopyUse()
	for _, packetization := range f.listPacketizations() {
		isUsed = packetization.takeUse() || isUsed
	}
	return isUsed
}

func (f *Frame) listPacketizations() [3]*Packetization {
	return [...]*Packetization{&f.Chunks, &f.Parity, &f.RTPPayloads}
}

func (f *Frame) releaseCopiesIf(shouldRelease func(*Frame) bool) (isReleased bool) {
	f.copies.mutex.Lock()
	defer f.copies.mutex.Unlock()
	if !shouldRelease(f) {
		return false
	}
	for _, packetization := range f.listPacketizations() {
		packetization.payloads.Store(nil)
	}
	f.copies.list.size.Add(-int64(f.copies.size))
	f.eraFrame, f.copies.size = nil, 0
	return true
}
