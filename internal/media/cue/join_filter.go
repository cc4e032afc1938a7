package cue

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// JoinFilter keeps a player from firing a cue that was deleted or replaced before its join. It starts at a cached
// keyframe, and only the later frames say which of that frame's keyed cues remain. web/src/join-filter.ts has the same
// rules. Its zero value has seen no frame.
type JoinFilter struct {
	// keyedIDs are those of the video's latest list of cues.
	keyedIDs []string
	// videoTime is the latest write time that the video has stated, and audioTime that of the latest cue in the audio.
	videoTime, audioTime time.Time
}

// AddFrame takes each frame at its arrival.
func (f *JoinFilter) AddFrame(frame *media.Frame) {
	messages := parseMessages(frame)
	switch {
	case !frame.Track.IsVideo():
		if len(messages) > 0 {
			f.audioTime = time.UnixMilli(messages[0].WriteTimeMillis)
		}
	case messages != nil || frame.Keyframe:
		f.keyedIDs = nil
		for _, message := range messages {
			if f.videoTime = time.UnixMilli(messages[0].WriteTimeMillis); message.Key != "" {
				f.keyedIDs = append(f.keyedIDs, message.ID)
			}
		}
	default:
		if writeTime, isFound := parseWriteTime(frame); isFound {
			f.videoTime = writeTime
		}
	}
}

// ReadCues is Reader.ReadCues for a player whose first frame has arrived at joinTime, on the relays' clock. If isDecided is
// false, the caller must repeat the call after later frames have arrived.
func (f *JoinFilter) ReadCues(reader *Reader, frame *media.Frame, joinTime time.Time) (due []Message, isDecided bool) {
	messages := parseMessages(frame)
	isRemovable := func(message Message) bool { return message.Key != "" && !reader.knownIDs[message.ID] }
	switch {
	case !slices.ContainsFunc(messages, isRemovable) || !time.UnixMilli(messages[0].WriteTimeMillis).Before(joinTime):
		return reader.readMessages(messages), true
	case len(f.keyedIDs) == 0 && frame.Track.IsVideo() || !f.videoTime.Before(joinTime):
		writeTime := messages[0].WriteTimeMillis
		messages = slices.DeleteFunc(messages, func(message Message) bool {
			return isRemovable(message) && !slices.Contains(f.keyedIDs, message.ID)
		})
		if len(messages) > 0 {
			messages[0].WriteTimeMillis = writeTime
		}
		return reader.readMessages(messages), true
	default: // While the show has no video, the audio repeats all its cues in order.
		return nil, !frame.Track.IsVideo() || !f.audioTime.Before(joinTime)
	}
}
