package cue

import (
	"cmp"
	"slices"
	"strconv"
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
	// isDeferred marks the tracks whose next frame carries the cues: the previous one had no room, or a cue was removed.
	isDeferred [media.TrackCount]bool
	audio      audioRounds
	// presentationDelay is the show's setting, and writtenDelays what each track has last carried.
	presentationDelay time.Duration
	writtenDelays     [media.TrackCount]time.Duration
	clockLead         time.Duration
}

// AddCues schedules the unknown cues for the first picture that no rendition has delivered.
func (w *Writer) AddCues(now time.Time, cues []Cue) { w.SetCues(Merge(now, w.cues, cues)) }

// SetCues replaces the show's cues, which are in the order of their posts. It schedules the unknown ones for the first
// picture that no rendition has delivered. The caller must not modify cues afterwards.
func (w *Writer) SetCues(cues []Cue) {
	firstNewIndex := slices.IndexFunc(cues, func(cue Cue) bool { return w.startTimes[cue.ID] == 0 })
	switch {
	case w.audio.nextIndex < len(w.cues):
		w.audio.nextIndex = 0 // The indexes of an unfinished round may have changed.
	case firstNewIndex >= 0:
		w.audio.nextIndex = firstNewIndex
	default:
		w.audio.nextIndex = len(cues)
	}
	w.cues = cues
	nextTime := slices.Max(w.lastCaptureTimes[:]) + renditionSkew.Microseconds()
	startTimes := map[string]int64{}
	for _, cue := range w.cues {
		startTimes[cue.ID] = cmp.Or(w.startTimes[cue.ID], nextTime)
	}
	for id := range w.startTimes {
		if _, isKept := startTimes[id]; !isKept { // RecoverCues takes the latest frame that has cues.
			w.isDeferred = [media.TrackCount]bool(slices.Repeat([]bool{true}, len(w.isDeferred)))
			break
		}
	}
	w.startTimes = startTimes
}

// SetPresentationDelay makes each keyframe state delay unless it is 0, and the first frame after a change.
func (w *Writer) SetPresentationDelay(delay time.Duration) { w.presentationDelay = delay }

// SetClockLead states how far the clock that has dated the cues is ahead of the one that WriteCues gets.
func (w *Writer) SetClockLead(lead time.Duration) { w.clockLead = lead }

// WriteCues replaces the Data of a frame that must carry cues or the presentation delay. It disables the messages that
// a host has sent itself.
func (w *Writer) WriteCues(now time.Time, frame *media.Frame) {
	frame.Data = disableMessages(frame)
	switch {
	case frame.Track == media.AudioTrack:
		w.audio.writeCue(now, now.Add(w.clockLead), frame, w.cues, w.presentationDelay)
	case frame.Track.IsVideo():
		w.audio.startTime = time.Time{}
		w.writeVideoCues(now, frame)
		w.writeDelay(frame)
	}
}

func (w *Writer) writeDelay(frame *media.Frame) {
	delay := w.presentationDelay
	if delay == w.writtenDelays[frame.Track] && (delay == 0 || !frame.Keyframe) {
		return
	}
	data := insertSEI(frame.Data, strconv.AppendInt(slices.Clip(delayMarker), delay.Milliseconds(), 10))
	if len(data) <= media.MaxFrameSize {
		frame.Data, w.writtenDelays[frame.Track] = data, delay
	}
}

func (c Cue) buildMessage(now time.Time) Message {
	return Message{
		ID: c.ID, Key: c.Key, Data: c.Data, AgeMillis: max(0, now.UnixMilli()-c.PostTime),
		TTLSeconds: (c.Expiry - c.PostTime) / time.Second.Milliseconds(),
	}
}

func (w *Writer) writeVideoCues(now time.Time, frame *media.Frame) {
	previousTime := w.lastCaptureTimes[frame.Track]
	w.lastCaptureTimes[frame.Track] = frame.CaptureTime
	isDue := frame.Keyframe || w.isDeferred[frame.Track]
	w.isDeferred[frame.Track] = false
	var messages []Message
	cueTime := now.Add(w.clockLead)
	for _, cue := range w.cues {
		if startTime := w.startTimes[cue.ID]; startTime < frame.CaptureTime && !cue.IsExpired(cueTime) {
			messages = append(messages, cue.buildMessage(cueTime))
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
