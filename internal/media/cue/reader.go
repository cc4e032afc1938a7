package cue

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// maxLiveDelay is the time from the origin to a player within which a frame counts as live.
const maxLiveDelay = time.Second

// Reader selects the cues that one player fires. web/src/cues.ts has the same rules. Its zero value has read nothing.
type Reader struct {
	knownIDs map[string]bool
}

// ReadCues returns the cues of frame that the player has not read yet. A cue in the audio waits for the one before it.
func (r *Reader) ReadCues(frame *media.Frame) (due []Message) {
	if r.knownIDs == nil {
		r.knownIDs = map[string]bool{}
	}
	messages := parseMessages(frame)
	for _, message := range messages {
		if !r.knownIDs[message.ID] && (message.PreviousID == "" || r.knownIDs[message.PreviousID]) {
			r.knownIDs[message.ID] = true
			message.WriteTimeMillis = messages[0].WriteTimeMillis
			due = append(due, message)
		}
	}
	return due
}

// GetPostTime returns when the backend posted the cue, on the relays' clock.
func (m Message) GetPostTime() time.Time { return time.UnixMilli(m.WriteTimeMillis - m.AgeMillis) }

// HasExpiredMessage reports whether Message.IsExpired holds for any cue of frame.
func HasExpiredMessage(frame *media.Frame, arrivalTime time.Time) bool {
	messages := parseMessages(frame)
	return slices.ContainsFunc(messages, func(message Message) bool {
		message.WriteTimeMillis = messages[0].WriteTimeMillis
		return message.IsExpired(arrivalTime)
	})
}

// IsExpired reports whether the cue has expired while its frame was in a cache, so that it must not fire. arrivalTime
// is when the player had the frame, on its relay's clock.
func (m Message) IsExpired(arrivalTime time.Time) bool {
	return arrivalTime.Sub(time.UnixMilli(m.WriteTimeMillis)) > maxLiveDelay &&
		arrivalTime.Sub(m.GetPostTime()) >= time.Duration(m.TTLSeconds)*time.Second
}

// RecoverCues returns the cues that a Writer with clockLead had at the latest video in frames, which start at a keyframe.
func RecoverCues(frames []*media.Frame, clockLead time.Duration) (cues []Cue) {
	for _, frame := range slices.Backward(frames) {
		if !frame.Track.IsVideo() {
			continue
		}
		messages := parseMessages(frame)
		for _, message := range messages {
			postTime := messages[0].WriteTimeMillis - message.AgeMillis + clockLead.Milliseconds()
			expiry := postTime + message.TTLSeconds*time.Second.Milliseconds()
			cues = append(cues, Cue{ID: message.ID, Key: message.Key, Data: message.Data, PostTime: postTime, Expiry: expiry})
		}
		if len(messages) > 0 || frame.Keyframe { // Each such frame has all cues.
			break
		}
	}
	return cues
}
