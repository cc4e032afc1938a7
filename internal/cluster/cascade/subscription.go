package cascade

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// parentSession is a *relaylink.Subscription, which the simulation replaces. Any goroutine may call its methods.
type parentSession interface {
	RequestKeyframe(track media.Track)
	Close()
}

// subscription is an upstream's state for one parent. It implements relaylink.Subscriber, and upstream.mutex guards it.
type subscription struct {
	upstream       *upstream
	parent         candidate
	session        parentSession
	silenceTimeout time.Duration
	distance       Distance
	// hasEnded is set when either relay ends the subscription. Later events are ignored.
	hasEnded bool

	openTime, lastDatagramTime                       time.Time
	lastFrameTime, lastVideoTime, lastSuspensionTime time.Time
	// deliveryStartTime is the end of the latest time in which the subscription did not deliver.
	deliveryStartTime time.Time
	// lastLateTime is when a track was last more than maxTrackLag behind the cache.
	lastLateTime time.Time
	// comparisonEndTime keeps the subscription open beside a more preferred one that delivers.
	comparisonEndTime time.Time
}

// getSilenceTimeout returns the silence after which the parent counts as failed.
func (s *subscription) getSilenceTimeout(now time.Time) time.Duration {
	return s.silenceTimeout + silenceRoundTrips*s.upstream.feed.getDelay(now)
}

func (s *subscription) isDelivering(now time.Time) bool {
	return now.Sub(s.lastFrameTime) < s.getSilenceTimeout(now) && now.Sub(s.lastLateTime) >= latenessTimeout && !s.hasEnded
}

func (s *subscription) hasVideo(now time.Time) bool {
	return s.isDelivering(now) && s.lastVideoTime.After(s.lastSuspensionTime)
}

func (s *subscription) isLocal() bool { return s.distance != DistanceOtherRegion }

func (s *subscription) close() {
	s.hasEnded = true
	s.session.Close()
}

// handleEvent calls apply under the mutex, and then polls the upstream if that can change anything.
func (s *subscription) handleEvent(now time.Time, apply func()) {
	u := s.upstream
	u.mutex.Lock()
	defer u.mutex.Unlock()
	// Under a newer route of the feed, this subscription might close a loop.
	if !s.hasEnded && u.feed.upstream.Load() == u {
		// HandleKeepalive follows only the packet's last record. Until then, a poll would suspect the parent for the gap that has ended.
		if apply(); !s.hasEnded {
			s.lastDatagramTime = now
		}
		if !u.isSteady(now, s) {
			u.poll(now)
		}
	}
}

// HandleFrame implements relaylink.Subscriber.
func (s *subscription) HandleFrame(now time.Time, frame *media.Frame) {
	s.upstream.manager.pulledByteCounts[s.distance].Add(uint64(len(frame.Data)))
	s.handleEvent(now, func() {
		s.appendFrame(now, frame)
		for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
			if s.upstream.feed.source.Stream.TakeKeyframeRequest(track) {
				s.session.RequestKeyframe(track)
			}
		}
	})
}

func (s *subscription) appendFrame(now time.Time, frame *media.Frame) {
	u := s.upstream
	if u.precedesGuestRoute(frame) {
		return
	}
	if isAppended := u.feed.source.Stream.Append(frame); isAppended {
		u.feed.source.RecordArrival(now, frame)
		u.isComparisonDue = u.lateness.recordFrame(now, frame) || u.isComparisonDue
	} else if latest := u.feed.source.Stream.GetLatest(frame.Track); latest == nil {
		return
	} else if frame.Position+maxSubscriptionLag < latest.Position {
		// In a late network a parent is often behind the parent's own source, which would then remain a second copy.
		lag := time.Duration(latest.CaptureTime-frame.CaptureTime) * time.Microsecond
		if !u.feed.isNetworkLate(now) || lag >= u.feed.extendFrameTimeout(now, maxTrackLag) {
			if lag > maxTrackLag {
				s.lastLateTime = now
			}
			return
		}
	}
	s.recordDelivery(now)
	if frame.Track.IsVideo() {
		s.lastVideoTime = now
	}
}

// recordDelivery ends the feed's silence, unless the parent is late.
func (s *subscription) recordDelivery(now time.Time) {
	u := s.upstream
	if !s.isDelivering(now) {
		s.deliveryStartTime = now
	}
	s.lastFrameTime = now
	if s.isLate() {
		u.lateParents.recordDelivery(now, &s.parent, s.deliveryStartTime)
	} else {
		u.silenceStart = now
	}
}

func (s *subscription) isLate() bool { return s.upstream.lateParents.contains(&s.parent) }

// HandleLateness implements relaylink.Subscriber.
func (s *subscription) HandleLateness(now time.Time) {
	if !s.upstream.feed.isNetworkLate(now) {
		s.handleEvent(now, func() { s.upstream.lateParents.recordReport(now, &s.parent) })
	}
}

// HandleSuspension implements relaylink.Subscriber. A suspension counts as a frame, or else a show without audio
// would make the relay open more subscriptions across the same congested path, and send its viewers away.
func (s *subscription) HandleSuspension(now time.Time) {
	s.handleEvent(now, func() {
		u := s.upstream
		u.feed.source.RecordSuspension(now)
		u.isComparisonDue = u.lateness.recordLateness(now) || u.isComparisonDue
		s.recordDelivery(now)
		s.lastSuspensionTime = now
		if slices.ContainsFunc(u.subscriptions, func(other *subscription) bool { return other.hasVideo(now) }) {
			s.lastLateTime = now
		}
	})
}

// HandleWithdrawal implements relaylink.Subscriber.
func (s *subscription) HandleWithdrawal(now time.Time, track media.Track) {
	s.handleEvent(now, func() {
		if u := s.upstream; u.parent.Load() == &s.parent {
			u.feed.source.Stream.WithdrawRendition(track)
		}
	})
}

// HandleKeepalive implements relaylink.Subscriber.
func (s *subscription) HandleKeepalive(now time.Time) {
	s.upstream.mutex.Lock()
	defer s.upstream.mutex.Unlock()
	s.lastDatagramTime = now
	if s.isLocal() {
		s.upstream.manager.suspects.remove(s.parent.Node.Relay)
	}
}

// HandleEnd implements relaylink.Subscriber.
func (s *subscription) HandleEnd(now time.Time) { s.handleEvent(now, func() { s.hasEnded = true }) }

// ViewerCount implements relaylink.Subscriber.
func (s *subscription) ViewerCount() int { return int(s.upstream.feed.subtreeViewerCount.Load()) }
