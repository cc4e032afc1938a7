package viewer

import "time"

// slowTCPSilenceTimeout covers the retransmission of a burst that has overflowed a slow link's queue.
const slowTCPSilenceTimeout = 2 * time.Second

// isOnSlowTCP reports whether a gap in the media is more probably TCP's wait for a retransmission than a fault of the
// relay. Another relay would then share the link with what the present one has yet to deliver.
func (e *Engine) isOnSlowTCP() bool {
	return e.current != nil && e.current.subject.Path.TCP && e.playout.HasQueued()
}
