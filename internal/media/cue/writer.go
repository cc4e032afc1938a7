package cue

import (
	"cmp"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// renditionSkew exceeds the difference between the renditions' capture times of one picture. It is half of a frame
// interval at 60 frames a second.
const renditionSkew = 8 * time.Millisecond

// Writer adds cues to the frames of one host. Its zero value has no cues.
type Writer struct {
	cues []Cue
	// startTimes maps each cue's ID to the capture time after which frames carry it.
	startTimes       map[string]int64
	lastCaptureTimes [media.TrackCount]int64
	// isDeferred marks the tracks whose previous frame had no room for its cues.
	isDeferred [media.TrackCount]bool
}

// AddCues schedules the unknown cues for the first picture that no rendition has delivered.
func (w *Writer) AddCues(now time.Time, cues []Cue) { w.SetCues(Merge(now, w.cues, cues)) }

// SetCues replaces the show's cues, which are in the order of their posts. It schedules the unknown ones for the first
// picture that no rendition has delivered. The caller must not modify cues afterwards.
func (w *Writer) SetCues(cues []Cue) {
	w.cues = cues
	nextTime := slices.Max(w.lastCaptureTimes[:]) + renditionSkew.Microseconds()
	startTimes := map[string]int64{}
	for _, cue := range w.cues {
		startTimes[cue.ID] = cmp.Or(w.startTimes[cue.ID], nextTime)
	}
	w.startTimes = startTimes
}

// WriteCues replaces the Data of a frame that must carry cues. It disables the cues that a host has sent itself.
func (w *Writer) WriteCues(now time.Time, frame *media.Frame) {
	if !frame.Track.IsVideo() {
		return
	}
	frame.Data = disableMessages(frame.Data)
	previousTime := w.lastCaptureTimes[frame.Track]
	w.lastCaptureTimes[frame.Track] = frame.CaptureTime
	isDue := frame.Keyframe || w.isDeferred[frame.Track]
	w.isDeferred[frame.Track] = false
	var messages []Message
	for _, cue := range w.cues {
		if startTime := w.startTimes[cue.ID]; startTime < frame.CaptureTime && !cue.IsExpired(now) {
			messages = append(messages, Message{
				ID: cue.ID, Data: cue.Data, AgeMillis: max(0, now.UnixMilli()-cue.PostTime),
				TTLSeconds: (cue.Expiry - cue.PostTime) / time.Second.Milliseconds(),
			})
			isDue = isDue || previousTime <= startTime
		}
	}
	if !isDue || len(messages) == 0 {
		return
	}
	messages[0].WriteTimeMillis = now.UnixMilli()
	if data := insertMessages(frame.Data, messages); len(data) <= media.MaxFrameSize {
		frame.Data = data
	} else {
		w.isDeferred[frame.Track] = true
	}
}
