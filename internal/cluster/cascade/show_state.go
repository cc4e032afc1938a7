package cascade

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/native/control"
)

// ShowState takes no lock, and is up to one tick old.
func (f *Feed) ShowState() control.ShowState { return control.ShowState(f.state.showState.Load()) }

func (f *feedState) updateShowState(now time.Time) {
	if f.hasHadAnswer {
		f.showState.Store(uint32(f.source.Record().ShowState(now, f.manager.options.IsShowEnded)))
	}
}

func (m *Manager) handleExchange(_ context.Context, list origin.CueList) (origin.ExchangeResponse, error) {
	response := origin.ExchangeResponse{Record: m.directory.FindRecord(time.Now(), list.Show)}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if feed := m.feeds[feedKey{show: list.Show}]; feed != nil {
		feed.source.AddCues(list.Cues)
	}
	return response, nil
}
