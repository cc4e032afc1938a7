package recording

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/egress/sample"
)

// cueTail is how long a range continues after the frame of its last cue. That frame is later in a rendition with a
// lower frame rate.
const cueTail = 250 * sample.Millisecond

// CueMargin is how far beyond a cue the recording must reach to complete a range that ends at it.
const CueMargin = cueTail + uploadSkew

var (
	// ErrUnknownCue is the error for a bound that is neither a cue of the recording nor a time.
	ErrUnknownCue = errors.New("expected the ID of a cue in the recording, or a time such as 2027-01-08T12:30:00Z")
	// ErrEmptyRange is the error for bounds between which the recording has nothing.
	ErrEmptyRange = errors.New("the recording has nothing between start and end")
)

// Range is an interval of offsets.
type Range struct {
	Start, End int64
	// IsComplete is true if the recording reaches beyond the end, so that further uploads add nothing.
	IsComplete bool
	// EndTime is the end bound if that is a time.
	EndTime time.Time
}

// ResolveRange converts bounds, each of which is empty, a cue's ID or a time in RFC 3339.
func (t *Timeline) ResolveRange(start, end string) (result Range, err error) {
	result.End = t.Duration
	if start != "" {
		if result.Start, _, err = t.resolveBound("start", start); err != nil {
			return result, err
		}
	}
	if end != "" {
		var offset int64
		if offset, result.EndTime, err = t.resolveBound("end", end); err != nil {
			return result, err
		}
		if t.findCue(end) >= 0 && offset >= result.Start {
			offset += cueTail
		}
		result.End, result.IsComplete = min(offset, t.Duration), offset+uploadSkew <= t.Duration
	}
	if result.Start >= result.End {
		return result, fmt.Errorf("%w: start is %.3f s and end is %.3f s into its %.3f s",
			ErrEmptyRange, ConvertToSeconds(result.Start), ConvertToSeconds(result.End), ConvertToSeconds(t.Duration))
	}
	return result, nil
}

func (t *Timeline) findCue(id string) int {
	return slices.IndexFunc(t.Cues, func(cue Cue) bool { return cue.ID == id })
}

func (t *Timeline) resolveBound(name, bound string) (offset int64, parsed time.Time, _ error) {
	if index := t.findCue(bound); index >= 0 {
		return t.Cues[index].Offset, parsed, nil
	}
	// A query turns the unescaped plus sign of a time zone into a space.
	parsed, err := time.Parse(time.RFC3339, strings.ReplaceAll(bound, " ", "+"))
	if err != nil {
		return 0, parsed, fmt.Errorf("%s is %.80q: %w", name, bound, ErrUnknownCue)
	}
	index := sort.Search(len(t.periods), func(index int) bool { return t.periods[index].endTime > parsed.UnixMicro() })
	if index == len(t.periods) {
		return t.Duration, parsed, nil
	}
	return t.periods[index].offset + max(parsed.UnixMicro()-t.periods[index].startTime, 0), parsed, nil
}

// ConvertToSeconds converts an offset or a duration.
func ConvertToSeconds(microseconds int64) float64 {
	return float64(microseconds) / float64(sample.Second)
}
