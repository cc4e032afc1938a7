package signaling

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows"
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
	// Parent is set for a guest. Guests are those of the show, or of Parent. A change of them advances NextIndex.
	Parent string        `json:"parent,omitempty"`
	Guests []shows.Guest `json:"guests,omitempty"`
}

// WaitForCues returns the session's cues from firstIndex on, or none after MaxCueWait. sessionURL is URL, or its
// counterpart at another gateway of the region.
func (s *Session) WaitForCues(ctx context.Context, sessionURL string, firstIndex int) (list CueList, err error) {
	_, body, err := s.sendRequest(ctx, http.MethodGet, fmt.Sprintf("%s/cues?after=%d", sessionURL, firstIndex), http.Header{}, "")
	if err == nil {
		err = json.Unmarshal([]byte(body), &list)
	}
	return list, err
}
