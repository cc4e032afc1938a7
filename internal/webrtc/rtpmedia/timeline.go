package rtpmedia

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// maxTimelineLead is how far a frame's presentation time may be ahead of its arrival. More than this
	// exceeds jitter: the frames that set the offset were old, as when a relay starts pulling a show.
	maxTimelineLead = 150 * time.Millisecond
	// A lead above slewLead is removed gradually, at up to one part in slewDivisor of real time. That is twice
	// the 5% by which ffmpeg runs fast after a pause.
	slewLead    = maxTimelineLead / 2
	slewDivisor = 10
	// The offset returns to trueOffset by one part in returnDivisor of real time, as fast as an origin corrects capture times.
	returnDivisor = 50
	// maxAudioSlew exceeds the origin's correction between two audio packets, and is less than the shortest packet.
	maxAudioSlew = 2400 * time.Microsecond
	// Of each gradual correction, audioDropPercent is made up by dropping audio packets. That leaves the player
	// 3% of ffmpeg's 5%. Chromium speeds a steady tone up by only about 4%, so its buffer would otherwise grow.
	audioDropPercent = 40
	// minHostPause is the silence after which late frames mean that the host's clock stood still. A shorter
	// one is usually a repair or a change of parent, after which the frames catch up in a burst.
	minHostPause = time.Second
	// maxInterleaveDelay is the longest burst of audio that Chromium's buffer of 200 packets holds.
	maxInterleaveDelay = 3 * time.Second
)

// timeline maps capture times to presentation times, which are on the Sender's own clock. RTP
// timestamps and sender reports both derive from that clock, so a viewer
// keeps its A/V sync across generations and renditions.
type timeline struct {
	generation media.Generation
	// offset is the presentation time minus the capture time.
	offset    time.Duration
	hasOffset bool
	// trueOffset is the offset at which a presentation time is the instant of capture. It applies unless the host's
	// timestamps have left real time.
	trueOffset time.Duration
	// transitTime is how long the newest frame took from its presentation time to this relay.
	transitTime time.Duration
	// audioSkew is added to audio timestamps, so that they stay contiguous through gradual corrections and the
	// player speeds the sound up. excessAudio is the part of it that is still to be dropped.
	audioSkew, excessAudio time.Duration
	// slewTime advances by slewDivisor times each correction, and never passes the arrival time.
	slewTime        time.Duration
	lastArrivalTime time.Duration
	// interleaveDelay is the last video frame interval. A muxer holds audio back until the next video frame.
	interleaveDelay time.Duration
	// isFixed is for a host, whose presentation time is its capture time.
	isFixed bool
}

func (t *timeline) getPresentationTime(frame *media.Frame) time.Duration {
	return getCaptureTime(frame) + t.offset
}

// convertToAudioTime converts a presentation time to the clock of the audio timestamps.
func (t *timeline) convertToAudioTime(presentationTime time.Duration) time.Duration {
	return presentationTime + t.audioSkew
}

// absorbAudioSlew keeps the step between two audio timestamps that the host gave them, although the origin corrects
// capture times. A player conceals even a gap of one sample. previous may be nil.
func (t *timeline) absorbAudioSlew(previous, frame *media.Frame) {
	if previous == nil {
		return
	}
	step := time.Duration(frame.Track.ConvertToMicroseconds(int64(frame.Timestamp-previous.Timestamp))) * time.Microsecond
	if slew := getCaptureInterval(previous, frame) - step; slew.Abs() <= maxAudioSlew {
		t.audioSkew -= slew
	}
}

// dropAudio closes the gap that a dropped audio frame leaves in the timestamps.
func (t *timeline) dropAudio(duration time.Duration) {
	t.audioSkew -= duration
	t.excessAudio -= duration
}

// observeFrame takes a track's newest frame, and the time when it arrived.
func (t *timeline) observeFrame(frame *media.Frame, arrivalTime time.Duration) {
	if t.isFixed || frame.Generation < t.generation {
		return
	}
	lead := t.getPresentationTime(frame) - arrivalTime
	hasHostPaused := min(-lead, arrivalTime-t.lastArrivalTime) > minHostPause+t.interleaveDelay
	elapsed := max(arrivalTime-t.lastArrivalTime, 0)
	t.lastArrivalTime += elapsed
	switch {
	case !t.hasOffset || frame.Generation > t.generation || lead > maxTimelineLead || hasHostPaused:
		t.generation, t.offset, t.hasOffset = frame.Generation, arrivalTime-getCaptureTime(frame), true
		if age := t.offset - t.trueOffset; age >= -slewLead && age <= minHostPause {
			t.offset = t.trueOffset
		}
	case lead > slewLead:
		t.slewTime = max(t.slewTime, arrivalTime-slewDivisor*(maxTimelineLead-slewLead))
		correction := max(min(lead-slewLead, (arrivalTime-t.slewTime)/slewDivisor), 0)
		t.slewTime += slewDivisor * correction
		t.offset -= correction
		t.audioSkew += correction
		t.excessAudio += correction * audioDropPercent / 100
	case (t.trueOffset - t.offset).Abs() <= minHostPause:
		correction := min(max(t.trueOffset-t.offset, -elapsed/returnDivisor), max(-lead, 0), elapsed/returnDivisor)
		if -lead < maxTimelineLead || correction > 0 {
			t.offset += correction
			t.audioSkew -= correction
		}
	}
	t.transitTime = min(max(arrivalTime-t.getPresentationTime(frame), 0), minHostPause)
}

func getCaptureTime(frame *media.Frame) time.Duration {
	return time.Duration(frame.CaptureTime) * time.Microsecond
}

func getCaptureInterval(first, last *media.Frame) time.Duration {
	return getCaptureTime(last) - getCaptureTime(first)
}
