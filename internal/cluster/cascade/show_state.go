package cascade

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// A show whose media arrives is live. For any other, a relay tells its viewers the registry's state.

const (
	// stateQueryInterval separates the queries about one show.
	stateQueryInterval = time.Second
	stateQueryTimeout  = time.Second
)

// registryState is the registry's latest answer about a feed without media.
type registryState struct {
	state     control.ShowState
	queryTime time.Time
}

// ShowState takes no lock, and is up to one tick old.
func (f *Feed) ShowState() control.ShowState { return control.ShowState(f.state.showState.Load()) }

func (f *feedState) hasMedia(now time.Time) bool {
	entry := f.source.Route()
	return entry.IsLive(now) && !entry.IsSilent && f.source.MeasureMediaSilence(now) < succession.SilenceTimeout
}

func (f *feedState) updateShowState(now time.Time) {
	state := f.registryState.state
	switch {
	case f.source.IsEndedByOperator():
		state = control.ShowStateEnded
	case f.hasMedia(now):
		state, f.registryState = control.ShowStateLive, registryState{}
	case state == control.ShowStateLive, state != control.ShowStateEnded && f.source.Route().Generation != 0:
		// The voter may be behind or silent, and a viewer without frames would take an unknown state for not started.
		state = control.ShowStateHostReconnecting
	}
	f.showState.Store(uint32(state))
}

func (f *feedState) needsStateQuery(now time.Time) bool {
	return f.holderCounts[holderViewer]+f.holderCounts[holderJoin] > 0 && !f.hasMedia(now) &&
		now.Sub(f.registryState.queryTime) >= stateQueryInterval
}

// queryStates requires mutex. It asks for all feeds in one call, unless the previous call is still in progress.
func (m *Manager) queryStates(feeds []*feedState) {
	if len(feeds) == 0 || m.isQueryingStates {
		return
	}
	m.isQueryingStates = true
	shows, queryTime := make([]string, len(feeds)), time.Now()
	for index, feed := range feeds {
		shows[index], feed.registryState.queryTime = feed.show, queryTime
	}
	m.startWorker(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, stateQueryTimeout)
		defer cancel()
		states, _ := m.options.Registry.FetchStates(ctx, shows) // After a failure, the previous answers stay.
		now := m.lock()
		defer m.mutex.Unlock()
		m.isQueryingStates = false
		for index, state := range states {
			// Media that has arrived since then has reset the time.
			if feed := feeds[index]; feed.registryState.queryTime.Equal(queryTime) {
				feed.registryState.state = state
				feed.updateShowState(now)
			}
		}
	})
}
