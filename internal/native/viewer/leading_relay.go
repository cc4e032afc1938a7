package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// journal/stopped-feed.md has the measurements behind these values.
const (
	// minRelayLead exceeds the time in which a relay replaces a dead parent, and leaves time for a resume within the
	// default buffer.
	minRelayLead = 450 * time.Millisecond
	// minFeedGap exceeds a relay's short pause. A gap causes probes only after minSteadyDuration without one, which
	// excludes a slide show without audio.
	minFeedGap        = 300 * time.Millisecond
	minSteadyDuration = time.Second
	// A gap has up to leadRoundCount rounds of probes, because the first relays may depend on the viewer's own.
	leadRoundCount    = 3
	leadRoundInterval = 150 * time.Millisecond
	// leadDecisionDelay lets the media of a returning host pass three more relays.
	leadDecisionDelay = 50 * time.Millisecond
)

// leadDetector leaves a relay that sends only keepalives while another relay of the region has newer video. It acts
// before the buffer is empty. After stallTimeout, the stallDetector takes over, and accepts weaker evidence.
type leadDetector struct {
	engine *Engine
	// frameTime starts the present gap, and gapEndTime ended the last one of at least minFeedGap.
	frameTime, gapEndTime time.Time
	// roundTime is zero if the gap has no further round.
	roundTime  time.Time
	roundCount int
	// The viewer moves to leader at decisionTime, unless that is zero.
	leader       target
	decisionTime time.Time
}

func (d *leadDetector) poll(now time.Time) time.Time {
	e := d.engine
	if frameTime := e.playout.NewFrameTime(); frameTime.After(d.frameTime) {
		d.startGap(frameTime)
	}
	if isDue(now, d.decisionTime) {
		d.decisionTime = time.Time{}
		// Chunks that still arrive belong to a large frame on a slow link.
		if d.canMove(now) && now.Sub(e.playout.ChunkTime()) >= leadRoundInterval {
			d.roundTime = time.Time{}
			e.stalls.startMove(now, d.leader)
		}
	}
	switch {
	case !d.decisionTime.IsZero():
		return d.decisionTime
	case isDue(now, d.roundTime):
		d.startRound(now)
	}
	return d.roundTime
}

func (d *leadDetector) startGap(frameTime time.Time) {
	if frameTime.Sub(d.frameTime) >= minFeedGap {
		d.gapEndTime = frameTime
	}
	d.frameTime, d.roundTime, d.decisionTime, d.roundCount = frameTime, time.Time{}, time.Time{}, 0
	if frameTime.Sub(d.gapEndTime) >= minSteadyDuration {
		d.scheduleFirstRound(frameTime)
	}
}

// scheduleFirstRound makes the probes arrive when a working relay leads by minRelayLead.
func (d *leadDetector) scheduleFirstRound(gapStartTime time.Time) {
	d.roundTime = gapStartTime.Add(max(minRelayLead+control.TrailMargin-d.engine.network.rtt(), minFeedGap))
}

// recordRecovery keeps a gap that the viewer's link or previous relay has caused from counting against this relay.
func (d *leadDetector) recordRecovery(now time.Time) {
	d.decisionTime, d.roundCount = time.Time{}, 0
	if !d.roundTime.IsZero() {
		d.scheduleFirstRound(now)
	}
}

// canMove is false under an overload hint, because that relay moves its viewers at the rate that others can take.
func (d *leadDetector) canMove(now time.Time) bool {
	e := d.engine
	_, isHinted := e.playout.OverloadHint(now)
	return e.current != nil && e.recovery == nil && !isHinted && !e.isOnSlowTCP() &&
		now.Sub(d.frameTime) < stallTimeout
}

func (d *leadDetector) startRound(now time.Time) {
	d.roundTime = time.Time{}
	if d.canMove(now) {
		d.engine.probeOtherRelays(now, d.roundCount)
		d.roundCount++
	}
	if d.roundCount < leadRoundCount && now.Sub(d.frameTime) < stallTimeout {
		d.roundTime = now.Add(d.engine.network.stretchInterval(now, leadRoundInterval))
	}
}

func (d *leadDetector) recordProbeAnswer(now time.Time, relay target, response *control.Response) {
	lead := response.NewestVideoTime - d.engine.playout.NewestVideoTime()
	isLeading := response.Activity == control.ShowActive && lead >= minRelayLead && lead < control.MaxTrail
	if d.roundCount > 0 && d.decisionTime.IsZero() && response.Status == control.StatusOK && isLeading {
		d.leader, d.decisionTime = relay, now.Add(leadDecisionDelay)
	}
}
