package shard

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/relay/overload"
)

const (
	// A maintenance interval is saturated from saturatedBusyShare.
	saturatedBusyShare = 0.9
	// calmSampleInterval separates the samples of a shard that is neither saturated nor degrades anyone.
	calmSampleInterval = 500 * time.Millisecond

	// The hinted silence timeout grows in steps with twice the measured wait.
	hintedTimeoutStep = 100 * time.Millisecond
	hintLifetime      = 3 * time.Second
	// A shard whose playing viewers wait hintWait warns them by itself, ahead of the relay's Plan. That hint is brief,
	// because it also delays the detection of a crash.
	hintWait          = 40 * time.Millisecond
	briefHintLifetime = 600 * time.Millisecond
	// On a relay that is losing its CPU, the Plan follows too late, and a round of hints takes most of a brief hint's
	// timeout. So a stall of stallWait, or a wait that grows past it, gets a long timeout at once. One that grows
	// past starvedWait counts as longWait. See journal/bundles.md.
	stallWait   = 60 * time.Millisecond
	starvedWait = 200 * time.Millisecond
	// With a large batch, longWait exceeds chunk.LongHintedSilenceTimeout. A viewer that is still here has found no other
	// relay, and the requests of its next timeout would only displace the sound.
	longWait = 500 * time.Millisecond
)

// DegradablePeer is a Peer that sends video to a viewer, and whose work an overloaded relay can reduce.
type DegradablePeer interface {
	// MeasureLoad returns false while nothing is being sent.
	MeasureLoad(now time.Time) (congestion.ViewerLoad, bool)
	// LimitService applies limits. Unless hint is the zero value, the remote side must have it before further media.
	LimitService(now time.Time, limits congestion.ServiceLimits, hint chunk.OverloadHint)
}

// loadState connects a shard to the relay's overload.Controller.
type loadState struct {
	// busyDuration is the sum from sampleTime to intervalEndTime, the latest maintenance.
	sampleTime, intervalEndTime time.Time
	busyDuration                time.Duration
	// pause is the longest step or late wake-up in the latest maintenance interval, and idleDuration its time without work.
	pause, idleDuration time.Duration
	// limitTime is when the viewers last got their limits, limitWait the playing viewers' wait then, and hasLimits
	// whether the limits reduce anything.
	limitTime time.Time
	limitWait time.Duration
	hasLimits bool
	// hintedTimeout falls only from hintedTimeoutEndTime, so that it still covers the wait at the next keyframe.
	hintedTimeout        time.Duration
	hintedTimeoutEndTime time.Time
	// longWaitTime is when a pause or the wait of the playing viewers last counted as longWait.
	longWaitTime time.Time
}

// rank uses a byte that is random and that RotateID keeps.
func (s *Session) rank() overload.Rank { return overload.NewRank(s.ID[4]) }

// controlLoad runs in each maintenance.
func (s *Shard) controlLoad(now time.Time) {
	state, controller := &s.load, &s.group.Admission.Overload
	busyDuration, pause := s.busy.takeDurations()
	isSaturated := float64(busyDuration) > saturatedBusyShare*float64(now.Sub(state.intervalEndTime))
	state.busyDuration += busyDuration
	state.idleDuration = max(min(now.Sub(state.intervalEndTime), MaintenanceInterval)-busyDuration, 0)
	state.intervalEndTime, state.pause = now, pause
	s.group.Lag.RecordPause(now, pause)
	s.mover.recordPause(now, pause)

	duration := now.Sub(state.sampleTime)
	if isSaturated || state.hasLimits || pause >= MaintenanceInterval || duration >= calmSampleInterval {
		sample := overload.Sample{
			Duration: duration, BusyShare: min(float64(state.busyDuration)/float64(duration), 1),
			IsSaturated: isSaturated, Pause: pause, CPUTime: s.group.ReadCPUTime(),
		}
		s.addViewers(now, controller.Plan(), &sample)
		controller.RecordSample(now, slices.Index(s.group.shards, s), &sample)
		state.sampleTime, state.busyDuration = now, 0
	}
	if state.hasLimits || controller.Plan().IsActive() {
		s.limitViewers(now)
	}
}

// GetIdleDuration returns the time without work in the latest maintenance interval.
func (s *Shard) GetIdleDuration() time.Duration { return s.load.idleDuration }

func (s *Shard) addViewers(now time.Time, plan *overload.Plan, sample *overload.Sample) {
	for stream, audience := range s.audiences {
		ladder := overload.NewLadder(stream)
		for _, session := range audience.sessions {
			peer, isDegradable := session.peer.(DegradablePeer)
			if !isDegradable || session.state != StateActive {
				continue
			}
			if load, isSending := peer.MeasureLoad(now); isSending {
				sample.AddViewer(now, plan, &overload.Viewer{
					ViewerLoad: load, Rank: session.rank(), Ladder: &ladder,
					Address: session.peer.Path().Remote.Addr(), History: &session.loadHistory,
				})
			}
		}
	}
}

// warnWaitingViewers runs before each batch of polls.
func (s *Shard) warnWaitingViewers(now time.Time) {
	if s.scheduler.playingWait() >= hintWait && now.Sub(s.load.limitTime) >= MaintenanceInterval {
		s.limitViewers(now)
	}
}

func (l *loadState) updateHintedTimeout(now time.Time, wait time.Duration) time.Duration {
	extension := (2 * max(wait, l.pause)).Truncate(hintedTimeoutStep)
	timeout := min(chunk.MinHintedSilenceTimeout+extension, chunk.LongHintedSilenceTimeout)
	if timeout >= l.hintedTimeout || !now.Before(l.hintedTimeoutEndTime) {
		l.hintedTimeout, l.hintedTimeoutEndTime = timeout, now.Add(hintLifetime)
	}
	return l.hintedTimeout
}

// limitViewers applies the relay's Plan to all viewers, and sends the hints that are due.
func (s *Shard) limitViewers(now time.Time) {
	plan, wait := s.group.Admission.Overload.Plan(), s.scheduler.playingWait()
	isGrowing := wait > s.load.limitWait && now.Sub(s.load.limitTime) < briefHintLifetime*2/3
	if max(wait, s.load.pause) >= longWait || isGrowing && wait >= starvedWait {
		s.load.longWaitTime = now
	}
	var hint chunk.OverloadHint
	switch {
	case now.Sub(s.load.longWaitTime) < hintLifetime:
		hint = chunk.OverloadHint{SilenceTimeout: chunk.MaxHintedSilenceTimeout, Lifetime: hintLifetime}
	case plan.Step == overload.StepSuspension, plan.IsNetworkLate:
		hint = chunk.OverloadHint{SilenceTimeout: chunk.LongHintedSilenceTimeout, Lifetime: hintLifetime}
	case plan.IsShortOfCPU:
		hint = chunk.OverloadHint{SilenceTimeout: s.load.updateHintedTimeout(now, wait), Lifetime: hintLifetime}
	case wait >= stallWait && (isGrowing || s.load.pause >= stallWait):
		hint = chunk.OverloadHint{SilenceTimeout: chunk.LongHintedSilenceTimeout, Lifetime: 2 * briefHintLifetime}
	case wait >= hintWait:
		hint = chunk.OverloadHint{SilenceTimeout: chunk.MinHintedSilenceTimeout, Lifetime: briefHintLifetime}
	}
	s.load.limitTime, s.load.limitWait, s.load.hasLimits = now, wait, plan.IsActive()
	for _, audience := range s.audiences {
		for _, session := range audience.sessions {
			if peer, isDegradable := session.peer.(DegradablePeer); isDegradable && session.state == StateActive {
				peer.LimitService(now, plan.Limits(session.rank()), hint)
			}
		}
	}
}
