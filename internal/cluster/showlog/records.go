package showlog

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

// HandleRecordLookup serves origin.LoggedRecordsPath. It derives a record that is not live from the latest event of
// each of shows, unless a directory would have forgotten the show by now. A store that is not ready fails instead of
// returning no records, because its disk may be old or empty.
func (l *Log) HandleRecordLookup(ctx context.Context, shows []string) (records []origin.Announcement, _ error) {
	announcedByShow := l.fetchAnnouncedRecords(ctx, shows)
	now := time.Now()
	for _, show := range shows {
		announced := announcedByShow[show]
		event := pickLatestEvent(l.FindLatestEvent(now, show), &announced)
		if event == nil {
			continue
		}
		absence := now.Sub(time.UnixMilli(event.Time))
		switch event.State {
		case control.ShowStateLive:
			absence = 0
		case control.ShowStateEnded:
			absence = max(absence, 0) + origin.AbsenceTimeout
		}
		if absence >= origin.RecordRetention {
			continue
		}
		generation, host := event.Generation(), &origin.HostRecord{TokenIssuedAt: event.TokenIssuedAt}
		startTime := time.UnixMilli(int64(generation))
		if generation == announced.Generation {
			host, startTime = announced.Host, announced.StartTime
		}
		records = append(records, origin.Announcement{
			Record: origin.Record{
				Show: show, Generation: generation, PositionLimit: media.Position(generation) + 1, Origin: event.Origin,
				Host: host,
				// An expired record implies an absence of RecordLifetime. Any value from the origin replaces this one.
				Activity: origin.HostActivity{AbsenceLead: min(0, max(0, absence)-origin.RecordLifetime)},
			},
			ExpiredDuration: max(0, absence-origin.RecordLifetime),
			Age:             max(0, now.Sub(startTime)),
		})
	}
	if len(records) == 0 && l.announcedRecords.options.IsStore && !l.HasCopiedStores() {
		return nil, rpc.NewError(http.StatusServiceUnavailable, "this store has not copied the show log of the other stores yet")
	}
	return records, nil
}

// SequencesPerGeneration keeps an Event's Sequence below 2^53, so that JavaScript reads it exactly.
const SequencesPerGeneration = 1000

// Generation returns that of the host to which the event belongs.
func (e *Event) Generation() media.Generation { return cmp.Or(e.HostGeneration, e.SequenceBase()) }

// SequenceBase returns Generation, or a later time if the event has to exceed those of other generations.
func (e *Event) SequenceBase() media.Generation {
	return media.Generation(e.Sequence / SequencesPerGeneration)
}
