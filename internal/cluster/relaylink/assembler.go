package relaylink

import (
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/deque"
)

// maxPendingFrames bounds the frames of one track that wait for an earlier one. A parent retransmits before it starts
// a frame, so they are at most a whole cache plus the frames of a few round trips.
const maxPendingFrames = 4096

// partialFrame is a frame of which some fragments have arrived. frame is nil before the first.
type partialFrame struct {
	frame *media.Frame
	// prefixSize counts the bytes that arrived in order from offset 0. laterBytes holds the others.
	prefixSize uint64
	laterBytes rangeSet
}

func (p *partialFrame) addFragment(fragment *receivedFragment) {
	if p.frame == nil {
		p.frame = &media.Frame{Track: fragment.track, Data: make([]byte, fragment.frameSize)}
	}
	if len(p.frame.Data) != int(fragment.frameSize) {
		return
	}
	if fragment.frameHeader != nil {
		readFrameHeader(fragment.frameHeader, p.frame)
	}
	copy(p.frame.Data[fragment.offset:], fragment.data)
	received := span{uint64(fragment.offset), uint64(fragment.offset) + uint64(len(fragment.data))}
	if received.start > p.prefixSize {
		p.laterBytes.add(received)
		return
	}
	p.prefixSize = max(p.prefixSize, received.end)
	for len(p.laterBytes) > 0 && p.laterBytes[0].start <= p.prefixSize {
		p.prefixSize = max(p.prefixSize, p.laterBytes[0].end)
		p.laterBytes = p.laterBytes[1:]
	}
}

func (p *partialFrame) isComplete() bool {
	return p.frame != nil && p.prefixSize == uint64(len(p.frame.Data))
}

// assembler turns the fragments of one track into frames, in the order in which the parent started them. It copies
// each fragment once, into the buffer that the cache keeps.
type assembler struct {
	// pending starts with the frame of nextNumber.
	pending    deque.Deque[partialFrame]
	nextNumber frameNumber
}

// addFragment ignores a fragment of a frame that has been taken.
func (a *assembler) addFragment(fragment *receivedFragment) {
	index := fragment.number - a.nextNumber
	if index >= maxPendingFrames {
		return
	}
	for a.pending.Len() <= int(index) {
		a.pending.PushBack(partialFrame{})
	}
	a.pending.At(int(index)).addFragment(fragment)
}

// takeFrame returns the next frame, or nil if it is not complete.
func (a *assembler) takeFrame() *media.Frame {
	if a.pending.Len() == 0 || !a.pending.At(0).isComplete() {
		return nil
	}
	a.nextNumber++
	return a.pending.PopFront().frame
}
