package cascade

import (
	"cmp"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// ShowStatus describes one feed of a relay.
type ShowStatus struct {
	Show string `json:"show"`
	// Live is true while the show has a host on some relay.
	Live         bool             `json:"live"`
	Generation   media.Generation `json:"generation"`
	OriginName   string           `json:"origin,omitempty"`
	OriginRegion string           `json:"origin_region,omitempty"`
	// IsOrigin is true if this relay is the source, and HasStandby if it holds a standby or another waiting host.
	IsOrigin   bool `json:"is_origin"`
	HasStandby bool `json:"has_standby"`
	// IsTransit marks a second feed of the show, for a root whose own path to the origin is cut or late.
	IsTransit bool `json:"is_transit"`
	IsCutOff  bool `json:"is_cut_off"`
	// IsSuspended means that a congested link above this relay carries only the show's audio.
	IsSuspended bool `json:"is_suspended"`
	// ParentName and ParentRegion are empty while no parent delivers.
	ParentName   string `json:"parent,omitempty"`
	ParentRegion string `json:"parent_region,omitempty"`
	ViewerCount  int    `json:"viewer_count"`
	ChildCount   int    `json:"child_count"`
	// Bitrate is the sum over all tracks, in bits per second.
	Bitrate int `json:"bitrate"`
}

// ListShows returns this relay's feeds, sorted by show. A transit feed follows the show's main feed.
func (m *Manager) ListShows() []ShowStatus {
	m.mutex.Lock()
	now := time.Now()
	statuses := make([]ShowStatus, 0, len(m.feeds))
	for _, feed := range m.feeds {
		statuses = append(statuses, feed.getStatus(now))
	}
	m.mutex.Unlock()
	slices.SortFunc(statuses, func(a, b ShowStatus) int {
		switch {
		case a.Show != b.Show || a.IsTransit == b.IsTransit:
			return cmp.Compare(a.Show, b.Show)
		case a.IsTransit:
			return 1
		default:
			return -1
		}
	})
	return statuses
}

// GetOpenedLinkCount returns how many subscriptions this relay has sent to parents.
func (m *Manager) GetOpenedLinkCount() uint64 { return m.openedLinkCount.Load() }

// Distance is where a parent is.
type Distance uint8

// The distances. All relays without a zone are in the same.
const (
	DistanceSameZone Distance = iota
	DistanceOtherZone
	DistanceOtherRegion
	DistanceCount
)

func (d Distance) String() string { return [...]string{"same_zone", "other_zone", "other_region"}[d] }

// GetPulledByteCount returns the size of all frames that this relay has received from parents at distance.
func (m *Manager) GetPulledByteCount(distance Distance) uint64 {
	return m.pulledByteCounts[distance].Load()
}

func (f *feedState) getStatus(now time.Time) ShowStatus {
	entry := f.source.Route()
	status := ShowStatus{
		Show: f.show, Live: entry.IsLive(now), Generation: entry.Generation,
		IsOrigin: f.source.HasActiveHost(), HasStandby: f.source.HasStandby(),
		IsTransit: f.transit, IsCutOff: f.isCutOff.Load() || f.manager.isIsolated.Load(),
		ViewerCount: f.countAudience(), ChildCount: f.holderCounts[holderChild],
	}
	if entry.Origin != nil {
		status.OriginName, status.OriginRegion = entry.Origin.Name, entry.Origin.Region
	}
	if upstream := f.upstream.Load(); upstream != nil {
		status.IsSuspended = upstream.isSuspended.Load()
		if parent := upstream.parent.Load(); parent != nil {
			status.ParentName, status.ParentRegion = parent.Name, parent.Node.Region
		}
	}
	for track := range media.Track(media.TrackCount) {
		status.Bitrate += f.source.Stream.GetBitrate(track)
	}
	return status
}
