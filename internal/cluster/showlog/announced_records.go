package showlog

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/native/control"
)

// announcedRecords holds, in a store's memory, what the origins of its region have announced. Events lack the order of
// hosts, and need a gateway. It is safe for concurrent use.
type announcedRecords struct {
	mutex         sync.Mutex
	byShow        map[string]origin.CachedRecord
	nextSweepTime time.Time
}

func (r *announcedRecords) handleAnnouncements(_ context.Context, announcements []origin.Announcement) (struct{}, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for _, received := range announcements {
		record := r.byShow[received.Show]
		record.MergeAnnouncement(now, received)
		r.byShow[received.Show] = record
	}
	if now.After(r.nextSweepTime) {
		r.nextSweepTime = now.Add(time.Minute)
		maps.DeleteFunc(r.byShow, func(_ string, record origin.CachedRecord) bool {
			return now.Sub(record.Expiry) > origin.RecordRetention
		})
	}
	return struct{}{}, nil
}

// findRecord returns the zero value if show has no record within origin.RecordRetention.
func (r *announcedRecords) findRecord(now time.Time, show string) origin.CachedRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record := r.byShow[show]; now.Sub(record.Expiry) <= origin.RecordRetention {
		return record
	}
	return origin.CachedRecord{}
}

// pickLatestEvent returns logged, which may be nil, unless record shows a start or an end that no gateway has logged.
func pickLatestEvent(logged *Event, record *origin.CachedRecord) *Event {
	if record.Generation == 0 {
		return logged
	}
	derived := &Event{Sequence: uint64(record.Generation) * SequencesPerGeneration, State: control.ShowStateLive, Origin: record.Origin}
	if record.Ended {
		derived.State, derived.Time = control.ShowStateHostReconnecting, record.AbsenceTime().UnixMilli()
	}
	if logged == nil || logged.Generation() < record.Generation ||
		logged.Generation() == record.Generation && logged.State == control.ShowStateLive {
		return derived
	}
	return logged
}
