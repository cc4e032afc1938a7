package showlog

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/native/control"
)

// announcedRecords holds what the origins of a store's region have announced. Events lack the order of hosts, and need a
// gateway. It is safe for concurrent use.
type announcedRecords struct {
	options   replicated.Options
	startTime time.Time

	mutex sync.Mutex
	// byShow has the announcements since startTime, and restored those of the file. They are never merged, because the
	// times in the file depend on the wall clock.
	byShow, restored recordTable
	hasUnsavedChange bool
	nextSweepTime    time.Time
}

// recordTable maps each show to its record.
type recordTable map[string]origin.CachedRecord

// addRecord ignores record if it is older than the present one, or than origin.RecordRetention.
func (t recordTable) addRecord(now time.Time, record origin.CachedRecord) {
	present := t[record.Show]
	isNewer := record.Expiry.After(present.Expiry)
	if order := record.CompareVersion(&present.Record); order != 0 {
		isNewer = order > 0
	} else if record.Ended != present.Ended {
		isNewer = record.Ended
	}
	if isNewer && now.Sub(record.Expiry) <= origin.RecordRetention {
		t[record.Show] = record
	}
}

// addAnnouncements takes announcements whose times are relative to sendTime.
func (t recordTable) addAnnouncements(sendTime time.Time, announcements []origin.Announcement) {
	for _, announcement := range announcements {
		var record origin.CachedRecord
		record.MergeAnnouncement(sendTime, announcement)
		t.addRecord(sendTime, record)
	}
}

// open reads a store's file.
func (r *announcedRecords) open(options replicated.Options) {
	r.options, r.startTime, r.byShow, r.restored = options, time.Now(), recordTable{}, recordTable{}
	if options.IsStore {
		r.readFile()
	}
}

func (r *announcedRecords) handleAnnouncements(_ context.Context, announcements []origin.Announcement) (struct{}, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for _, received := range announcements {
		record := r.byShow[received.Show]
		previous := record.Record
		record.MergeAnnouncement(now, received)
		r.byShow[received.Show] = record
		r.hasUnsavedChange = r.hasUnsavedChange ||
			record.CompareVersion(&previous) != 0 || record.Ended != previous.Ended || record.Host != previous.Host
	}
	if now.After(r.nextSweepTime) {
		r.nextSweepTime = now.Add(time.Minute)
		r.hasUnsavedChange = true // A refresh alone waits for this write.
		isExpired := func(_ string, record origin.CachedRecord) bool {
			return now.Sub(record.Expiry) > origin.RecordRetention
		}
		maps.DeleteFunc(r.byShow, isExpired)
		maps.DeleteFunc(r.restored, isExpired)
	}
	return struct{}{}, nil
}

// findRecords returns the records of shows that were announced since startTime, and the other shows.
func (r *announcedRecords) findRecords(now time.Time, shows []string) (records recordTable, missingShows []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	records = recordTable{}
	for _, show := range shows {
		if records.addRecord(now, r.byShow[show]); records[show].Generation == 0 {
			missingShows = append(missingShows, show)
		}
	}
	return records, missingShows
}

// makeAnnouncements returns the newest record of each of shows, which may be from the file.
func (r *announcedRecords) makeAnnouncements(now time.Time, shows []string) (announcements []origin.Announcement) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	records := recordTable{}
	for _, show := range shows {
		records.addRecord(now, r.byShow[show])
		records.addRecord(now, r.restored[show])
	}
	for _, record := range records {
		announcements = append(announcements, record.MakeAnnouncement(now))
	}
	return announcements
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
