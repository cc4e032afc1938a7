package cascade

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// heartbeatInterval is the longest time for which an origin appends nothing.
	heartbeatInterval = 50 * time.Millisecond
	// lookupTimeout limits how long Publish waits for the previous host's record.
	lookupTimeout = 100 * time.Millisecond
	// positionMargin covers one remoteRefreshInterval at 400 frames a second, the highest rate of Opus.
	positionMargin = 2000
	// A standby takes over after standbySilenceTimeout without any frame, which exceeds every
	// re-parenting, or after standbyMediaTimeout with only heartbeats.
	standbySilenceTimeout = 1500 * time.Millisecond
	standbyMediaTimeout   = 3 * time.Second
)

// Publication is one host connection at its origin. It is safe for concurrent use.
type Publication struct {
	feed                     *Feed
	offerTime                int64 // In Unix microseconds.
	isReplaced, mayReconnect atomic.Bool
	stopWorker               context.CancelFunc

	// mutex is taken after Manager.mutex and before the stream's.
	mutex sync.Mutex
	// generation is 0 while the publication is not the show's source.
	generation     media.Generation
	lastAppendTime time.Time
	inactiveSince  time.Time
	lastCheckTime  time.Time
	lastBufferTime time.Time
	// standbyCache holds the frames of an inactive standby, so that a takeover waits for no keyframe. It is
	// nil for other hosts. Replacing it requires both mutexes.
	standbyCache *media.Stream
}

// Publish makes this relay the origin of show, and replaces the show's previous host on any relay. A
// standby becomes the source only while no other source delivers, and yields to every later host.
// Publish blocks for one directory lookup, at most 100 ms. offerTime is when the host's session was created.
func (m *Manager) Publish(show string, standby bool, offerTime time.Time) *Publication {
	m.mutex.Lock()
	feed := m.getOrCreateFeed(time.Now(), feedKey{show: show})
	publication := &Publication{feed: m.holdFeed(feed, &feed.hostCount), offerTime: offerTime.UnixMicro(), inactiveSince: time.Now()}
	m.mutex.Unlock()
	select {
	case <-feed.answered:
	case <-time.After(lookupTimeout):
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if standby {
		publication.standbyCache = media.NewStream()
		if feed.standby != nil {
			feed.standby.isReplaced.Store(true)
		}
		feed.standby = publication
	} else {
		m.activatePublication(time.Now(), feed, publication)
	}
	m.releaseHostsIfIsolated(feed)
	publication.stopWorker = m.startWorker(func(ctx context.Context) { publication.runTimers(ctx, standby) })
	return publication
}

// activatePublication starts a new generation. It requires Manager.mutex.
func (m *Manager) activatePublication(now time.Time, feed *feedState, publication *Publication) {
	firstPosition := max(media.Position(now.UnixMilli()), feed.record.PositionLimit, getHighestPosition(feed.stream)+1)
	self := m.members.GetSelf()
	feed.record = cachedRecord{originRecord{
		Show: feed.show, Generation: media.Generation(firstPosition), PositionLimit: firstPosition + positionMargin,
		Origin: m.self, OriginName: self.Name, MediaAddress: getInternalAddress(&self), BackboneAddress: getBackboneAddress(&self),
		Standby: publication == feed.standby, OfferTime: publication.offerTime,
	}, now.Add(recordLifetime)}
	if feed.active != publication {
		m.deactivatePublication(now, feed)
	}
	feed.active, feed.sourceStartTime = publication, now
	m.updateUpstream(now, feed)
	publication.startGeneration(now, feed.record.Generation)
	m.announceEverywhere(now, feed)
}

// deactivatePublication stops the feed's local source, if it has one. It requires Manager.mutex.
func (m *Manager) deactivatePublication(now time.Time, feed *feedState) {
	publication := feed.active
	if publication == nil {
		return
	}
	feed.active = nil
	if publication != feed.standby {
		publication.mayReconnect.Store(feed.record.yieldsTo(publication.offerTime))
		publication.isReplaced.Store(true)
	}
	publication.mutex.Lock()
	defer publication.mutex.Unlock()
	publication.generation, publication.inactiveSince = 0, now
}

func getHighestPosition(stream *media.Stream) (highest media.Position) {
	for track := range media.Track(media.TrackCount) {
		if frame := stream.GetLatest(track); frame != nil {
			highest = max(highest, frame.Position)
		}
	}
	return highest
}

// AppendFrame takes ownership of frame, and assigns its Generation and Position. It drops the frames of
// a track before its first keyframe, and all frames once the publication is replaced or closed.
func (p *Publication) AppendFrame(frame *media.Frame) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.generation != 0 {
		p.appendToStream(time.Now(), frame)
	} else if p.standbyCache != nil {
		appendAtNextPosition(p.standbyCache, 1, frame)
		p.lastBufferTime = time.Now()
	}
}

// TakeKeyframeRequest reports and clears a request from any viewer of the show.
func (p *Publication) TakeKeyframeRequest(track media.Track) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.generation != 0 && p.feed.Stream.TakeKeyframeRequest(track)
}

// IsReplaced reports whether another host has taken over, so that this connection should be closed.
func (p *Publication) IsReplaced() bool { return p.isReplaced.Load() }

// MayReconnect reports whether that host is a standby or made an earlier offer, so that this host should return.
func (p *Publication) MayReconnect() bool { return p.mayReconnect.Load() }

// Close ends the show's generation if this publication is still its source. Later calls do nothing.
func (p *Publication) Close() {
	p.stopWorker()
	defer p.feed.Release()
	m, feed, now := p.feed.manager, p.feed.state, time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if feed.standby == p {
		feed.standby = nil
	}
	if feed.active == p {
		m.deactivatePublication(now, feed)
		feed.record.Ended = true
		m.announceEverywhere(now, feed)
	}
}

func appendAtNextPosition(stream *media.Stream, generation media.Generation, frame *media.Frame) bool {
	frame.Generation, frame.Position = generation, media.Position(generation)
	if latest := stream.GetLatest(frame.Track); latest != nil && latest.Generation == generation {
		frame.Position = latest.Position + 1
	}
	return stream.Append(frame)
}

func (p *Publication) appendToStream(now time.Time, frame *media.Frame) {
	if frame.ArrivalTime.IsZero() {
		frame.ArrivalTime = now
	}
	if appendAtNextPosition(p.feed.Stream, p.generation, frame) {
		p.lastAppendTime = now
		p.feed.state.recordArrival(now, frame)
	}
}

func (p *Publication) appendHeartbeat(now time.Time) {
	p.appendToStream(now, &media.Frame{Track: media.HeartbeatTrack, Keyframe: true, CaptureTime: now.UnixMicro()})
}

func (p *Publication) startGeneration(now time.Time, generation media.Generation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.generation = generation
	p.appendHeartbeat(now)
	cache := p.standbyCache
	if cache == nil {
		return
	}
	p.standbyCache = media.NewStream()
	for track := range media.Track(media.TrackCount) {
		for frame := cache.GetLatestKeyframe(track); frame != nil; frame = cache.GetFrame(track, frame.Position+1) {
			// A cached frame is immutable, so its copy gets the new position.
			p.appendToStream(now, &media.Frame{
				Track: track, Keyframe: frame.Keyframe, Timestamp: frame.Timestamp, CaptureTime: frame.CaptureTime, Data: frame.Data, ArrivalTime: frame.ArrivalTime,
			})
		}
	}
}

func (p *Publication) runTimers(ctx context.Context, isStandby bool) {
	for timer := time.NewTimer(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			now := time.Now()
			if isStandby {
				p.takeOverIfSourceFailed(now)
			}
			timer.Reset(p.pollHeartbeat(now))
		}
	}
}

// pollHeartbeat appends a heartbeat if one is due, and returns the time until the next may be.
func (p *Publication) pollHeartbeat(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if silence := now.Sub(p.lastAppendTime); silence < heartbeatInterval {
		return heartbeatInterval - silence
	}
	if p.generation != 0 {
		p.appendHeartbeat(now)
	}
	return heartbeatInterval
}

func (p *Publication) takeOverIfSourceFailed(now time.Time) {
	m, feed := p.feed.manager, p.feed.state
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p.mutex.Lock()
	if now.Sub(p.lastCheckTime) > standbySilenceTimeout/2 {
		p.inactiveSince = now // This process was paused, so the silence says nothing about the source.
	}
	p.lastCheckTime = now
	// A new source gets the whole timeouts for its first frames.
	inactiveDuration := min(now.Sub(p.inactiveSince), now.Sub(feed.sourceStartTime))
	hasFrames := p.generation == 0 && now.Sub(p.lastBufferTime) < standbySilenceTimeout
	p.mutex.Unlock()
	hasFailed := feed.record.Ended ||
		min(inactiveDuration, now.Sub(feed.loadTime(&feed.lastFrameOffset))) >= standbySilenceTimeout ||
		min(inactiveDuration, now.Sub(feed.loadTime(&feed.lastMediaOffset))) >= standbyMediaTimeout
	if hasFailed && hasFrames && feed.standby == p {
		m.options.Logger.Warn("standby feed takes over", "show", feed.show, "previous_origin", feed.record.OriginName)
		m.activatePublication(now, feed, p)
	}
}
