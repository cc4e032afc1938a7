package webhook

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/native/control"
)

// handlePastHost reports a host that the log lacks. It waits for an event of a later host, so that its own events never
// have the highest sequence. The directory repeats the message meanwhile.
func (t *Tracker) handlePastHost(now time.Time, host origin.PastHost) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	show := &trackedShow{state: control.ShowStateLive}
	show.record.Record = origin.Record{Show: host.Show, Generation: host.Generation, Origin: host.Origin, Ended: true}
	_, isReported := t.Log.FindEntry(showlog.Entry{Show: host.Show, Event: &showlog.Event{Sequence: show.sequence()}}.Key())
	latest := t.Log.FindLatestEvent(now, host.Show)
	if isReported || !t.Log.IsSynchronized() || latest == nil || latest.Generation() <= host.Generation {
		return
	}
	mediaTime := max(host.MediaTime, int64(host.Generation))
	t.publishEvent(now, show, control.ShowStateLive, "", int64(host.Generation))
	t.publishEvent(now, show, control.ShowStateHostReconnecting, "", mediaTime)
	if host.HasShowEnded {
		t.publishEvent(now, show, control.ShowStateEnded, ReasonHostAbsent, mediaTime+origin.AbsenceTimeout.Milliseconds())
	}
}
