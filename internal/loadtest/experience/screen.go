package experience

import "time"

const (
	// freezeMargin is how much longer than the frame interval a picture may stay on the screen.
	freezeMargin = 150 * time.Millisecond
	// maxPictureAge is the longest time from its capture for which a picture is not stale.
	maxPictureAge = 3 * time.Second
	// stallHysteresis is the largest rise of wall time minus played time that is not yet a stall.
	stallHysteresis = 20 * time.Millisecond
)

// Frame is a video frame on the screen. A frame that is only decoded is not reported.
type Frame struct {
	CaptureTime time.Duration
	// Rendition is any number that identifies the simulcast layer.
	Rendition int
	// Size is the encoded size in bytes.
	Size int
	// AfterSkip means that the host captured other frames between the previous frame shown and this one.
	AfterSkip bool
}

type screenState struct {
	hasStarted bool
	frame      Frame
	showTime   time.Duration
	// lagRise is the rise of wall time minus played time since its latest minimum or counted stall.
	lagRise          time.Duration
	renditionChanges changeHistory
}

// ShowFrame records that frame replaced the picture at now.
func (s *Scorer) ShowFrame(now time.Duration, frame Frame) {
	if s.screen.hasStarted {
		now = max(now, s.screen.showTime)
		s.scorePicture(now)
		s.scoreTransition(now, frame)
	} else {
		s.addImpairment(NotStarted, s.config.TapTime, now)
		s.result.FirstSecond = floorToSecond(now)
		s.result.Seconds = []Second{{}}
	}
	s.screen.hasStarted = true
	s.screen.frame = frame
	s.screen.showTime = now
	second := &s.result.Seconds[len(s.result.Seconds)-1]
	second.VideoBytes += uint32(frame.Size)
	if now == floorToSecond(now) {
		second.PictureAgeMs = s.measurePictureAge(now)
		second.AppearanceDelayMs = second.PictureAgeMs
	}
	if s.config.HasAudio {
		s.sync.frames.PushBack(shownFrame{now, frame.CaptureTime})
		s.scoreSync()
	}
}

// scorePicture covers the time for which the current picture was on the screen.
func (s *Scorer) scorePicture(end time.Duration) {
	showTime, captureTime := s.screen.showTime, s.screen.frame.CaptureTime
	s.addImpairment(Frozen, showTime+s.config.FrameInterval+freezeMargin, end)
	s.addImpairment(Stale, max(showTime, captureTime+maxPictureAge), end)
	for start := s.result.getSecondStart(len(s.result.Seconds)); start <= end; start += time.Second {
		s.result.Seconds = append(s.result.Seconds, Second{
			PictureAgeMs: s.measurePictureAge(start), AppearanceDelayMs: s.measurePictureAge(showTime),
		})
	}
}

func (s *Scorer) measurePictureAge(now time.Duration) (milliseconds uint32) {
	return uint32(max(now-s.screen.frame.CaptureTime, 0).Milliseconds())
}

func (s *Scorer) scoreTransition(now time.Duration, next Frame) {
	elapsed := now - s.screen.showTime
	played := next.CaptureTime - s.screen.frame.CaptureTime
	if next.AfterSkip || played < 0 {
		played = s.config.FrameInterval
		s.addImpairedInstant(VideoSkipped, now)
	} else if !s.config.HasAudio {
		s.advanceClock(now, clockStep{elapsed, played})
	}
	s.addLag(now, elapsed-played)
	if next.Rendition != s.screen.frame.Rendition {
		isThird := s.screen.renditionChanges.addChange(now)
		if isThird {
			s.addImpairedInstant(RenditionChanges, now)
		}
	}
}

func (s *Scorer) addLag(now, change time.Duration) {
	rise := max(s.screen.lagRise+change, 0)
	if rise > stallHysteresis {
		s.result.Stalls = appendLoss(s.result.Stalls, Loss{Interval{now - rise, now}, rise})
		rise = 0
	}
	s.screen.lagRise = rise
}

func (s *Scorer) finishScreen(endTime time.Duration) {
	if !s.screen.hasStarted {
		s.addImpairment(NotStarted, s.config.TapTime, endTime)
		return
	}
	s.scorePicture(endTime)
	s.addLag(endTime, endTime-s.screen.showTime-s.config.FrameInterval)
}
