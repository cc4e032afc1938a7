package cascade

import (
	"cmp"
	"slices"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/media"
)

// IsIsolated returns the latest argument of SetIsolated.
func (m *Manager) IsIsolated() bool { return m.isIsolated.Load() }

// FindStream returns the cache of the relay's feed of show, or nil. It opens no feed.
func (m *Manager) FindStream(show string) *media.Stream {
	if feed := m.lookUpFeed(show); feed != nil {
		return feed.source.Stream
	}
	return nil
}

// GetCutOffShows returns the shows for which IsShowCutOff was true at the latest tick.
func (m *Manager) GetCutOffShows() availability.ShowSet { return *m.cutOffShows.Load() }

// publishCutOffShows requires mutex.
func (m *Manager) publishCutOffShows(feeds []*feedState) {
	slices.SortFunc(feeds, func(a, b *feedState) int {
		return cmp.Or(cmp.Compare(b.cutOffAudience, a.cutOffAudience), cmp.Compare(a.show, b.show))
	})
	var shows []string
	for _, feed := range feeds {
		shows = append(shows, feed.show)
	}
	if set := availability.NewShowSet(shows...); set != m.GetCutOffShows() {
		m.cutOffShows.Store(&set)
		if len(feeds) > 0 {
			m.options.Logger.Warn("relay cannot get a show, and sends its viewers elsewhere",
				"show", feeds[0].show, "origin", feeds[0].source.Route().Origin.Name, "show_count", len(feeds))
		}
	}
}
