package webhook

import (
	"cmp"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	sequencesPerGeneration = showlog.SequencesPerGeneration
	// statesPerCycle counts live, host_reconnecting and ended.
	statesPerCycle = 3
	// finalCycle is that of an operator's end, after which the generation has no event.
	finalCycle = sequencesPerGeneration/statesPerCycle - 1
	// backlogDuration is how long a gateway may take to read the messages that have waited during its pause.
	backlogDuration = 500 * time.Millisecond
	// clockTolerance is the error up to which an origin's clock dates an event.
	clockTolerance = 5 * time.Second
)

// trackedShow is one generation of a show.
type trackedShow struct {
	record origin.CachedRecord
	// state is that of the generation's latest event, and reporterRegion is where that was derived.
	state          control.ShowState
	reporterRegion string
	// raisedBase replaces the generation in the sequence if it is higher.
	raisedBase media.Generation
	// cycle counts the generation's returns to live, as after a pause of its origin.
	cycle uint64
	// isOpen means that the log's latest event, which may belong to an earlier generation, is not an end.
	isOpen bool
	// absenceTime is when the host's absence began, or zero.
	absenceTime time.Time
	// confirmTime is when this gateway found the host absent, or zero. Silence confirms nothing, because this gateway
	// may be the node that is cut off or paused.
	confirmTime time.Time
	// reconfirmTime is when it last did.
	reconfirmTime time.Time
	// adoptTime is when another gateway's report of an absence arrived. Only a later announcement refutes that.
	adoptTime time.Time
	// trustEndTime is until when another gateway's report of a live host holds without an announcement.
	trustEndTime time.Time
	// missingTime is since when gossip has lacked the origin, or zero.
	missingTime time.Time
	// unreportedTime is since when this gateway has waited for the origin's region to report a live host, or zero.
	unreportedTime time.Time
	// separation is that from an origin in this region, and from a gateway.
	separation separation
	// mayHaveBeenPartitioned means that Tracker.silenceTime has been set during this generation, or that the generation
	// precedes this gateway's start.
	mayHaveBeenPartitioned bool
	// outrankTime is when this gateway learned of a skip of outrankingCycles on the origin's side, or zero.
	outrankTime time.Time
	// logTime is when it took the generation from the log, or zero. The gateway that added it there has outranked any
	// earlier loss of contact.
	logTime time.Time
	// returnTime is when this gateway learned of the generation's latest return to live, or zero.
	returnTime time.Time
	// retractionTime is the latest returnTime that followed an absence for which isAbsenceInferred was true.
	retractionTime time.Time
	// isAbsenceInferred means that the latest event reports an absence that the origin has not stated.
	isAbsenceInferred bool
	// repetitionTime is when it last learned of a skip of repetitionCycles, or zero.
	repetitionTime time.Time
	// repetition is that of the latest event of another gateway, which arrived at repetitionAdoptTime.
	repetition          showlog.Repetition
	repetitionAdoptTime time.Time
	// reportedChangeCount is the record's Activity.ChangeCount at the latest report of an absence.
	reportedChangeCount int
	// operatorEndTime is when this gateway learned of an operator's end, or zero.
	operatorEndTime        time.Time
	messageTime, watchTime time.Time
}

// sequence returns that of the generation's latest event. It requires a known state.
func (s *trackedShow) sequence() uint64 {
	index := s.cycle*statesPerCycle + uint64(s.state-control.ShowStateLive)
	return uint64(s.getSequenceBase())*sequencesPerGeneration + index
}

func (s *trackedShow) getSequenceBase() media.Generation {
	return max(s.raisedBase, s.record.Generation)
}

// raiseSequenceBase reports whether base is higher than the present one.
func (s *trackedShow) raiseSequenceBase(base media.Generation) bool {
	if base <= s.getSequenceBase() {
		return false
	}
	s.raisedBase, s.cycle = base, 0
	return true
}

// adoptEvent continues from the log's latest event, which may be nil, if that is ahead of this gateway.
func (s *trackedShow) adoptEvent(now time.Time, show string, event *showlog.Event) {
	s.isOpen = event != nil && event.State != control.ShowStateEnded
	if event == nil {
		return
	}
	switch generation, hasEvent := event.Generation(), s.state != control.ShowStateUnknown; {
	case hasEvent && event.Sequence <= s.sequence():
		return
	case !hasEvent && generation < s.record.Generation:
		s.raiseSequenceBase(event.SequenceBase() + 1)
		return
	case generation != s.record.Generation:
		*s = trackedShow{isOpen: s.isOpen, logTime: now, messageTime: s.messageTime}
		s.record.Record = origin.Record{
			Show: show, Generation: generation, Origin: event.Origin,
			Host: &origin.HostRecord{TokenIssuedAt: event.TokenIssuedAt},
		}
	}
	s.raiseSequenceBase(event.SequenceBase())
	s.repetition, s.repetitionAdoptTime = event.Repetition, now
	s.state = event.State
	s.reporterRegion = event.ReporterRegion
	cycle := event.Sequence % sequencesPerGeneration / statesPerCycle
	if cycle >= s.cycle+outrankingCycles && s.state != control.ShowStateEnded && event.ReporterRegion == event.Origin.Region {
		s.outrankTime = now
	}
	if cycle >= s.cycle+repetitionCycles {
		s.repetitionTime = now
	}
	skipCount := cycle - s.cycle
	if s.state == control.ShowStateLive {
		s.isAbsenceInferred = s.isAbsenceInferred || skipCount > inferenceCycles
	} else {
		s.isAbsenceInferred = s.isAbsenceInferred || skipCount > 0
	}
	s.cycle = cycle
	if s.state == control.ShowStateLive {
		s.clearAbsence()
		s.trustEndTime = now.Add(origin.RecordLifetime)
		if cycle > 0 {
			s.recordReturn(now)
		}
		return
	}
	s.adoptTime, s.trustEndTime, s.unreportedTime = now, time.Time{}, time.Time{}
	s.reportedChangeCount = s.record.Activity.ChangeCount
	if s.absenceTime.IsZero() {
		s.absenceTime = now.Add(-max(0, now.Sub(time.UnixMilli(event.Time))))
	}
}

func (s *trackedShow) recordReturn(now time.Time) {
	if s.isAbsenceInferred {
		s.retractionTime = now
	}
	s.returnTime, s.isAbsenceInferred = now, false
}

func (s *trackedShow) clearAbsence() {
	s.absenceTime, s.confirmTime, s.adoptTime = time.Time{}, time.Time{}, time.Time{}
}

// mergeAnnouncement requires that received is not of a later version than the record, unless that is empty.
func (s *trackedShow) mergeAnnouncement(now time.Time, received origin.Announcement) {
	if s.record.Expiry.IsZero() && received.CompareVersion(&s.record.Record) == 0 {
		// The record has come from an event, and has no times.
		received.Host = cmp.Or(received.Host, s.record.Host)
		s.record = origin.CachedRecord{}
	}
	s.record.MergeAnnouncement(now, received)
	s.messageTime = now
}

// hasHostStopped reports whether the origin has said that its host has left or is silent.
func (s *trackedShow) hasHostStopped() bool { return s.record.Ended || s.record.Activity.IsSilent() }

// hasLiveRecord ignores the announcements from before adoptTime.
func (s *trackedShow) hasLiveRecord(now time.Time) bool {
	record := &s.record
	if s.state == control.ShowStateLive && record.Activity.ChangeCount == s.reportedChangeCount && record.IsLive(now) {
		// A gateway that does not know HostActivity has retracted this silence, and would do so again.
		return true
	}
	return !s.hasHostStopped() && (now.Before(s.trustEndTime) ||
		record.IsLive(now) && record.AliveTime().After(s.adoptTime.Add(backlogDuration)))
}

// hasWaitedForReport reports whether delay has passed since the first call after the latest event.
func (s *trackedShow) hasWaitedForReport(now time.Time, delay time.Duration) bool {
	s.unreportedTime = cmp.Or(s.unreportedTime, now)
	return now.Sub(s.unreportedTime) >= delay
}

// confirmAbsence dates the absence by the origin's word. Without that, the time in which this gateway could have missed
// a live host counts only up to a record's lifetime.
func (s *trackedShow) confirmAbsence(now time.Time) {
	s.confirmTime, s.reconfirmTime = cmp.Or(s.confirmTime, now), now
	switch earliestTime := now.Add(-origin.RecordLifetime); {
	case s.hasHostStopped():
		s.absenceTime = s.record.AbsenceTime()
	case s.absenceTime.IsZero() && s.record.Expiry.IsZero():
		s.absenceTime = now
	case s.absenceTime.IsZero():
		// AbsenceTime follows AliveTime only in a record from a store.
		s.absenceTime = slices.MaxFunc([]time.Time{earliestTime, s.record.AliveTime(), s.record.AbsenceTime()}, time.Time.Compare)
	}
}

// skipCycles raises the sequence of the next event.
func (s *trackedShow) skipCycles(count uint64) { s.cycle = min(s.cycle+count, finalCycle-1) }

// pickTime returns the Unix milliseconds of originTime, on which all gateways agree, or else of localTime. originTime
// must lie between earliestTime and now, within clockTolerance.
func pickTime(now time.Time, originTime int64, earliestTime, localTime time.Time) int64 {
	if originTime < earliestTime.Add(-clockTolerance).UnixMilli() || originTime > now.Add(clockTolerance).UnixMilli() {
		return localTime.UnixMilli()
	}
	return originTime
}

// pickStartTime dates the start of the record's generation, which is the origin's time unless that was too low.
func pickStartTime(now time.Time, record *origin.CachedRecord) int64 {
	return pickTime(now, int64(record.Generation), record.StartTime, record.StartTime)
}
