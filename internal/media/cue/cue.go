// Package cue carries a backend's messages to all players inside a show's video, so that each fires at one frame.
//
// The origin writes the recent cues into an H.264 SEI message of the next frame, and of every keyframe. Each join,
// skip and change of rendition starts at a keyframe, so no viewer can pass a cue without reading it.
// journal/show-state-and-cues.md gives the reasons.
package cue

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"time"
	"unicode/utf8"
)

const (
	// MaxDataSize and MaxCount keep the cues within 5 packets of a keyframe, on which each join waits.
	MaxDataSize = 512
	MaxCount    = 8
	// supersededLifetime is how long a cue outlasts the post of the next, for viewers who were offline.
	supersededLifetime = 2 * time.Minute
)

var idPattern = regexp.MustCompile(`^[\w.:-]{1,64}$`)

// Cue is one message of the backend. Its times are Unix milliseconds.
type Cue struct {
	ID       string          `json:"id"`
	Data     json.RawMessage `json:"data"`
	PostTime int64           `json:"post_time_ms"`
	Expiry   int64           `json:"expiry_ms"`
}

// New validates id and data.
func New(now time.Time, id string, data json.RawMessage, lifetime time.Duration) (Cue, error) {
	if !idPattern.MatchString(id) {
		return Cue{}, fmt.Errorf("id is %.80q, expected 1 to 64 letters, digits, '_', '.', ':' or '-'", id)
	}
	encoded, err := json.Marshal(data)
	if err != nil || !utf8.Valid(encoded) {
		return Cue{}, fmt.Errorf("data is %.80q, expected a JSON value in UTF-8", data)
	}
	if len(encoded) > MaxDataSize {
		return Cue{}, fmt.Errorf("data has %d bytes as JSON, expected at most %d", len(encoded), MaxDataSize)
	}
	return Cue{ID: id, Data: encoded, PostTime: now.UnixMilli(), Expiry: now.Add(lifetime).UnixMilli()}, nil
}

// Append makes added the latest of cues, whatever clocks have dated the others.
func Append(cues []Cue, added Cue) []Cue {
	for _, other := range cues {
		added.PostTime = max(added.PostTime, other.PostTime+1)
	}
	return append(cues, added)
}

// Merge returns the latest MaxCount unexpired cues of both lists, oldest first. The earliest post of an ID counts.
func Merge(now time.Time, first, second []Cue) (merged []Cue) {
	all := slices.Concat(first, second)
	slices.SortFunc(all, func(a, b Cue) int {
		return cmp.Or(cmp.Compare(a.PostTime, b.PostTime), cmp.Compare(a.ID, b.ID), cmp.Compare(a.Expiry, b.Expiry))
	})
	for _, next := range all {
		if slices.ContainsFunc(merged, func(other Cue) bool { return other.ID == next.ID }) {
			continue
		}
		// No cue outlasts a later one, because it would then be the current cue again.
		for index := range merged {
			merged[index].Expiry = min(
				merged[index].Expiry, next.Expiry, next.PostTime+supersededLifetime.Milliseconds())
		}
		merged = append(merged, next)
	}
	merged = slices.DeleteFunc(merged, func(c Cue) bool { return c.Expiry <= now.UnixMilli() })
	return merged[max(0, len(merged)-MaxCount):]
}
