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
	absenceAtEnd := t.FindEndTime(host.Show).Sub(time.UnixMilli(mediaTime))
	isEndedByOperator := host.IsLastBeforeEnd(t.IsShowEnded) && (!host.HasShowEnded || absenceAtEnd < origin.AbsenceTimeout)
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
		t.reportPastEnd(now, show, host.Replacement.NextGeneration)
	}
}

// reportPastEnd reports an operator's end, unless the log has one between the two generations.
func (t *Tracker) reportPastEnd(now time.Time, show *trackedShow, nextGeneration media.Generation) {
	isLogged := slices.ContainsFunc(t.Log.ListEnds(show.record.Show), func(end *showlog.Event) bool {
		return end.Reason == ReasonOperator && show.record.Generation <= end.SequenceBase() && end.SequenceBase() < nextGeneration
	})
	if !isLogged {
		show.raisedBase = t.pickBaseOfPastEnd(show.record.Show, show.record.Generation, nextGeneration)
		t.reportOperatorEnd(now, show)
	}
}

// isEventLogged reports whether the log has an event with the sequence of show.
func (t *Tracker) isEventLogged(show *trackedShow) bool {
	_, found := t.Log.FindEntry(showlog.Entry{Show: show.record.Show, Event: &showlog.Event{Sequence: show.sequence()}}.Key())
	return found
}
