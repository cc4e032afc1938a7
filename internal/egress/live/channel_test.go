package live

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/egress/packager"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

var startTime = time.Date(2027, 1, 8, 12, 0, 0, 300e6, time.UTC)

// playChannel passes frames at their arrival times. It returns each item of the variant of track, and the longest time
// from the end of an item until it was listed.
func playChannel(c *channel, frames []*media.Frame, track media.Track, duration time.Duration) (items []packager.Item, maxDelay time.Duration) {
	slices.SortStableFunc(frames, func(a, b *media.Frame) int { return a.ArrivalTime.Compare(b.ArrivalTime) })
	for now := startTime; now.Sub(startTime) <= duration; now = now.Add(pollInterval) {
		for ; len(frames) > 0 && !frames[0].ArrivalTime.After(now); frames = frames[1:] {
			c.addFrame(now, frames[0])
		}
		c.completeSegments(now)
		for _, next := range c.seconds {
			if item := next.items[track]; len(items) == 0 || item.StartTime > items[len(items)-1].StartTime {
				items, maxDelay = append(items, item), max(maxDelay, now.Sub(sample.ConvertToTime(item.EndTime)))
			}
		}
	}
	return items, maxDelay
}

// describeItems gives each item's track, with a star if it is independent.
func describeItems(items []packager.Item) string {
	var text strings.Builder
	for _, item := range items {
		if fmt.Fprint(&text, item.Track); item.IsIndependent {
			text.WriteByte('*')
		}
	}
	return text.String()
}

func newGeneration(t *testing.T, offset, duration time.Duration) egresstest.Generation {
	return egresstest.Generation{StartTime: startTime.Add(offset), Duration: duration, Sources: []source.Source{egresstest.NewSynthetic(t, 150)}}
}

func TestSegmentsFollowTheCaptureAndMemoryIsBounded(t *testing.T) {
	var c channel
	generation := newGeneration(t, 0, 100*time.Second)
	generation.Cues = map[string]time.Duration{"old": 10 * time.Second, "new": 95 * time.Second}
	items, maxDelay := playChannel(&c, generation.BuildFrames(), 1, 100*time.Second)
	if text := describeItems(items); text != "1*"+strings.Repeat("1", 99) || maxDelay > 200*time.Millisecond {
		t.Errorf("items = %s, listed after at most %v", text, maxDelay)
	}
	playlist := c.buildPlaylist(1)
	if int64(playlist.MediaSequence) != startTime.Unix()+100-playlistLength || len(playlist.Cues) != 1 || playlist.Cues[0].ID != "new" {
		t.Errorf("playlist starts at %d, and has the cues %+v", playlist.MediaSequence, playlist.Cues)
	}
	if count := len(c.tracks[1].samples); count > 30*(RetainedCount+4) {
		t.Errorf("the channel keeps %d frames", count)
	}
}

func TestTimelineContinuesThroughAnAbsenceAndWrongClocks(t *testing.T) {
	for _, clockError := range []time.Duration{0, -time.Hour, -2 * time.Second, time.Hour} {
		second := newGeneration(t, 10*time.Second, 10*time.Second).BuildFrames()
		for _, frame := range second {
			frame.CaptureTime += clockError.Microseconds()
		}
		var c channel
		items, maxDelay := playChannel(&c, append(newGeneration(t, 0, 5*time.Second).BuildFrames(), second...), 1, 20*time.Second)
		if len(items) != 20 || maxDelay > 1200*time.Millisecond {
			t.Fatalf("clock error %v: %d items, listed after at most %v", clockError, len(items), maxDelay)
		}
		segment, read, _ := c.findSegment(1, items[15].StartTime/SegmentDuration)
		if frames, _ := read(t.Context(), 0, 1, segment.StartTime, segment.EndTime); len(frames) != 30 {
			t.Errorf("clock error %v: a second of the new generation has %d frames", clockError, len(frames))
		}
	}
}

func TestSegmentAfterLateFramesIsIndependent(t *testing.T) {
	frames := newGeneration(t, 0, 10*time.Second).BuildFrames()
	for _, frame := range frames {
		if offset := frame.ArrivalTime.Sub(startTime); offset > 3*time.Second && offset < 5500*time.Millisecond {
			frame.ArrivalTime = startTime.Add(5500 * time.Millisecond)
		}
	}
	if items, _ := playChannel(&channel{}, frames, 1, 10*time.Second); describeItems(items) != "1*1111*11111" {
		t.Errorf("items = %s", describeItems(items))
	}
}

func TestVariantFallsBackWhileItsRenditionIsMissing(t *testing.T) {
	generation := newGeneration(t, 0, 12*time.Second)
	generation.Sources = append(generation.Sources, egresstest.NewSynthetic(t, 400))
	generation.IsSent = func(frame *media.Frame, offset time.Duration) bool {
		return frame.Track != 2 || offset < 4*time.Second || offset >= 8*time.Second
	}
	if items, _ := playChannel(&channel{}, generation.BuildFrames(), 2, 12*time.Second); describeItems(items) != "2*22221*112*222" {
		t.Errorf("items = %s", describeItems(items))
	}
}
