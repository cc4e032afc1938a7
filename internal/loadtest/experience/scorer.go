// Package experience scores what one viewer sees and hears. It observes a screen and an audio device,
// and takes no verdict from the player. It does no I/O and reads no clock. Every time, capture times
// included, is an offset from one origin of the caller's choice. docs/metrics.md defines the rules.
package experience

import (
	"cmp"
	"slices"
	"time"
)

// Cause is a rule under which an instant is impaired.
type Cause uint8

// The causes of impairment.
const (
	NotStarted Cause = iota
	Frozen
	WrongSpeed
	VideoSkipped
	AudioDamaged
	OutOfSync
	Stale
	SpeedSwings
	RenditionChanges
	CauseCount
)

var causeNames = [CauseCount]string{
	"not_started", "frozen", "wrong_speed", "video_skipped", "audio_damaged", "out_of_sync", "stale",
	"speed_swings", "rendition_changes",
}

func (c Cause) String() string { return causeNames[c] }

// instantDuration is the length with which an event without duration, such as a skip, is recorded.
const instantDuration = time.Millisecond

// Config describes one tap.
type Config struct {
	TapTime time.Duration
	// FrameInterval is the time between two of the host's video frames.
	FrameInterval time.Duration
	HasAudio      bool
}

// Scorer turns one tap's output into a Result. Frames must come in order of time, and so must audio
// spans. Either series may be reported up to maxReportSkew ahead of the other.
type Scorer struct {
	config Config
	result Result
	// openImpairments holds each cause's latest interval, which the next one may extend.
	openImpairments [CauseCount]Interval
	screen          screenState
	sound           soundState
	clock           clockState
	sync            syncState
}

// NewScorer returns a Scorer whose picture and sound have not started.
func NewScorer(config Config) *Scorer {
	return &Scorer{config: config, result: Result{Interval: Interval{Start: config.TapTime}}}
}

// Finish ends the observation at endTime. The Scorer must not be used afterwards.
func (s *Scorer) Finish(endTime time.Duration) Result {
	s.finishScreen(endTime)
	s.finishSound(endTime)
	for cause := range CauseCount {
		s.closeImpairment(cause)
	}
	s.result.End = endTime
	sortImpairments(s.result.Impairments)
	return s.result
}

func (s *Scorer) addImpairment(cause Cause, start, end time.Duration) {
	if start >= end {
		return
	}
	open := &s.openImpairments[cause]
	if open.Duration() > 0 && start <= open.End {
		open.End = max(open.End, end)
		return
	}
	s.closeImpairment(cause)
	*open = Interval{start, end}
}

func (s *Scorer) addImpairedInstant(cause Cause, now time.Duration) {
	s.addImpairment(cause, now, now+instantDuration)
}

func (s *Scorer) closeImpairment(cause Cause) {
	if open := s.openImpairments[cause]; open.Duration() > 0 {
		s.result.Impairments = append(s.result.Impairments, Impairment{open, cause})
	}
}

func sortImpairments(impairments []Impairment) {
	slices.SortStableFunc(impairments, func(a, b Impairment) int { return cmp.Compare(a.Start, b.Start) })
}

// changeWindow is the period in which a third speed swing or rendition change is an impairment.
const changeWindow = 10 * time.Second

// changeHistory holds the times of the latest two changes, the older one first.
type changeHistory struct {
	times [2]time.Duration
	count int
}

// addChange reports whether the change at now is at least the third within changeWindow.
func (h *changeHistory) addChange(now time.Duration) bool {
	isThird := h.count >= len(h.times) && now-h.times[0] <= changeWindow
	h.times = [2]time.Duration{h.times[1], now}
	h.count++
	return isThird
}
