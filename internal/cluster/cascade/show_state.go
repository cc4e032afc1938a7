package cascade

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/native/control"
)

// lookupInterval batches the lookups in other regions, and is the longest time that a show's first viewer waits for one.
const lookupInterval = 5 * tickInterval

// ShowState takes no lock, and is up to one tick old.
func (f *Feed) ShowState() control.ShowState { return control.ShowState(f.state.showState.Load()) }

func (f *feedState) updateShowState(now time.Time) {
	record, options := f.source.Record(), &f.manager.options
	state := control.ShowStateUnknown
	// A relay that is cut off cannot tell a host's absence from its own.
	if f.hasHadAnswer && (record.IsLive(now) || record.IsEndedByOperator(options.IsShowEnded) ||
		!f.isCutOff.Load() && !f.manager.isIsolated.Load() && !f.manager.isCutOff.Load()) {
		state = record.ShowState(now, options.IsShowEnded)
	} else if record.Generation != 0 && f.hasHadAnswer {
		// A viewer without frames would take an unknown state for a show that has not started.
		state = control.ShowStateHostReconnecting
	}
	if f.awaitsLog(now) {
		state = control.ShowStateUnknown
	}
	f.showState.Store(uint32(state))
}

func (m *Manager) makeDirectoryClient() origin.DirectoryClient {
	return origin.DirectoryClient{
		Members: m.members, RPCClient: m.options.RPCClient, PeerRegions: m.regions.addresses, IsCutOff: m.options.IsCutOff,
		StoreAddresses: m.options.StoreAddresses, RecordLookup: m.options.RecordLookup,
	}
}

// fetchUnconfirmedRecords fetches the records that no origin announces to this region.
func (m *Manager) fetchUnconfirmedRecords() {
	if shows := m.directory.TakeUnconfirmedShows(time.Now()); len(shows) > 0 {
		m.workers.Go(func() { m.makeDirectoryClient().RestoreRecords(m.lifetime, m.directory, shows) })
	}
}

func (m *Manager) handleExchange(ctx context.Context, list origin.CueList) (origin.ExchangeResponse, error) {
	if !list.IsStored {
		if err := m.copyCues(ctx, list); err != nil {
			return origin.ExchangeResponse{}, err
		}
		m.startCueImport(list.Show) // An import's own request has IsStored, and so starts no other.
	}
	response := origin.ExchangeResponse{Record: m.directory.FindRecord(time.Now(), list.Show)}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if feed := m.feeds[feedKey{show: list.Show}]; feed != nil {
		feed.source.AddCues(list.Cues)
	}
	return response, nil
}
