package cue

// Reader selects the cues that one player fires. web/src/cues.ts has the same rule. Its zero value has read nothing.
type Reader struct {
	knownIDs map[string]bool
}

// ReadCues returns the cues of accessUnit that the player has not fired yet.
func (r *Reader) ReadCues(accessUnit []byte) (due []Message) {
	if r.knownIDs == nil {
		r.knownIDs = map[string]bool{}
	}
	for _, message := range parseMessages(accessUnit) {
		if !r.knownIDs[message.ID] {
			r.knownIDs[message.ID] = true
			due = append(due, message)
		}
	}
	return due
}
