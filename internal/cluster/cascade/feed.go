package cascade

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	// lingerDuration keeps an unused feed for viewers who return, and a large show's feed for the first ones.
	lingerDuration = 15 * time.Second
	// cutOffSilence exceeds the time in which a relay tries all its nearby candidates.
	cutOffSilence = 3 * time.Second
)

// Feed is one holder's reference to a show on this relay.
type Feed struct {
	// Stream is shared by all holders of the feed.
	Stream *media.Stream

	manager *Manager
	state   *feedState
	// holderCount points to the counter in state that includes this holder. It is nil after Release.
	holderCount *int
}

// Release drops the reference. Later calls do nothing.
func (f *Feed) Release() {
	f.manager.mutex.Lock()
	defer f.manager.mutex.Unlock()
	if f.holderCount == &f.state.viewerCount {
		f.manager.viewerCount--
	}
	if f.holderCount != nil {
		*f.holderCount--
		f.holderCount = nil
	}
}

// IsCutOff reports whether the origin was alive well after this relay's last frame, so that viewers
// would do better on another relay. A dead origin leaves it false.
func (f *Feed) IsCutOff() bool { return f.state.isCutOff.Load() || f.manager.IsIsolated() }

type feedKey struct {
	show string
	// transit marks a feed that serves only roots of a region that cannot reach the origin.
	transit bool
}

// feedState is a relay's state for one show.
type feedState struct {
	feedKey
	stream     *media.Stream
	createTime time.Time
	// answered is closed by the directory's first answer.
	answered chan struct{}
	upstream atomic.Pointer[upstream]
	isCutOff atomic.Bool
	// These hold the time.Duration from createTime to the latest frame, and to the latest frame
	// that is not a heartbeat. They are 0 before the first.
	lastFrameOffset, lastMediaOffset atomic.Int64

	// Manager.mutex guards the rest.
	record                             cachedRecord
	isAnswered                         bool
	stopUpstream                       context.CancelFunc
	standby, active                    *Publication
	viewerCount, childCount, hostCount int
	demand                             demand
	lastHeldTime, nextRefreshTime      time.Time
	sourceStartTime                    time.Time
}

func (f *feedState) recordArrival(now time.Time, frame *media.Frame) {
	offset := max(1, int64(now.Sub(f.createTime)))
	f.lastFrameOffset.Store(offset)
	if frame.Track != media.HeartbeatTrack {
		f.lastMediaOffset.Store(offset)
	}
}

func (f *feedState) loadTime(offset *atomic.Int64) time.Time {
	return f.createTime.Add(time.Duration(offset.Load()))
}

// The methods below require Manager.mutex.

func (m *Manager) getOrCreateFeed(now time.Time, key feedKey) *feedState {
	feed := m.feeds[key]
	if feed == nil {
		feed = &feedState{feedKey: key, stream: media.NewStream(), createTime: now, answered: make(chan struct{})}
		m.feeds[key] = feed
		m.refreshFeed(now, feed)
	}
	feed.lastHeldTime = now
	return feed
}

func (m *Manager) holdFeed(feed *feedState, holderCount *int) *Feed {
	*holderCount++
	return &Feed{Stream: feed.stream, manager: m, state: feed, holderCount: holderCount}
}

// refreshFeed renews the feed's soft state in the region.
func (m *Manager) refreshFeed(now time.Time, feed *feedState) {
	if feed.isAnswered {
		feed.nextRefreshTime = now.Add(refreshInterval)
	}
	m.directory.sendToReplicas(feed.show, membership.KindOriginWatch, watchRequest{feed.show, m.self.Relay})
	if m.isOriginOf(feed) {
		m.announceInRegion(now, feed)
	}
}

func (m *Manager) isOriginOf(feed *feedState) bool {
	return feed.record.Origin == m.self && !feed.transit
}

func (m *Manager) announceInRegion(now time.Time, feed *feedState) {
	message := feed.record.makeAnnouncement(now)
	m.directory.sendToReplicas(feed.show, membership.KindOriginAnnouncement, message)
	// Gateways need the origin only where they could otherwise pick it for viewers.
	if view := m.placer.getView(); view.findRelay(m.self.Relay) != nil && !m.placer.isConcentrated(now, view, feed.show) {
		for _, gateway := range view.gateways {
			m.members.SendMessage(gateway, membership.KindOriginAnnouncement, encodeMessage(message))
		}
	}
}

func (m *Manager) announceEverywhere(now time.Time, feed *feedState) {
	m.announceInRegion(now, feed)
	m.regions.notifyChange()
}

// applyAnnouncement merges a record from another node into the feed.
func (m *Manager) applyAnnouncement(now time.Time, feed *feedState, received announcement) {
	isNewer := received.compareVersion(&feed.record.originRecord) > 0
	if (!isNewer && feed.active != nil) || !feed.record.mergeAnnouncement(now, received) {
		return
	}
	if m.isOriginOf(feed) && !feed.record.Ended {
		// The record dates from before this relay's restart.
		feed.record.Ended = true
		m.announceEverywhere(now, feed)
	}
	if feed.active != nil && !feed.record.isLive(now) {
		// An earlier host's generation is higher, because its origin's clock was ahead.
		m.activatePublication(now, feed, feed.active)
		return
	}
	m.deactivatePublication(now, feed)
	m.updateUpstream(now, feed)
}

// updateUpstream makes the feed pull exactly if its record is live and from another origin.
func (m *Manager) updateUpstream(now time.Time, feed *feedState) {
	shouldPull := feed.record.isLive(now) && feed.record.Origin != m.self && m.feeds[feed.feedKey] == feed
	current := feed.upstream.Load()
	if current != nil {
		if shouldPull && current.record.compareVersion(&feed.record.originRecord) == 0 {
			return
		}
		feed.upstream.Store(nil)
		feed.stopUpstream()
	}
	if !shouldPull {
		return
	}
	next := &upstream{manager: m, feed: feed, record: feed.record.originRecord, silenceStart: now}
	next.lateness.jitter = time.Duration(hashShow(feed.show).getScore(m.self.Relay) % uint64(maxComparisonJitter))
	feed.upstream.Store(next)
	feed.sourceStartTime = now
	feed.stopUpstream = m.startWorker(func(ctx context.Context) {
		if err := m.network.driveUpstream(ctx, next); ctx.Err() == nil {
			m.options.Logger.Error("upstream socket failed", "show", feed.show, "error", err)
			feed.upstream.CompareAndSwap(next, nil) // The next tick starts another.
		}
	})
}

// maintainFeed runs once per tick.
func (m *Manager) maintainFeed(now time.Time, feed *feedState, hasTopologyChanged bool) {
	if feed.viewerCount+feed.childCount+feed.hostCount > 0 {
		feed.lastHeldTime = now
	} else if feed.transit || now.Sub(feed.lastHeldTime) >= lingerDuration {
		// A transit feed does not linger, because it is an additional copy into its region.
		delete(m.feeds, feed.feedKey)
		m.updateUpstream(now, feed)
		return
	}
	lastFrameTime := feed.loadTime(&feed.lastFrameOffset)
	if feed.active != nil {
		feed.record.extendExpiry(now.Add(recordLifetime))
		feed.record.PositionLimit = max(feed.record.PositionLimit, getHighestPosition(feed.stream)+positionMargin)
	} else if feed.lastFrameOffset.Load() != 0 {
		// Frames prove that the origin is alive, so a failure of the directory never stops a feed.
		feed.record.extendExpiry(lastFrameTime.Add(recordLifetime))
	}
	m.updateUpstream(now, feed)
	silenceLimit := feed.record.expiry.Add(-recordLifetime - cutOffSilence)
	feed.isCutOff.Store(feed.upstream.Load() != nil && lastFrameTime.Before(silenceLimit) && feed.sourceStartTime.Before(silenceLimit))
	if hasTopologyChanged || !now.Before(feed.nextRefreshTime) {
		m.refreshFeed(now, feed)
	}
	m.updateDemand(now, feed)
}
