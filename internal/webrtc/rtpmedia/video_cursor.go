package rtpmedia

import (
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	// catchUpSpeed limits the decoder's load while a viewer plays the cached frames: 120 frames a second
	// for a show of 30.
	catchUpSpeed = 4
	// maxCatchUpStep lets a show with fewer than 25 frames a second, such as slides, catch up at 100 a second.
	maxCatchUpStep = 40 * time.Millisecond
	// Catching up starts startRoundTrips after the first keyframe, at most maxStartDuration. Earlier, it
	// would fill the link's queue ahead of that keyframe's repairs.
	startRoundTrips  = 3
	maxStartDuration = 700 * time.Millisecond
	// minFrameStep keeps timestamps increasing.
	minFrameStep = time.Millisecond
	// A viewer that is skipLag behind jumps to a newer keyframe. One that has fallen back by maxLagGrowth
	// gets no video until the next keyframe.
	skipLag      = 500 * time.Millisecond
	maxLagGrowth = time.Second
	// maxBacklogBytes limits the cached frames behind a keyframe that a viewer starts with.
	maxBacklogBytes = 4 << 20
	// maxSwitchOverlap is how far a rendition switch may go back, for a layer that arrives late.
	maxSwitchOverlap = 300 * time.Millisecond
)

// videoCursor chooses the video frames of one viewer, so that each is decodable after those before it.
//
// A viewer starts at the cached keyframe, which may be seconds old. Until it has caught up, each frame's
// presentation time is the time when it is sent. A player then sees a live stream with a higher frame
// rate, and builds up neither delay nor a jitter estimate (journal/webrtc-egress.md).
type videoCursor struct {
	path   *congestion.Estimator
	stream *media.Stream
	// last is the latest frame that was started, or nil.
	last                                             *media.Frame
	lastPresentationTime, lastSendTime               time.Duration
	isFirstFrame, isCatchingUp, isWaitingForKeyframe bool
	// isBaselineOnly is true if the viewer's decoder may lack the High profile.
	isBaselineOnly bool
	// minLag is the least distance to the newest frame since the last jump.
	minLag time.Duration
	// keptLag is the lag up to which no frame is skipped.
	keptLag time.Duration
	policy  congestion.RenditionPolicy
	limits  congestion.ServiceLimits
	limiter renditionLimiter
	// startTime is when the last packet of the first keyframe was sent.
	startTime time.Duration
}

// pickFrame returns the next frame and when it is due, or nil. capacity is in bits per second.
func (c *videoCursor) pickFrame(now, rtt time.Duration, capacity int) (*media.Frame, time.Duration) {
	target, ok := c.pickTarget(now, capacity)
	if c.last == nil || c.last.Generation != c.stream.GetGeneration() {
		if !ok {
			c.requestEvictedKeyframes()
			return nil, noDeadline
		}
		return c.stream.GetLatestKeyframe(target), now
	}
	next := c.pickFrameOfTrack()
	if ok && target != c.last.Track {
		keyframe := c.stream.GetLatestKeyframe(target)
		if keyframe == nil || getCaptureInterval(keyframe, c.last) > maxSwitchOverlap {
			c.stream.RequestKeyframe(target)
		} else if next == nil || keyframe.CaptureTime <= next.CaptureTime || getCaptureInterval(next, keyframe) > skipLag {
			return keyframe, now
		}
	}
	if next != nil && c.isCatchingUp && c.isSuccessor(next) {
		step := min(getCaptureInterval(c.last, next), maxCatchUpStep)
		return next, max(c.lastSendTime+step/catchUpSpeed, min(max(c.lastSendTime, c.startTime)+step, c.startTime+min(startRoundTrips*rtt, maxStartDuration)))
	}
	return next, now
}

// requestEvictedKeyframes is for a GOP that exceeds the cache. An empty track needs no request, because
// it starts at a keyframe.
func (c *videoCursor) requestEvictedKeyframes() {
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		if c.stream.GetLatest(track) != nil {
			c.stream.RequestKeyframe(track)
		}
	}
}

// pickTarget returns the rendition that the viewer should get.
func (c *videoCursor) pickTarget(now time.Duration, capacity int) (track media.Track, ok bool) {
	maxBitrate := c.limits.CapBitrate(c.limiter.computeMaxBitrate(now, c.stream))
	viewer := congestion.Viewer{AvailableBitrate: capacity, MaxBitrate: maxBitrate, IsBaselineOnly: c.isBaselineOnly, Path: c.path}
	if c.last != nil && c.last.Generation == c.stream.GetGeneration() {
		viewer.Track = c.last.Track
		next, latest := c.stream.GetFrame(c.last.Track, c.last.Position+1), c.stream.GetLatest(c.last.Track)
		if next != nil && latest != nil {
			// The lag that a viewer started with says nothing about its link.
			viewer.Lag = max(getCaptureInterval(next, latest)-c.minLag, 0)
		}
	}
	return c.policy.PickTarget(now, c.stream, viewer)
}

// pickFrameOfTrack returns the next frame of the current rendition, or a newer keyframe, or nil.
func (c *videoCursor) pickFrameOfTrack() *media.Frame {
	track := c.last.Track
	latest := c.stream.GetLatest(track)
	if latest == nil || latest == c.last {
		return nil
	}
	next, lag := c.stream.GetFrame(track, c.last.Position+1), noDeadline
	if next != nil && !c.isWaitingForKeyframe {
		lag = getCaptureInterval(next, latest)
	}
	if lag < c.keptLag {
		return next
	}
	// Frames that reached the cache in a burst are late through no fault of this viewer's link.
	isQueued := lag == noDeadline || latest.ArrivalTime.Sub(next.ArrivalTime) > skipLag
	if keyframe := c.stream.GetLatestKeyframe(track); lag > skipLag && keyframe != nil && keyframe.Position > c.last.Position {
		return keyframe
	}
	c.minLag = min(c.minLag, lag)
	if isQueued && (lag == noDeadline || lag-c.minLag > maxLagGrowth || lag.Seconds()*float64(c.stream.GetBitrate(track))/8 > maxBacklogBytes) {
		c.isWaitingForKeyframe = true
		return nil
	}
	if !isQueued {
		c.minLag = max(c.minLag, lag-skipLag)
	}
	return next
}

func (c *videoCursor) isSuccessor(frame *media.Frame) bool {
	return c.last != nil && frame.Track == c.last.Track && frame.Generation == c.last.Generation && frame.Position == c.last.Position+1
}

// startFrame moves the cursor to frame, and returns its presentation time. liveTime is that time for a
// viewer that has caught up, and edgeTime that of a frame that would reach this relay now.
func (c *videoCursor) startFrame(now, edgeTime time.Duration, frame *media.Frame, liveTime time.Duration) time.Duration {
	earliestTime := c.lastPresentationTime
	c.isFirstFrame = c.last == nil
	switch {
	case !c.isSuccessor(frame):
		earliestTime, c.minLag = edgeTime, noDeadline
	case c.isCatchingUp && frame == c.stream.GetLatest(frame.Track):
		// No backlog is left to gain time with, so shorter steps remove the remaining offset.
		earliestTime += min(now-c.lastSendTime, getCaptureInterval(c.last, frame)*3/4)
	case c.isCatchingUp || liveTime <= earliestTime:
		earliestTime += now - c.lastSendTime
	}
	if c.isFirstFrame && c.lastSendTime == 0 {
		c.lastPresentationTime = edgeTime - now // The edge at the Sender's creation.
	}
	earliestTime = max(earliestTime, c.lastPresentationTime+minFrameStep)
	c.last, c.lastSendTime, c.isWaitingForKeyframe = frame, now, false
	c.lastPresentationTime, c.isCatchingUp = max(liveTime, earliestTime), liveTime < earliestTime
	return c.lastPresentationTime
}
