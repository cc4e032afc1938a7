package cascade

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

// ShowActivity says whether this relay gets media of show. A viewer without media asks, to tell a silent host
// from a relay that is cut off. It opens no feed.
func (m *Manager) ShowActivity(now time.Time, show string) control.ShowActivity {
	m.mutex.Lock()
	feed := m.feeds[feedKey{show: show}]
	m.mutex.Unlock()
	if feed == nil {
		return control.ShowUnknown
	}
	for track := media.AudioTrack; track <= media.LastVideoTrack; track++ {
		frame := feed.source.Stream.GetLatest(track)
		if frame != nil && now.Sub(frame.ArrivalTime) < control.ShowIdleTimeout {
			return control.ShowActive
		}
	}
	if feed.isSuspended() {
		return control.ShowSuspended
	}
	return control.ShowIdle
}
