package cascade

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// A relay may have started together with all others, and an empty directory then says nothing about a show. So a new
// relay reads the show log before it reports that a show has not started.

// recordRestoreTimeout is how long after its start a relay waits for a store.
const recordRestoreTimeout = 30 * time.Second

// awaitsLog reports whether the show may have a record that only the show log knows.
func (f *feedState) awaitsLog(now time.Time) bool {
	return f.source.Record().Generation == 0 && !f.isAbsentFromLog && !f.transit && now.Before(f.manager.restoreDeadline)
}

func (m *Manager) runRecordRestoration(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, m.restoreDeadline)
	defer cancel()
	periodic.Run(ctx, tickInterval, func() { m.restoreLoggedRecords(ctx) })
}

// restoreLoggedRecords passes the logged records to the directory, whose answers bring them to the feeds.
func (m *Manager) restoreLoggedRecords(ctx context.Context) {
	shows := m.listShowsAwaitingLog(time.Now())
	if len(shows) == 0 {
		return
	}
	records, hasAnswer := m.makeDirectoryClient().FetchLoggedRecords(ctx, shows)
	isLogged := map[string]bool{}
	for _, record := range records {
		isLogged[record.Show] = true
		m.directory.Announce(record)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, show := range shows {
		if feed := m.feeds[feedKey{show: show}]; feed != nil {
			feed.isAbsentFromLog = hasAnswer && !isLogged[show]
		}
	}
}

func (m *Manager) listShowsAwaitingLog(now time.Time) (shows []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, feed := range m.feeds {
		if feed.hasHadAnswer && feed.awaitsLog(now) {
			shows = append(shows, feed.show)
		}
	}
	return shows
}

// sendRecordsToStores ignores failures: runAnnouncer repeats the records, and stores of earlier releases answer 404.
func (m *Manager) sendRecordsToStores(ctx context.Context, records []origin.Announcement) {
	_, _ = callAny(ctx, m.options.StoreAddresses, records,
		func(ctx context.Context, address string, records []origin.Announcement) (struct{}, error) {
			return rpc.Call[[]origin.Announcement, struct{}](ctx, m.options.RPCClient, address, origin.StoreRecordsPath, records)
		})
}

// restoreHostOrder gives a feed without a record that of a store. It takes Manager.mutex.
func (f *feedState) restoreHostOrder() {
	m := f.manager
	m.mutex.Lock()
	hasRecord := f.source.Record().Generation != 0
	m.mutex.Unlock()
	if hasRecord {
		return
	}
	records, _ := m.makeDirectoryClient().FetchLoggedRecords(m.lifetime, []string{f.show})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, record := range records {
		f.applyAnnouncement(time.Now(), record)
	}
}
