package playout

import (
	"time"
)

// This file steers a Player to its show's deadline. journal/presentation-deadline.md has the measurements.
const (
	// deadlineTolerance is the deviation from the target that starts no correction.
	deadlineTolerance = 12 * time.Millisecond
	// Playback is moved at once if it is off the target by more than maxDeadlineError, which the speed removes in 6 s.
	maxDeadlineError = 300 * time.Millisecond
	// maxFixedSpeedError replaces it where the speed cannot change.
	maxFixedSpeedError = 50 * time.Millisecond
	// A start, and the end of an underrun, skips more than maxStartError, because playback is interrupted anyway.
	maxStartError = 40 * time.Millisecond
	// For recentStartDuration afterwards, when its backlog has arrived, playback skips more than maxRecentStartError.
	recentStartDuration = 1500 * time.Millisecond
	maxRecentStartError = 120 * time.Millisecond
	// A viewer trails the deadline until its audio has audioMargin to spare, and its video is at most maxVideoError late.
	audioMargin   = 30 * time.Millisecond
	maxVideoError = 40 * time.Millisecond
	// A resume brings audio one round trip and resumeOverhead after the last packet of a dead relay. A viewer trails by
	// at most maxResumeReserve, about one frame, so that its buffer covers that.
	resumeOverhead   = 180 * time.Millisecond
	maxResumeReserve = 35 * time.Millisecond
	// maxDeadlineDraining is how far slow playback may exceed the target while the buffer drains.
	maxDeadlineDraining = 25 * time.Millisecond
)

// Timing relates a Player to the clock of the capture times.
type Timing struct {
	// ClockOffset is that clock's time since the Unix epoch at the Player's creation, or 0 if it is unknown.
	ClockOffset time.Duration
	// PresentationDelay is the show's time from capture to presentation, or 0 if the Policy applies.
	PresentationDelay time.Duration
}

// SetTiming takes effect at the next Poll.
func (p *Player) SetTiming(timing Timing) { p.timing = timing }

func (p *Player) hasDeadline() bool { return p.timing.PresentationDelay > 0 }

// measureTransit returns the time from capture to arrival of a frame that meets no loss or queue.
func (p *Player) measureTransit() time.Duration {
	leading, _ := p.buffer.activeTracks()
	return p.timing.ClockOffset + leading.timelineOffset - p.liveOffset() - p.expectedBacklog(p.lastTime)
}

// computeDeadlineTarget returns the buffer delay that meets the deadline, or the least that this viewer's frames need.
// Wrong capture times can only move it between that and the presentation delay.
func (p *Player) computeDeadlineTarget() time.Duration {
	sound, video := &p.buffer.tracks[Audio], &p.buffer.tracks[Video]
	if p.jitter != nil && p.buffer.isActive(sound) {
		return p.computeConversationTarget()
	}
	required := minStartLevel + p.audioLead()
	if p.buffer.isActive(sound) {
		required = max(required, p.measureLateness(sound)+p.audioLead()+audioMargin)
	}
	// The video of a full link is late whatever the delay.
	if p.buffer.isActive(video) && !p.isLinkFull() {
		required = max(required, p.measureLateness(video)-maxVideoError)
	}
	target := p.timing.PresentationDelay - max(p.measureTransit(), 0)
	resumeTarget := min(p.audioLead()+p.rtt+resumeOverhead, target+maxResumeReserve)
	return max(target, resumeTarget, min(required, p.limitTrailingDelay()))
}

// limitTrailingDelay returns the most buffer that late frames earn: that of a show without a deadline.
func (p *Player) limitTrailingDelay() time.Duration {
	return max(DefaultTargetDelay, p.audioLead()+min(p.buffer.recurringPause(), maxBufferedPause)+MinTargetDelay)
}

// measureLateness returns by how much t's frames have repeatedly trailed the live edge.
func (p *Player) measureLateness(t *track) time.Duration {
	return t.lateness.recurring + min(max(p.liveOffset()-t.liveOffset(), 0), maxTrackSkew)
}

// withDeadline returns the policy for a show with a deadline, in which any delay is the viewer's disadvantage.
func (p Policy) withDeadline() Policy {
	p.MaxExcess = maxDeadlineError
	if p.MaxStretch == 0 {
		p.MaxExcess = maxFixedSpeedError
	}
	return p
}

// findTargetPosition returns the position that is at the target delay when the app can first play it.
func (p *Player) findTargetPosition(now time.Duration) time.Duration {
	return now + p.audioLead() + p.liveOffset() + p.expectedBacklog(now) - p.targetDelay()
}

// alignStart moves a start toward the deadline. It returns a time after now if the start would be ahead of it.
func (p *Player) alignStart(now time.Duration) time.Duration {
	target := p.findTargetPosition(now)
	if target-p.stopPosition > maxStartError {
		p.stopPosition = max(min(target, p.buffer.completeEnd()-p.startLevel()), p.stopPosition)
	}
	if lead := p.stopPosition - target; lead > deadlineTolerance {
		return now + min(lead, controlInterval)
	}
	return now
}

// GetTargetCaptureDelay returns the time from capture to presentation that p steers to in a show with a deadline.
func (p *Player) GetTargetCaptureDelay() time.Duration {
	if p.state != statePlaying || p.isApproachingLive {
		return p.timing.PresentationDelay
	}
	return max(p.measureTransit()+p.targetDelay(), p.timing.PresentationDelay)
}

// GetCaptureDelay returns the time from capture to presentation of what plays now, or false unless that is known.
func (p *Player) GetCaptureDelay() (delay time.Duration, isKnown bool) {
	leading, _ := p.buffer.activeTracks()
	delay = p.timing.ClockOffset + p.lastTime + leading.timelineOffset - p.clock.positionAt(p.lastTime)
	return delay, p.state == statePlaying && p.timing.ClockOffset != 0
}
