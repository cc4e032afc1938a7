package webhook

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	// sequencesPerGeneration keeps a sequence below 2^53, so that JavaScript reads it exactly.
	sequencesPerGeneration = 1000
	// statesPerCycle counts live, host_reconnecting and ended.
	statesPerCycle = 3
	// finalCycle is that of an operator's end, after which the generation has no event.
	finalCycle = sequencesPerGeneration/statesPerCycle - 1
)

// trackedShow is one generation of a show.
type trackedShow struct {
	record origin.CachedRecord
	// state is that of the generation's latest event, and reporterRegion is where that was derived.
	state          control.ShowState
	reporterRegion string
	// cycle counts the generation's returns to live, as after a pause of its origin.
	cycle uint64
	// isOpen means that the log's latest event, which may belong to an earlier generation, is not an end.
	isOpen bool
	// absenceTime is when a gateway first found the host absent, or zero.
	absenceTime time.Time
	// confirmTime is when this gateway did, or zero. Silence confirms nothing, because this gateway may be the node
	// that is cut off or paused.
	confirmTime time.Time
	// adoptTime is when another gateway's report of an absence arrived. Only a later announcement refutes that.
	adoptTime time.Time
	// operatorEndTime is when this gateway learned of an operator's end, or zero.
	operatorEndTime        time.Time
	messageTime, watchTime time.Time
}

// sequence returns that of the generation's latest event. It requires a known state.
func (s *trackedShow) sequence() uint64 {
	index := s.cycle*statesPerCycle + uint64(s.state-control.ShowStateLive)
	return uint64(s.record.Generation)*sequencesPerGeneration + index
}

// adoptEvent continues from the log's latest event, which may be nil, if that is ahead of this gateway.
func (s *trackedShow) adoptEvent(now time.Time, show string, event *showlog.Event) {
	s.isOpen = event != nil && event.State != control.ShowStateEnded
	if event == nil {
		return
	}
	switch generation := media.Generation(event.Sequence / sequencesPerGeneration); {
	case generation > s.record.Generation:
		*s = trackedShow{isOpen: s.isOpen}
		s.record.Record = origin.Record{
			Show: show, Generation: generation, Origin: event.Origin,
			Host: &origin.HostRecord{TokenIssuedAt: event.TokenIssuedAt},
		}
	case generation < s.record.Generation, s.state != control.ShowStateUnknown && event.Sequence <= s.sequence():
		return
	}
	s.state = event.State
	s.reporterRegion = event.ReporterRegion
	s.cycle = event.Sequence % sequencesPerGeneration / statesPerCycle
	if s.state == control.ShowStateLive {
		s.clearAbsence()
		s.record.Expiry = now.Add(origin.RecordLifetime)
		return
	}
	s.adoptTime = now
	if s.absenceTime.IsZero() {
		s.absenceTime = now.Add(-absenceDelay - max(0, now.Sub(time.UnixMilli(event.Time))))
	}
}

func (s *trackedShow) clearAbsence() {
	s.absenceTime, s.confirmTime, s.adoptTime = time.Time{}, time.Time{}, time.Time{}
}

// hasLiveRecord ignores the announcements from before adoptTime.
func (s *trackedShow) hasLiveRecord(now time.Time) bool {
	return s.record.IsLive(now) && s.record.Expiry.Add(-origin.RecordLifetime).After(s.adoptTime)
}
