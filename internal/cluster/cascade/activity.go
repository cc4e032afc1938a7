package cascade

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

// ShowActivity says whether this relay gets media of show. A viewer without media asks, to tell a silent host
// from a relay that is cut off. It opens no feed.
func (m *Manager) ShowActivity(now time.Time, show string) control.ShowActivity {
	feed := m.lookUpFeed(show)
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

// NewestVideoTime returns the capture time of this relay's newest video of show, or 0. It opens no feed.
func (m *Manager) NewestVideoTime(show string) (newestTime time.Duration) {
	if feed := m.lookUpFeed(show); feed != nil {
		newestTime, _ = feed.source.Stream.NewestCaptureOffset(media.FirstVideoTrack, media.LastVideoTrack)
	}
	return newestTime
}

func (m *Manager) lookUpFeed(show string) *feedState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.feeds[feedKey{show: show}]
}
