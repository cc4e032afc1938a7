package webhook

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

// handlePastHost reports a host or an operator's end that the log lacks. It waits for an event of a later host, so that
// its own events never have the highest sequence. The directory repeats the message meanwhile.
func (t *Tracker) handlePastHost(now time.Time, host origin.PastHost) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	show := &trackedShow{state: control.ShowStateLive}
	show.record.Record = origin.Record{Show: host.Show, Generation: host.Generation, Origin: host.Origin, Ended: true}
	latest := t.Log.FindLatestEvent(now, host.Show)
	if !t.Log.IsSynchronized() || latest == nil || latest.Generation() <= host.Generation {
		return
	}
	mediaTime := max(host.MediaTime, int64(host.Generation))
	endTime, isLastBeforeEnd := t.FindEndTime(host.Show), host.IsLastBeforeEnd(t.IsShowEnded)
	if host.Replacement != nil && host.Replacement.EndTime != 0 {
		endTime, isLastBeforeEnd = time.UnixMilli(host.Replacement.EndTime), true
	}
	absenceAtEnd := endTime.Sub(time.UnixMilli(mediaTime))
	isEndedByOperator := isLastBeforeEnd && (!host.HasShowEnded || absenceAtEnd < origin.AbsenceTimeout)
	if !t.isEventLogged(show) {
		t.publishEvent(now, show, control.ShowStateLive, "", int64(host.Generation))
		if !isEndedByOperator || absenceAtEnd >= absenceDelay {
			t.publishEvent(now, show, control.ShowStateHostReconnecting, "", mediaTime)
		}
		if !isEndedByOperator && host.HasShowEnded {
			t.publishEvent(now, show, control.ShowStateEnded, ReasonHostAbsent, mediaTime+origin.AbsenceTimeout.Milliseconds())
		}
	}
	if isEndedByOperator {
		t.reportPastEnd(now, show, host.Replacement.NextGeneration, endTime)
	}
}

// reportPastEnd reports an operator's end, unless the log has one with endTime or between the two generations.
func (t *Tracker) reportPastEnd(now time.Time, show *trackedShow, nextGeneration media.Generation, endTime time.Time) {
	isLogged := slices.ContainsFunc(t.Log.ListEnds(show.record.Show), func(end *showlog.Event) bool {
		isBetween := show.record.Generation <= end.SequenceBase() && end.SequenceBase() < nextGeneration
		return end.Reason == ReasonOperator && (isBetween || end.Time == endTime.UnixMilli())
	})
	if !isLogged {
		show.raisedBase = pickBaseOfPastEnd(endTime, show.record.Generation, nextGeneration)
		t.reportOperatorEndAt(now, show, endTime)
	}
}

// isEventLogged reports whether the log has an event with the sequence of show.
func (t *Tracker) isEventLogged(show *trackedShow) bool {
	_, found := t.Log.FindEntry(showlog.Entry{Show: show.record.Show, Event: &showlog.Event{Sequence: show.sequence()}}.Key())
	return found
}
