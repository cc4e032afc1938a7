package playout

import "time"

const (
	// maxTrackSkew is how far a track may trail the other before it counts as ended.
	maxTrackSkew = 2 * time.Second
	// maxCaptureStep is the longest step of a track's capture times that the timeline keeps, and maxBackwardStep the
	// longest one back that does not count as another clock.
	maxCaptureStep  = time.Hour
	maxBackwardStep = 300 * time.Millisecond
	// backlogStep is a gain on real time that jitter does not explain.
	backlogStep = 100 * time.Millisecond
)

// buffer puts the audio and video of all the host's connections on one timeline.
type buffer struct {
	tracks [KindCount]track
	// At backlogTime, the frames had last gained backlogStep on real time, and reached backlogOffset.
	backlogTime, backlogOffset time.Duration
}

func (b *buffer) addFrame(now time.Duration, frame *Frame) {
	t := &b.tracks[frame.kind()]
	position, ok := b.findPosition(frame)
	if !ok {
		position = b.end()
		b.resetLiveOffsets()
	}
	t.generation = frame.Generation
	t.timelineOffset = position - frame.MediaTime().CaptureTime
	frame.time, t.capturePosition = position, position
	isFirst := !t.hasStarted
	if !isFirst {
		frame.time = max(position, t.newest)
	}
	t.addFrame(now, frame)

	offset := b.liveOffset(0)
	if isFirst || offset >= b.backlogOffset+backlogStep {
		b.backlogTime = now
		b.backlogOffset = offset
	}
	b.backlogOffset = min(b.backlogOffset, offset)
}

// resetLiveOffsets applies where the timeline may have stood still, which would look like a backlog.
func (b *buffer) resetLiveOffsets() {
	for index := range b.tracks {
		b.tracks[index].hasLiveOffset = false
	}
}

// findPosition returns false if frame's capture time is not on the clock of any earlier frame.
func (b *buffer) findPosition(frame *Frame) (position time.Duration, ok bool) {
	own := &b.tracks[frame.kind()]
	// The frame's own track comes first, because alignTracks may have moved it.
	for index := range KindCount {
		t := &b.tracks[(frame.kind()+index)%KindCount]
		position = frame.MediaTime().CaptureTime + t.timelineOffset
		isInOrder := !own.hasStarted || own.generation != frame.Generation || position >= own.capturePosition-maxBackwardStep
		if t.hasStarted && t.generation == frame.Generation && isInOrder && (position-t.newest).Abs() <= maxCaptureStep {
			return position, true
		}
	}
	return 0, false
}

// activeTracks returns the tracks that have not ended. It returns one track twice if there is no other.
func (b *buffer) activeTracks() (leading, trailing *track) {
	leading, trailing = &b.tracks[Audio], &b.tracks[Video]
	if !leading.hasStarted || trailing.hasStarted && trailing.end() > leading.end() {
		leading, trailing = trailing, leading
	}
	if !trailing.hasStarted || leading.end()-trailing.end() > maxTrackSkew {
		return leading, leading
	}
	return leading, trailing
}

// isActive reports whether t has started and not ended.
func (b *buffer) isActive(t *track) bool {
	leading, trailing := b.activeTracks()
	return t.hasStarted && (t == leading || t == trailing)
}

// end returns the position at which all tracks have run out.
func (b *buffer) end() time.Duration {
	leading, _ := b.activeTracks()
	return leading.end()
}

// completeEnd returns the position at which the first active track runs out.
func (b *buffer) completeEnd() time.Duration {
	_, trailing := b.activeTracks()
	return trailing.end()
}

// liveOffset returns the live offset of the track that arrives first, but at most maxAdvance more than that
// of the other track.
func (b *buffer) liveOffset(maxAdvance time.Duration) time.Duration {
	leading, trailing := b.activeTracks()
	first, second := leading.liveOffset(), trailing.liveOffset()
	return min(max(first, second), min(first, second)+maxAdvance)
}

// recurringPause returns a pause between arrivals that has occurred twice of late: in the audio, or in the
// video of a show without audio.
func (b *buffer) recurringPause() time.Duration {
	leading, trailing := b.activeTracks()
	if trailing == &b.tracks[Audio] {
		return findMedian(trailing.pauses)
	}
	return findMedian(leading.pauses)
}

// isAtSkipOfBothTracks reports whether the sender skipped to the next video frame, and left out the audio before it.
func (b *buffer) isAtSkipOfBothTracks() bool {
	skipEnd := b.tracks[Video].findSkipEnd()
	return skipEnd == b.tracks[Video].findFirstFrom(-never) &&
		b.tracks[Audio].findFirstFrom(skipEnd-2*maxAudioPreroll) >= skipEnd-maxAudioPreroll
}

// findFirstFrom returns the position of the first queued frame at or after position, or never.
func (b *buffer) findFirstFrom(position time.Duration) time.Duration {
	return min(b.tracks[Audio].findFirstFrom(position), b.tracks[Video].findFirstFrom(position))
}
