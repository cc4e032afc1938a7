// Package cue carries a backend's messages to all players inside a show's video, so that each fires at one frame.
//
// The origin writes the unexpired cues into an H.264 SEI message of the next frame, and of every keyframe. Each join,
// skip and change of rendition starts at a keyframe, so no viewer can pass a cue without reading it. While a show has
// no video, its audio packets carry the cues.
// journal/show-state-and-cues.md gives the reasons.
package cue

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	MaxDataSize = 512
	MaxLifetime = 12 * time.Hour
	// MaxTotalSize keeps a show's unexpired cues within about 5 packets of a keyframe, on which each join waits.
	MaxTotalSize = 6000
	// messageOverhead is the size of a Message in a JSON array, without its ID and data.
	messageOverhead = len(`{"id":"","data":,"age_ms":43200000},`)
)

var idPattern = regexp.MustCompile(`^[\w.:-]{1,64}$`)

// htmlUnescaper undoes the escapes that encoding/json adds at each hop. Its first pair skips an escaped backslash.
var htmlUnescaper = strings.NewReplacer(
	`\\`, `\\`, `\u0026`, "&", `\u003c`, "<", `\u003e`, ">", `\u2028`, "\u2028", `\u2029`, "\u2029")

// unescapeHTML returns the form of a JSON text that frames carry, and that the size limits apply to.
func unescapeHTML(text []byte) []byte { return []byte(htmlUnescaper.Replace(string(text))) }

// Cue is one message of the backend. Its times are Unix milliseconds.
type Cue struct {
	ID string `json:"id"`
	// Key is empty, or names the cue of the show that this one replaces.
	Key      string          `json:"key,omitempty"`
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
	if size := len(unescapeHTML(encoded)); size > MaxDataSize {
		return Cue{}, fmt.Errorf("data has %d bytes as JSON, expected at most %d", size, MaxDataSize)
	}
	return Cue{ID: id, Data: encoded, PostTime: now.UnixMilli(), Expiry: now.Add(lifetime).UnixMilli()}, nil
}

// IsExpired reports whether frames no longer carry the cue.
func (c Cue) IsExpired(now time.Time) bool { return c.Expiry <= now.UnixMilli() }

// HasSameContent compares the lifetimes and the data, in which the order of an object's keys does not count.
func (c Cue) HasSameContent(other Cue) bool {
	return c.Expiry-c.PostTime == other.Expiry-other.PostTime && reflect.DeepEqual(c.decodeData(), other.decodeData())
}

func (c Cue) decodeData() (value any) {
	decoder := json.NewDecoder(bytes.NewReader(c.Data))
	decoder.UseNumber()
	_ = decoder.Decode(&value) // New has validated Data.
	return value
}

// Compare orders cues by their posts.
func Compare(a, b Cue) int {
	return cmp.Or(cmp.Compare(a.PostTime, b.PostTime), cmp.Compare(a.ID, b.ID), cmp.Compare(b.Expiry, a.Expiry),
		bytes.Compare(a.Data, b.Data))
}

// Append makes added the latest of cues, whatever clocks have dated the others. If cues has its ID, that cue moves to
// the end instead, with its times.
func Append(cues []Cue, added Cue) []Cue {
	for index, other := range cues {
		if other.ID == added.ID {
			return append(slices.Delete(cues, index, index+1), other)
		}
		delay := max(0, other.PostTime+1-added.PostTime)
		added.PostTime += delay
		added.Expiry += delay
	}
	return append(cues, added)
}

// Merge returns the unexpired cues of both lists, oldest first. The earliest post of an ID counts.
func Merge(now time.Time, first, second []Cue) []Cue {
	all := slices.Concat(first, second)
	slices.SortFunc(all, Compare)
	knownIDs := map[string]bool{}
	return slices.DeleteFunc(all, func(c Cue) bool {
		if c.IsExpired(now) || knownIDs[c.ID] {
			return true
		}
		knownIDs[c.ID] = true
		return false
	})
}

// CheckTotalSize returns an error if cues exceed MaxTotalSize in a frame.
func CheckTotalSize(cues []Cue) error {
	size := 0
	for _, c := range cues {
		size += messageOverhead + len(c.ID) + len(unescapeHTML(c.Data))
	}
	if size > MaxTotalSize {
		return fmt.Errorf("the show's unexpired cues would have %d bytes, expected at most %d; "+
			"wait until one expires, and give cues a shorter ttl_seconds", size, MaxTotalSize)
	}
	return nil
}
