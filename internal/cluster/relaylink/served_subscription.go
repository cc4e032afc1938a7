package relaylink

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// firstVideoTimeout is how long a new subscription is polled at shortInterval while its show has no video yet. It
	// covers the parent's own cold start across the backbone.
	firstVideoTimeout = 600 * time.Millisecond
	// maxCongestedLag is the time in the parent's cache after which a congested link no longer starts a video frame.
	// It is a viewer's whole buffer.
	maxCongestedLag = time.Second
)

// trackClass groups the tracks that share a queue. Lower classes are sent first.
type trackClass uint8

const (
	// classAudio also holds heartbeats, and any other track that is not video.
	classAudio trackClass = iota
	classVideo
	trackClassCount
)

func classifyTrack(track media.Track) trackClass {
	if track.IsVideo() {
		return classVideo
	}
	return classAudio
}

type subscriptionState uint8

const (
	// stateActive holds a Source.
	stateActive subscriptionState = iota
	// stateEnded repeats recordEnded until the child unsubscribes.
	stateEnded
	// stateClosed only reserves the ID.
	stateClosed
)

// servedSubscription is a parent's side of one show on a connection.
type servedSubscription struct {
	id                subscriptionID
	state             subscriptionState
	source            Source
	stream            *media.Stream
	startTime, expiry time.Time
	needsAnswer       bool
	hasSentVideo      bool
	hopDelay          hopDelayMeter

	tieBreaker, priority float64
	// isSuspended means that this link sends none of the show's video. Repairs wait too: those of an overload's
	// first second would fill the path for several more.
	isSuspended bool
	renditions  renditionFilter

	nextPositions [media.TrackCount]media.Position
	nextNumbers   [media.TrackCount]frameNumber
	queues        [trackClassCount]fragmentQueue
}

func (s *servedSubscription) activate(now time.Time, source Source, request *subscribeRequest) {
	s.state = stateActive
	s.source = source
	s.stream = source.Stream()
	s.startTime = now
	s.hopDelay.backlogEndTime = now.Add(maxBacklogDuration)
	s.tieBreaker = computeTieBreaker(request.show)
	s.nextPositions = request.nextPositions
	source.SetViewerCount(int(request.viewerCount))
}

func (s *servedSubscription) end(now time.Time) {
	if s.state == stateActive {
		s.source.Close(now)
		*s = servedSubscription{id: s.id, state: stateEnded, expiry: s.expiry}
	}
}

func (s *servedSubscription) handleUpdate(body []byte) {
	parsed, ok := parseUpdate(body)
	if !ok || s.state != stateActive {
		return
	}
	s.source.SetViewerCount(int(parsed.viewerCount))
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		if parsed.keyframeRequests&(1<<track) != 0 {
			s.stream.RequestKeyframe(track)
		}
	}
}

// updateState withholds renditions, or suspends the video, if its priority is below minPriority. A redundant
// subscription ends instead, so that the child turns to the other copy.
func (s *servedSubscription) updateState(now time.Time, minPriority float64) {
	if s.state != stateActive {
		return
	}
	demand := s.source.Demand()
	s.priority = computePriority(demand, s.tieBreaker)
	s.isSuspended = s.priority < minPriority
	if isDropped := s.isSuspended && s.priority == expendablePriority; !isDropped {
		s.isSuspended = s.renditions.update(now, s.stream, minPriority-s.priority)
		s.renditions.restoreTracks(now, s.stream, s.nextPositions[:])
	}
	if s.source.IsClosed() || (s.isSuspended && demand.IsRedundant) {
		s.end(now)
	}
}

// takeNotice returns the kind of record that tells the child the subscription's state, if it needs one.
func (s *servedSubscription) takeNotice() (kind recordKind, ok bool) {
	needsAnswer := s.needsAnswer
	s.needsAnswer = false
	switch {
	case s.state != stateActive:
		return recordEnded, s.state == stateEnded
	case s.isSuspended || s.source.IsSuspended():
		return recordSuspended, true
	default:
		return recordAccepted, needsAnswer
	}
}

// byteRate returns the bytes per second of the tracks that the link carries.
func (s *servedSubscription) byteRate() float64 {
	bitrate := 0
	for track := range media.Track(media.TrackCount) {
		if !track.IsVideo() || (!s.isSuspended && !s.renditions.isWithheld[track]) {
			bitrate += s.stream.GetBitrate(track)
		}
	}
	return float64(bitrate) / 8
}

func (s *servedSubscription) awaitsFirstVideo(now time.Time) bool {
	return !s.hasSentVideo && now.Sub(s.startTime) < firstVideoTimeout
}

// fillQueue starts the frame with the earliest capture time among the tracks of class, if their queue is empty.
// It returns that queue.
func (s *servedSubscription) fillQueue(class trackClass, minVideoTime time.Time) *fragmentQueue {
	queue := &s.queues[class]
	if queue.hasFragment() {
		return queue
	}
	var oldest *media.Frame
	for track := range media.Track(media.TrackCount) {
		if classifyTrack(track) != class {
			continue
		}
		frame := s.findFrame(track, minVideoTime)
		if frame == nil || !s.renditions.admitsFrame(s.stream, frame, s.nextPositions[track]) {
			continue
		}
		if oldest == nil || frame.CaptureTime < oldest.CaptureTime {
			oldest = frame
		}
	}
	if oldest == nil {
		return queue
	}
	queue.startFrame(oldest, s.nextNumbers[oldest.Track])
	s.nextNumbers[oldest.Track]++
	s.nextPositions[oldest.Track] = oldest.Position + 1
	s.hasSentVideo = s.hasSentVideo || class == classVideo
	return queue
}

// findFrame skips video that arrived before minVideoTime, up to a later keyframe.
func (s *servedSubscription) findFrame(track media.Track, minVideoTime time.Time) *media.Frame {
	frame := s.stream.FindFrameForRelay(track, s.nextPositions[track])
	if frame == nil || !track.IsVideo() || !frame.ArrivalTime.Before(minVideoTime) {
		return frame
	}
	keyframe := s.stream.GetLatestKeyframe(track)
	if keyframe == nil || keyframe.Position < frame.Position || keyframe.ArrivalTime.Before(minVideoTime) {
		return nil
	}
	return keyframe
}
