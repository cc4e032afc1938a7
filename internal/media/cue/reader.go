package cue

import "time"

// Reader selects the cues that one player fires. web/src/cues.ts has the same rule. Its zero value has read nothing.
type Reader struct {
	firstFrameTime time.Time
	knownIDs       map[string]bool
}

// ReadCues returns the new cues of accessUnit, without those that were posted before the player's first frame and
// are no longer current.
func (r *Reader) ReadCues(now time.Time, accessUnit []byte) (due []Message) {
	if r.knownIDs == nil {
		r.firstFrameTime = now.Round(0) // The monotonic clock stops while a phone sleeps.
		r.knownIDs = map[string]bool{}
	}
	messages := parseMessages(accessUnit)
	for index, message := range messages {
		isCurrent := index == len(messages)-1
		if !r.knownIDs[message.ID] && (isCurrent || message.AgeMillis < now.Sub(r.firstFrameTime).Milliseconds()) {
			due = append(due, message)
		}
		r.knownIDs[message.ID] = true
	}
	return due
}
