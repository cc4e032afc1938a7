package relaylink

import (
	"slices"
	"time"
)

const (
	minReorderWindow = 5 * time.Millisecond
	// maxReorderExtension is an eighth of a viewer's buffer.
	maxReorderExtension = 100 * time.Millisecond
	// Each loss takes 1/extensionDecay off the extension, so that about one loss in a hundred is spurious.
	extensionDecay = 128
	// maxRememberedLosses are enough to find reordering that matters.
	maxRememberedLosses = 16
)

// reorderWindow is how long a packet may arrive after a later one without counting as lost. It grows when a lost
// packet is acknowledged after all (RFC 8985, section 6.2), so that reordering does not look like an overload.
type reorderWindow struct {
	extension   time.Duration
	lostIndexes []uint64
}

// duration is at least an eighth of the round trip, as in RFC 9002, section 6.1.2.
func (w *reorderWindow) duration(rtt time.Duration) time.Duration {
	return max(rtt/8, minReorderWindow) + w.extension
}

func (w *reorderWindow) recordLoss(index uint64) {
	w.extension -= w.extension / extensionDecay
	if len(w.lostIndexes) == maxRememberedLosses {
		w.lostIndexes = slices.Delete(w.lostIndexes, 0, 1)
	}
	w.lostIndexes = append(w.lostIndexes, index)
}

func (w *reorderWindow) detectSpuriousLoss(received *acknowledgement) {
	for indexes := range received.spans {
		if len(w.lostIndexes) == 0 || indexes.end <= w.lostIndexes[0] {
			return
		}
		if index, _ := slices.BinarySearch(w.lostIndexes, indexes.end); w.lostIndexes[index-1] >= indexes.start {
			w.extension = min(2*w.extension+minReorderWindow, maxReorderExtension)
			w.lostIndexes = w.lostIndexes[:0]
		}
	}
}
