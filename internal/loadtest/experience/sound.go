package experience

import (
	"time"

	"github.com/liverelay/liverelay/internal/support/deque"
)

const (
	// SampleRate is the number of samples that the audio device consumes in one second.
	SampleRate = 48000
	// spliceTolerance absorbs the rounding of capture times. It is below the shortest Opus frame, 2.5 ms.
	spliceTolerance = time.Millisecond

	// The limits of acceptable lip sync.
	maxSoundLead = 90 * time.Millisecond
	maxSoundLag  = 185 * time.Millisecond
	// maxReportSkew is how long a frame or an audio span is kept for the other series to reach its time.
	// It exceeds any playout buffer, and so the time by which a player can report ahead.
	maxReportSkew = 2 * time.Second
)

// AudioSpan is a series of samples that the device played from the host's audio. Concealment and silence
// are not reported: they are the device time between two spans. Dropped audio is the capture time between
// two spans.
type AudioSpan struct {
	// SampleCount is the number of samples per channel that the device consumed.
	SampleCount int
	// CaptureTime is that of the first sample.
	CaptureTime time.Duration
	// MediaDuration is the captured time that the samples cover. It differs from their duration by stretching.
	MediaDuration time.Duration
}

// ConvertSamples returns the time in which the device consumes sampleCount samples.
func ConvertSamples(sampleCount int) time.Duration {
	return time.Duration(sampleCount) * time.Second / SampleRate
}

// playedSpan maps an interval of device time to one of capture time.
type playedSpan struct{ device, capture Interval }

type soundState struct {
	hasStarted bool
	latest     playedSpan
}

type shownFrame struct{ showTime, captureTime time.Duration }

// syncState holds the frames and spans that the other series has not reached yet.
type syncState struct {
	frames deque.Deque[shownFrame]
	spans  deque.Deque[playedSpan]
}

// PlayAudio records a span whose first sample is heard at start. The spans are the playout clock.
func (s *Scorer) PlayAudio(start time.Duration, span AudioSpan) {
	duration := ConvertSamples(span.SampleCount)
	s.addSpan(playedSpan{
		device:  Interval{start, start + duration},
		capture: Interval{span.CaptureTime, span.CaptureTime + span.MediaDuration},
	})
	s.advanceClock(start+duration, clockStep{duration, span.MediaDuration})
}

func (s *Scorer) addSpan(span playedSpan) {
	if s.sound.hasStarted {
		s.scoreAudioGap(span.device.Start, (span.capture.Start - s.sound.latest.capture.End).Abs())
	} else {
		s.addImpairment(NotStarted, s.config.TapTime, span.device.Start)
	}
	s.sound = soundState{hasStarted: true, latest: span}
	s.sync.spans.PushBack(span)
	s.scoreSync()
}

// scoreAudioGap covers the time from the latest span to end, in which the capture time jumped by captureGap.
// Audio that concealment replaced counts once.
func (s *Scorer) scoreAudioGap(end, captureGap time.Duration) {
	concealed := Interval{min(s.sound.latest.device.End, end), end}
	s.addAudioDamage(Loss{concealed, concealed.Duration()})
	s.addAudioDamage(Loss{Interval{end, end + instantDuration}, captureGap - concealed.Duration()})
}

func (s *Scorer) addAudioDamage(damage Loss) {
	if damage.Amount > spliceTolerance {
		s.addImpairment(AudioDamaged, damage.Start, damage.End)
		s.result.AudioDamage = appendLoss(s.result.AudioDamage, damage)
	}
}

// scoreSync compares each frame with the sample that is heard when the frame appears. A frame that appears
// without sound has no offset, and another rule covers that time.
func (s *Scorer) scoreSync() {
	frames, spans := &s.sync.frames, &s.sync.spans
	for frames.Len() > 0 && spans.Len() > 0 {
		frame, span := *frames.At(0), *spans.At(0)
		if span.device.End <= frame.showTime {
			spans.PopFront()
			continue
		}
		frames.PopFront()
		if frame.showTime < span.device.Start {
			continue
		}
		progress := prorate(span.capture.Duration(), frame.showTime-span.device.Start, span.device.Duration())
		if lead := span.capture.Start + progress - frame.captureTime; lead > maxSoundLead || lead < -maxSoundLag {
			// Half an interval more joins the impairments of consecutive frames despite jitter.
			s.addImpairment(OutOfSync, frame.showTime, frame.showTime+s.config.FrameInterval*3/2)
		}
	}
	for frames.Len() > 0 && frames.At(0).showTime < s.screen.showTime-maxReportSkew {
		frames.PopFront()
	}
	for spans.Len() > 0 && spans.At(0).device.End < s.sound.latest.device.End-maxReportSkew {
		spans.PopFront()
	}
}

func (s *Scorer) finishSound(endTime time.Duration) {
	if s.sound.hasStarted {
		s.scoreAudioGap(endTime, 0)
	} else if s.config.HasAudio {
		s.addImpairment(NotStarted, s.config.TapTime, endTime)
	}
}
