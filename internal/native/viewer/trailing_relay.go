package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// isTrailing reports whether a resume would reach the relay that sent probeAnswer before the viewer's next frame does.
func (e *Engine) isTrailing(probeAnswer *control.Response) bool {
	return control.IsFeedTrailing(probeAnswer.NewestVideoTime, e.playout.NewestVideoTime(), e.network.rtt())
}

// recordTrailingRelay leaves the other relays two rounds of probes before a trailing relay becomes a candidate.
func (r *recovery) recordTrailingRelay(now time.Time, relay target) {
	if r.trailingRelayTime.IsZero() {
		r.trailingRelayTime = now.Add(2 * retransmitInterval)
	}
	if isDue(now, r.trailingRelayTime) {
		r.recordCandidate(now, relay)
		return
	}
	r.recordLinkAnswer(now)
	r.regionOfferTime = now
}
