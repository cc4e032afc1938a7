package egress

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/shows/state"
)

// maxEventGapCount keeps an event within the registry's 4,096 bytes.
const maxEventGapCount = 20

// BuildReadyEvent returns the webhook recording.ready. Its ID follows from its content, so all servers post the same
// event, and a recording that a late upload has changed gets another.
func BuildReadyEvent(show string, description recording.Description) (state.Event, error) {
	data, err := json.Marshal(struct {
		RecordingID     string                     `json:"recording_id"`
		StartTime       time.Time                  `json:"start_time"`
		EndTime         time.Time                  `json:"end_time"`
		DurationSeconds float64                    `json:"duration_seconds"`
		CueCount        int                        `json:"cue_count"`
		GapCount        int                        `json:"gap_count"`
		Gaps            []recording.GapDescription `json:"gaps"`
		Parent          string                     `json:"parent,omitempty"`
	}{
		description.ID, description.StartTime, description.EndTime, description.DurationSeconds,
		len(description.Cues), len(description.Gaps), description.Gaps[:min(len(description.Gaps), maxEventGapCount)], description.Parent,
	})
	id := fmt.Sprintf("recording_%s_%016x", description.ID, xxhash.Sum64String(show+string(data)))
	return state.Event{ID: id, Type: "recording.ready", Show: show, Data: data}, err
}
