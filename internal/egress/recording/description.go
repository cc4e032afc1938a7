package recording

import (
	"encoding/json"
	"time"

	"github.com/liverelay/liverelay/internal/egress/sample"
)

// The states of a recording.
const (
	StateRecording = "recording"
	StateReady     = "ready"
)

// Summary is a recording in the API's list.
type Summary struct {
	ID        string    `json:"id"`
	State     string    `json:"state"`
	StartTime time.Time `json:"start_time"`
	EndTime   time.Time `json:"end_time"`
	Parent    string    `json:"parent,omitempty"`
}

// Description is a recording in the API.
type Description struct {
	Summary
	DurationSeconds float64                `json:"duration_seconds"`
	Renditions      []RenditionDescription `json:"renditions"`
	Cues            []CueDescription       `json:"cues"`
	Gaps            []GapDescription       `json:"gaps"`
	Guests          []GuestDescription     `json:"guests,omitempty"`
}

// RenditionDescription describes a video track.
type RenditionDescription struct {
	Track  int `json:"track"`
	Width  int `json:"width"`
	Height int `json:"height"`
	Kbps   int `json:"kbps"`
}

// CueDescription is a Cue in the API.
type CueDescription struct {
	ID            string          `json:"id"`
	Key           string          `json:"key,omitempty"`
	Data          json.RawMessage `json:"data"`
	Time          time.Time       `json:"time"`
	OffsetSeconds float64         `json:"offset_seconds"`
}

// GapDescription is a Gap in the API.
type GapDescription struct {
	StartTime  time.Time `json:"start_time"`
	EndTime    time.Time `json:"end_time"`
	Reason     string    `json:"reason"`
	Track      *int      `json:"track,omitempty"`
	FrameCount int       `json:"frame_count,omitempty"`
}

// Summarize needs no timeline.
func (r *Recording) Summarize(isOpen bool) Summary {
	summary := Summary{r.GetID(), StateReady, sample.ConvertToTime(r.StartTime), sample.ConvertToTime(r.EndTime), r.Parent}
	if isOpen {
		summary.State = StateRecording
	}
	return summary
}

// Describe adds the timeline's content to summary.
func (t *Timeline) Describe(summary Summary) Description {
	result := Description{summary, ConvertToSeconds(t.Duration), []RenditionDescription{}, []CueDescription{}, []GapDescription{}, nil}
	for _, variant := range t.Variants {
		if video, err := variant.Format.Parse(); err == nil {
			result.Renditions = append(result.Renditions, RenditionDescription{int(variant.Track), video.Width, video.Height, variant.Bitrate / 1000})
		}
	}
	for _, cue := range t.Cues {
		result.Cues = append(result.Cues, CueDescription{cue.ID, cue.Key, cue.Data, sample.ConvertToTime(cue.Time), ConvertToSeconds(cue.Offset)})
	}
	for _, gap := range t.Gaps {
		described := GapDescription{sample.ConvertToTime(gap.StartTime), sample.ConvertToTime(gap.EndTime), gap.Reason, nil, gap.FrameCount}
		if gap.Reason == ReasonNotRecorded {
			described.Track = new(int(gap.Track))
		}
		result.Gaps = append(result.Gaps, described)
	}
	return result
}
