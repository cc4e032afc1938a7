package srtp

import "github.com/liverelay/liverelay/internal/transport"

const (
	replayWordCount = 16
	// replayWindowSize is how far an accepted index may be below the highest. It covers a host's
	// retransmission without RTX for about 1 s at 8 Mbit/s.
	replayWindowSize = (replayWordCount - 1) * 64
)

// replayWindow is the ring of bitmaps of RFC 6479.
type replayWindow struct {
	ssrc         uint32
	highestIndex transport.PacketIndex
	words        [replayWordCount]uint64
}

// estimateIndex returns the non-negative index with the given sequence number that is nearest to
// the highest index (RFC 3711, section 3.3.1).
func (w *replayWindow) estimateIndex(sequenceNumber uint16) transport.PacketIndex {
	index := int64(w.highestIndex) + int64(int16(sequenceNumber-uint16(w.highestIndex)))
	if index < 0 {
		return transport.PacketIndex(sequenceNumber)
	}
	return transport.PacketIndex(index)
}

func (w *replayWindow) isReplay(index transport.PacketIndex) bool {
	if index > w.highestIndex {
		return false
	}
	return w.highestIndex-index > replayWindowSize || w.words[index/64%replayWordCount]&(1<<(index%64)) != 0
}

func (w *replayWindow) addIndex(index transport.PacketIndex) {
	if index > w.highestIndex {
		for distance := range min(index/64-w.highestIndex/64, replayWordCount) {
			w.words[(index/64-distance)%replayWordCount] = 0
		}
		w.highestIndex = index
	}
	w.words[index/64%replayWordCount] |= 1 << (index % 64)
}

// replayWindows holds the window of each SSRC that has sent an authentic packet.
type replayWindows []replayWindow

// emptyWindow stands for the window of a new SSRC. It is never written.
var emptyWindow replayWindow

// findWindow returns ErrSSRCLimit if ssrc is new and there is no room for it.
func (w *replayWindows) findWindow(ssrc uint32) (*replayWindow, error) {
	for index := range *w {
		if window := &(*w)[index]; window.ssrc == ssrc {
			return window, nil
		}
	}
	if len(*w) == MaxSSRCCount {
		return nil, ErrSSRCLimit
	}
	return &emptyWindow, nil
}

// addPacket records an authentic packet. window is the result of findWindow(ssrc).
func (w *replayWindows) addPacket(window *replayWindow, ssrc uint32, index transport.PacketIndex) {
	if window == &emptyWindow {
		*w = append(*w, replayWindow{ssrc: ssrc})
		window = &(*w)[len(*w)-1]
	}
	window.addIndex(index)
}
