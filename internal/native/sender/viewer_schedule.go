package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// journal/catch-up.md has the measurements behind these values.
const (
	// minSkip is the least media that a skip to a newer keyframe leaves out. Faster playout removes less.
	minSkip = 400 * time.Millisecond
	// maxContinuationGap is the longest gap after which a viewer still gets every frame.
	maxContinuationGap = 1800 * time.Millisecond
	// fillTimeout is the longest time for which a skip waits until the viewer's buffer can hide the
	// transfer of the keyframe.
	fillTimeout = 1500 * time.Millisecond
	// maxLateness is how far video may trail the clock, and so the audio, on a link that is too slow.
	maxLateness = 900 * time.Millisecond
	// maxCaptureGap is the longest pause in the media that the clock waits for.
	maxCaptureGap = 500 * time.Millisecond
	// maxAudioFrameDuration is the longest single Opus frame.
	maxAudioFrameDuration = 60 * time.Millisecond

	// The frames after the first keyframe wait for its confirmation if that takes at most maxHoldTime,
	// which is the RTT plus holdMargin. A viewer who leaves at the first frame then costs only that frame.
	maxHoldTime = 125 * time.Millisecond
	holdMargin  = 30 * time.Millisecond

	renditionInterval = 100 * time.Millisecond
	// A viewer keeps a rendition up to keepShare of the link's capacity, and takes a higher one up to
	// upgradeShare.
	keepShare    = 0.92
	upgradeShare = 0.75
	// After a downgrade, upgrades wait for a delay that doubles each time.
	minUpgradeDelay = 2 * time.Second
	maxUpgradeDelay = 16 * time.Second
	// maxRenditionSkew is how long a frame waits for the target rendition to reach its capture time.
	maxRenditionSkew = 200 * time.Millisecond
)

// startPhase is the progress of a start from a keyframe.
type startPhase uint8

const (
	phasePlaying startPhase = iota
	phaseSendingKeyframe
	phaseAwaitingConfirmation
)

// viewerSchedule sends the audio and one video rendition, and brings the viewer from the cached
// keyframe or its continuation to live.
type viewerSchedule struct {
	stream       *media.Stream
	generation   media.Generation
	video, audio cursor
	// lastCaptureTime belongs to the last selected video frame.
	lastCaptureTime time.Duration

	clock     mediaClock
	startTime time.Duration
	phase     startPhase
	// holdEndTime ends the pause of the clock in phaseAwaitingConfirmation.
	holdEndTime time.Duration
	// gapless is true from a continuation until the viewer is live: skips would lose frames.
	gapless bool
	// videoIdle is true if the last takeVideo found nothing due.
	videoIdle bool
	// The capture times of the frames that wait for the clock, or never.
	waitingVideoTime, waitingAudioTime time.Duration

	rtt                        time.Duration
	videoBitrateLimit          int
	targetTrack                media.Track // 0 while the show has no video.
	renditionTime, upgradeTime time.Duration
	upgradeDelay               time.Duration
}

func newViewerSchedule(stream *media.Stream, continuation *chunk.Continuation) *viewerSchedule {
	s := &viewerSchedule{stream: stream, upgradeDelay: minUpgradeDelay, waitingVideoTime: never, waitingAudioTime: never}
	s.audio.next = continuation.Next[media.AudioTrack]
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		if next := continuation.Next[track]; next != 0 {
			s.video, s.gapless = cursor{track: track, next: next}, true
			s.lastCaptureTime = time.Duration(continuation.VideoCaptureTime) * time.Microsecond
		}
	}
	return s
}

func (s *viewerSchedule) advanceTime(now time.Duration, path *pathEstimator) (restarted bool) {
	s.rtt = path.rtt
	if generation := s.stream.GetGeneration(); generation != s.generation {
		s.generation, s.clock, s.targetTrack, s.phase, restarted = generation, mediaClock{}, 0, phasePlaying, true
		if s.video.next <= media.Position(generation) {
			s.video, s.gapless = cursor{}, false
		}
		if s.audio.next <= media.Position(generation) {
			s.audio = cursor{}
		}
	}
	if now >= s.renditionTime || s.targetTrack == 0 {
		s.videoBitrateLimit = path.getBitrate() - s.stream.GetBitrate(media.AudioTrack)
		s.updateTargetTrack(now)
	}
	if newestTime, ok := getNewestCaptureTime(s.stream, media.AudioTrack, max(s.video.track, s.targetTrack)); ok && s.clock.started {
		s.clock.advanceTime(now, newestTime)
	}
	s.videoIdle, s.waitingVideoTime, s.waitingAudioTime = false, never, never
	return restarted
}

func (s *viewerSchedule) updateTargetTrack(now time.Duration) {
	s.renditionTime = now + renditionInterval
	limit, currentBitrate := int(keepShare*float64(s.videoBitrateLimit)), 0
	if s.video.next != 0 {
		currentBitrate = estimateBitrate(s.stream, s.video.track)
	}
	if currentBitrate > 0 && currentBitrate <= limit {
		// The margin covers a change of the bitrate before PickRendition reads it.
		limit = currentBitrate + currentBitrate/8
		if now >= s.upgradeTime {
			limit = max(limit, int(upgradeShare*float64(s.videoBitrateLimit)))
		}
	}
	track, ok := PickRendition(s.stream, limit)
	if !ok {
		// A GOP that exceeds the cache leaves frames without their keyframe.
		for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
			if (s.video.next == 0 || s.video.broken) && s.stream.GetLatest(track) != nil {
				s.stream.RequestKeyframe(track)
			}
		}
		track = s.video.track
	} else if track != s.targetTrack && track != s.video.track && estimateBitrate(s.stream, track) < currentBitrate {
		s.stream.RequestKeyframe(track)
		s.upgradeTime, s.upgradeDelay = now+s.upgradeDelay, min(2*s.upgradeDelay, maxUpgradeDelay)
	}
	s.targetTrack = track
}

// findNewKeyframe returns the target rendition's latest keyframe if the viewer has not passed it.
func (s *viewerSchedule) findNewKeyframe() *media.Frame {
	if s.targetTrack == 0 {
		return nil
	}
	if s.targetTrack != s.video.track {
		keyframe := s.stream.GetLatestKeyframe(s.targetTrack)
		if s.video.next == 0 || keyframe != nil && getCaptureTime(keyframe) > s.lastCaptureTime {
			return keyframe
		}
	}
	if keyframe := s.video.getNewKeyframe(s.stream); keyframe != nil && !s.isAheadOfTarget(keyframe) {
		return keyframe
	}
	return nil
}

// isAheadOfTarget reports whether frame has to wait for the target rendition. A switch needs a keyframe
// after lastCaptureTime, so the cursor must not overtake the target.
func (s *viewerSchedule) isAheadOfTarget(frame *media.Frame) bool {
	if frame.Track == s.targetTrack {
		return false
	}
	targetTime, _ := getNewestCaptureTime(s.stream, s.targetTrack, s.targetTrack)
	newestTime, _ := getNewestCaptureTime(s.stream, frame.Track, frame.Track)
	return targetTime < getCaptureTime(frame) && newestTime-getCaptureTime(frame) < maxRenditionSkew
}

func (s *viewerSchedule) takeVideo(now time.Duration) selection {
	if s.phase == phaseSendingKeyframe {
		s.phase, s.holdEndTime = phaseAwaitingConfirmation, now
		if holdTime := s.rtt + holdMargin; holdTime <= maxHoldTime {
			s.holdEndTime += holdTime
		}
	}
	frame := s.findDueVideo(now)
	if s.videoIdle = frame == nil; s.videoIdle {
		return selection{}
	}
	s.lastCaptureTime = getCaptureTime(frame)
	return s.video.selectFrame(frame)
}

func (s *viewerSchedule) findDueVideo(now time.Duration) *media.Frame {
	// The keyframe is read first: a frame that is appended in between must not look like a gap.
	keyframe := s.findNewKeyframe()
	frame := s.video.getNextFrame(s.stream)
	if frame == nil {
		if keyframe != nil {
			s.jumpToKeyframe(now, keyframe)
		} else if s.clock.started && s.clock.missingLead == 0 {
			s.gapless = false
		}
		return keyframe
	}
	captureTime := getCaptureTime(frame)
	newestTime, _ := getNewestCaptureTime(s.stream, frame.Track, frame.Track)
	if !s.clock.started {
		if s.gapless = newestTime-captureTime <= maxContinuationGap; !s.gapless && keyframe != nil {
			s.jumpToKeyframe(now, keyframe)
			return keyframe
		}
		s.startClock(now, captureTime)
		// The viewer's buffer is draining, so the frames of the first round trip are due at once.
		s.clock.captureTime += bufferLead / 3
	}
	late := min(s.clock.captureTime, newestTime)-captureTime > maxLateness
	slowLink := s.videoBitrateLimit < s.stream.GetBitrate(frame.Track)
	if keyframe != nil && (getCaptureTime(keyframe)-captureTime >= minSkip || slowLink) {
		if late || !s.gapless && (s.clock.missingLead == 0 || now-s.startTime >= fillTimeout) {
			s.jumpToKeyframe(now, keyframe)
			return keyframe
		}
	}
	if late && !frame.Keyframe && s.audio.next != 0 && slowLink {
		return nil
	}
	if !s.reachCaptureTime(captureTime) {
		s.waitingVideoTime = captureTime
		return nil
	}
	if keyframe != nil && keyframe.Track != frame.Track && keyframe.CaptureTime <= frame.CaptureTime {
		return keyframe
	}
	if s.isAheadOfTarget(frame) {
		return nil
	}
	return frame
}

// reachCaptureTime reports whether captureTime is due, and moves the clock across a pause in the media.
func (s *viewerSchedule) reachCaptureTime(captureTime time.Duration) bool {
	if captureTime-s.clock.captureTime > maxCaptureGap {
		s.clock.captureTime = captureTime
	}
	return captureTime <= s.clock.captureTime
}

func (s *viewerSchedule) startClock(now, captureTime time.Duration) {
	s.clock.start(now, captureTime)
	s.startTime = now
}

func (s *viewerSchedule) jumpToKeyframe(now time.Duration, keyframe *media.Frame) {
	captureTime := getCaptureTime(keyframe)
	s.gapless = false
	if !s.clock.started || s.video.next == 0 {
		s.audio.broken = !s.clock.started
		s.startClock(now, captureTime)
		s.phase, s.video.broken = phaseSendingKeyframe, true
	} else if captureTime > s.clock.captureTime {
		s.audio.broken = s.audio.broken || captureTime-s.clock.captureTime > minSkip/4
		s.clock.captureTime = captureTime
	}
}

func (s *viewerSchedule) takeAudio() selection {
	latest := s.audio.getNewKeyframe(s.stream)
	if latest == nil {
		return selection{}
	}
	frame := s.audio.getNextFrame(s.stream)
	if !s.clock.started {
		if frame == nil || getCaptureTime(latest)-getCaptureTime(frame) > maxContinuationGap {
			frame, s.audio.broken = latest, true
		}
		return s.audio.selectFrame(frame)
	}
	dueTime := min(s.clock.captureTime, getCaptureTime(latest))
	if s.audio.next == 0 || s.audio.broken {
		frame = s.audio.findEarliestKeyframe(s.stream, latest, dueTime-maxAudioFrameDuration)
	} else if frame == nil || dueTime-getCaptureTime(frame) > maxContinuationGap {
		frame = s.audio.findEarliestKeyframe(s.stream, latest, dueTime-bufferLead)
	}
	if captureTime := getCaptureTime(frame); captureTime > s.clock.captureTime {
		if videoEnded := s.videoIdle && s.waitingVideoTime == never; !videoEnded || !s.reachCaptureTime(captureTime) {
			s.waitingAudioTime = captureTime
			return selection{}
		}
	}
	return s.audio.selectFrame(frame)
}

func (s *viewerSchedule) abandonVideo(frame *media.Frame) bool {
	return s.video.abandonFrame(s.stream, frame)
}

func (s *viewerSchedule) confirmVideo(id chunk.FrameID) {
	if id.Track != s.video.track || s.video.next == 0 {
		return
	}
	frame := s.stream.GetFrame(id.Track, id.Position)
	if frame == nil {
		return
	}
	if getCaptureTime(frame) >= s.clock.startCaptureTime {
		s.phase = phasePlaying
	}
	// The previous path or relay delivered more after the viewer wrote its continuation.
	if id.Position >= s.video.next {
		s.video.selectFrame(frame)
		s.lastCaptureTime = getCaptureTime(frame)
		s.clock.captureTime = max(s.clock.captureTime, s.lastCaptureTime)
	}
}

// finishPoll sets the speed at which the clock runs until the next Poll.
func (s *viewerSchedule) finishPoll() time.Duration {
	switch {
	case s.phase == phaseSendingKeyframe:
		s.clock.speed = 0
	case s.phase == phaseAwaitingConfirmation && s.clock.updateTime < s.holdEndTime:
		s.clock.speed = 0
		return s.holdEndTime
	case !s.videoIdle:
		s.clock.speed = 1
	case s.phase == phaseAwaitingConfirmation:
		s.clock.speed = catchUpSpeed
	default:
		s.clock.speed = s.clock.getTopSpeed()
	}
	if s.waitingVideoTime != never {
		return s.clock.getDueTime(s.waitingVideoTime)
	}
	return s.clock.getDueTime(s.waitingAudioTime)
}
