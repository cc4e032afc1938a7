package congestion

import "time"

// deliveryWindow counts the bytes that recent reports covered, with exponential decay.
type deliveryWindow struct {
	deliveredBytes, lostBytes float64
	duration                  time.Duration
}

// shorten scales the counts down to length.
func (w *deliveryWindow) shorten(length time.Duration) {
	if w.duration > length {
		decay := float64(length) / float64(w.duration)
		*w = deliveryWindow{w.deliveredBytes * decay, w.lostBytes * decay, length}
	}
}

func (w *deliveryWindow) deliveryRate() float64 {
	return w.deliveredBytes / max(w.duration, time.Millisecond).Seconds()
}

// hasLossRatioAbove compares the lost bytes for each delivered byte with ratio.
func (w *deliveryWindow) hasLossRatioAbove(ratio float64) bool {
	return w.lostBytes > ratio*w.deliveredBytes
}
