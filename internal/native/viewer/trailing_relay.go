package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// A relay whose feed trails the viewer could send it only keepalives. See journal/trailing-feeds.md.
const (
	// trailMargin is one frame and jitter.
	trailMargin = 50 * time.Millisecond
	// maxTrail exceeds the lag at which a relay changes its parent. A larger difference means another host's clock.
	maxTrail = 3 * time.Second
)

// isTrailing reports whether a resume would reach the relay that sent probeAnswer before the viewer's next frame does.
func (e *Engine) isTrailing(probeAnswer *control.Response) bool {
	trail := e.playout.NewestVideoTime() - probeAnswer.NewestVideoTime
	return probeAnswer.NewestVideoTime != 0 && trail > e.network.rtt()+trailMargin && trail < maxTrail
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
