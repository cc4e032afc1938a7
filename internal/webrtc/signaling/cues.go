package signaling

import (
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
)

// MaxCueWait is how long a relay holds a CueRequest. It is below the read timeout of a gateway's connections.
const MaxCueWait = 10 * time.Second

// CueRequest waits for the cues of a publisher's session, from the one with FirstIndex on. Its response is a CueList.
type CueRequest struct {
	SessionReference
	FirstIndex int
}

// CueList is also the response that the publisher gets.
type CueList struct {
	// NextIndex is the FirstIndex of the next request.
	NextIndex int `json:"next"`
	// TimeMillis is the relay's Unix time.
	TimeMillis int64         `json:"time_ms"`
	Cues       []cue.Message `json:"cues"`
}
