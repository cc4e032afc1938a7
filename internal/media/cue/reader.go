package cue

import "time"

// maxLiveDelay is the time from the origin to a player within which a frame counts as live.
const maxLiveDelay = time.Second

// Reader selects the cues that one player fires. web/src/cues.ts has the same rules. Its zero value has read nothing.
type Reader struct {
	knownIDs map[string]bool
}

// ReadCues returns the cues of accessUnit that the player has not read yet.
func (r *Reader) ReadCues(accessUnit []byte) (due []Message) {
	if r.knownIDs == nil {
		r.knownIDs = map[string]bool{}
	}
	messages := parseMessages(accessUnit)
	for _, message := range messages {
		if !r.knownIDs[message.ID] {
			r.knownIDs[message.ID] = true
			message.WriteTimeMillis = messages[0].WriteTimeMillis
			due = append(due, message)
		}
	}
	return due
}

// ComputeAge includes the time that the frame of m has spent in caches. arrivalTime is when the player had the frame,
// on its relay's clock, or zero if that is unknown. An expired cue must not fire.
func (m Message) ComputeAge(arrivalTime time.Time) (age time.Duration, isExpired bool) {
	age = time.Duration(m.AgeMillis) * time.Millisecond
	delay := arrivalTime.Sub(time.UnixMilli(m.WriteTimeMillis))
	if delay <= maxLiveDelay || m.WriteTimeMillis == 0 {
		return age, false
	}
	return age + delay, age+delay >= time.Duration(m.TTLSeconds)*time.Second
}
