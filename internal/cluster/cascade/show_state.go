package cascade

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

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

func (m *Manager) handleExchange(ctx context.Context, list origin.CueList) (origin.ExchangeResponse, error) {
	if !list.IsStored {
		var copies errgroup.Group
		for _, accepted := range list.Cues {
			copies.Go(func() error { return m.options.CopyCue(ctx, list.Show, accepted) })
		}
		if err := copies.Wait(); err != nil {
			return origin.ExchangeResponse{}, err
		}
	}
	response := origin.ExchangeResponse{Record: m.directory.FindRecord(time.Now(), list.Show)}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if feed := m.feeds[feedKey{show: list.Show}]; feed != nil {
		feed.source.AddCues(list.Cues)
	}
	return response, nil
}
