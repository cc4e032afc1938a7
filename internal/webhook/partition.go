package webhook

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/native/control"
)

// No gateway can tell a dead region or machine from one that is cut off, and both sides of a partition may reach the
// backend. So each side repeats its event at growing intervals, and the side that hears the origin does so first. Its
// sequence is the highest for as long as it runs, and that of the other side's end afterwards.

const (
	// inferenceCycles is how many cycles a gateway skips when it infers an absence from silence, so that its events
	// differ from those that state the origin's word. The origin's side skips outrankingCycles when it notices a
	// partition, which also passes the cycle in which the others retract their inference.
	inferenceCycles  = 1
	outrankingCycles = inferenceCycles + 2
	// repetitionCycles is the skip of each later repetition. It exceeds those that the other side cannot know of.
	repetitionCycles = 10
	// An inferred end is repeated firstRepetitionDelay after the absence began, and then after repetitionFactor times as
	// long, up to eventLifetime. The origin's side repeats after half of each delay.
	firstRepetitionDelay = 4 * time.Minute
	repetitionFactor     = 3
	// repetitionTolerance is by how much the gateways of one side can disagree on when a repetition is due.
	repetitionTolerance = 90 * time.Second
)

// outrankInference repeats the latest event of a show whose origin this gateway hears, while it has no contact with
// nodes that may report the host absent.
func (t *Tracker) outrankInference(now time.Time, show *trackedShow) {
	if t.isRemote(show) || (show.state != control.ShowStateLive && show.state != control.ShowStateHostReconnecting) {
		return
	}
	for index, lossTime := range [...]time.Time{t.Contact.GetLossTime(), t.Regions.GetLossTime()} {
		switch {
		case lossTime.IsZero() || !show.record.AliveTime().After(lossTime) || !show.record.IsLive(now):
			continue
		case show.outrankTime.Before(lossTime) && show.logTime.Before(lossTime):
			show.outrankTime = now
			show.skipCycles(outrankingCycles)
		case !show.startRepetition(now, lossTime, firstRepetitionDelay/2):
			continue
		}
		_, nextTime := findRepetitionTimes(now, lossTime, firstRepetitionDelay/2)
		t.publishRepeatedEvent(now, show, show.state, "", t.findLatestTime(now, show),
			showlog.Repetition{LossTime: lossTime.UnixMilli(), NextTime: nextTime.UnixMilli(), IsWithinRegion: index == 0})
	}
}

// repeatInferredEnd repeats the end of a show whose origin may have been cut off together with a gateway. It reports
// whether the show may need a further repetition.
func (t *Tracker) repeatInferredEnd(now time.Time, show *trackedShow) bool {
	if !t.isEndProvisional(now, show) || now.Sub(show.absenceTime) > eventLifetime {
		return false
	}
	startTime, firstDelay := show.absenceTime, firstRepetitionDelay
	if separationTime, delay := t.findInferenceDelay(show); delay > 0 {
		startTime, firstDelay = separationTime, repetitionFactor*delay
	}
	if t.canInferAbsence(now, show) && show.startRepetition(now, startTime, firstDelay) {
		t.publishEvent(now, show, control.ShowStateEnded, ReasonHostAbsent, t.findLatestTime(now, show))
	}
	return true
}

// isEndProvisional reports whether show has ended by inference, and a gateway may be cut off together with its origin.
func (t *Tracker) isEndProvisional(now time.Time, show *trackedShow) bool {
	if show.state != control.ShowStateEnded || show.cycle == finalCycle || show.record.Ended {
		return false
	}
	if show.missingTime.IsZero() {
		return t.Regions.IsSilent(show.record.Origin.Region)
	}
	// Gossip forgets a lost gateway after an hour, and at a restart.
	latest := t.Log.FindLatestEvent(now, show.record.Show)
	return t.Contact.HasLostGateway() || latest != nil && latest.IsProvisional || t.findAwaitedRepetition(show).IsWithinRegion
}

// restoreProvisionalEnds continues the repetitions of earlier gateways, once the log is complete. Each of their shows
// is tracked for at least showRetention, in which gossip and the probes show whether its origin is still silent.
func (t *Tracker) restoreProvisionalEnds(now time.Time) {
	if t.hasRestoredEnds || !t.Log.IsSynchronized() {
		return
	}
	t.hasRestoredEnds = true
	for _, name := range t.Log.ListProvisionalEnds() {
		t.getOrCreateShow(now, name).messageTime = now
	}
}

// startRepetition skips repetitionCycles and returns true if a repetition is due that no gateway has published.
func (s *trackedShow) startRepetition(now, startTime time.Time, firstDelay time.Duration) bool {
	dueTime, _ := findRepetitionTimes(now, startTime, firstDelay)
	if dueTime.IsZero() || s.repetitionTime.After(dueTime.Add(-repetitionTolerance)) {
		return false
	}
	s.repetitionTime = now
	s.skipCycles(repetitionCycles)
	return true
}

// findRepetitionTimes returns the latest repetition that is due, or zero, and the one after it.
func findRepetitionTimes(now, startTime time.Time, firstDelay time.Duration) (dueTime, nextTime time.Time) {
	delay := firstDelay
	for ; delay <= now.Sub(startTime) && delay < eventLifetime; delay *= repetitionFactor {
		dueTime = startTime.Add(delay)
	}
	return dueTime, startTime.Add(delay)
}
