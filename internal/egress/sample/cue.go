package sample

import (
	"encoding/json"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
)

// Cue is a backend's message at the first frame that carries it.
type Cue struct {
	ID   string          `cbor:"id"`
	Key  string          `cbor:"key,omitempty"`
	Data json.RawMessage `cbor:"data"`
	Time int64           `cbor:"time"`
}

// ReadCues returns the cues of frame that reader has not read yet.
func ReadCues(reader *cue.Reader, frame *media.Frame) (cues []Cue) {
	for _, message := range reader.ReadCues(frame) {
		cues = append(cues, Cue{ID: message.ID, Key: message.Key, Data: message.Data, Time: frame.CaptureTime})
	}
	return cues
}
