package egresstest

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/media/source"
)

// NewSynthetic returns a small show with 30 frames a second, a GOP of 2 s and silent audio.
func NewSynthetic(t testing.TB, kbps float64) source.Source {
	video, err := source.NewSynthetic(source.SyntheticOptions{Show: "show", Kbps: kbps})
	if err != nil {
		t.Fatal(err)
	}
	withAudio, err := source.NewSyntheticAudio(video, 16)
	if err != nil {
		t.Fatal(err)
	}
	return withAudio
}

// Generation describes one connection of a publisher.
type Generation struct {
	StartTime time.Time
	Duration  time.Duration
	// Sources has one source for each rendition. The first gives the audio.
	Sources []source.Source
	// Cues maps each ID to the time of its post, from StartTime.
	Cues map[string]time.Duration
	// IsSent, if set, selects what the publisher sends.
	IsSent func(frame *media.Frame, offset time.Duration) bool
}

// BuildFrames returns what an origin would append to its stream.
func (g Generation) BuildFrames() (frames []*media.Frame) {
	for index, next := range g.Sources {
		next.Restart(g.StartTime)
		endTime := g.StartTime.Add(g.Duration - time.Millisecond)
		for frame, _ := next.ReadFrame(endTime); frame != nil; frame, _ = next.ReadFrame(endTime) {
			if frame.Track.IsVideo() {
				frame.Track += media.Track(index)
			} else if index > 0 {
				continue
			}
			if g.IsSent == nil || g.IsSent(frame, frame.ArrivalTime.Sub(g.StartTime)) {
				frames = append(frames, frame)
			}
		}
	}
	slices.SortStableFunc(frames, func(a, b *media.Frame) int { return cmp.Compare(a.CaptureTime, b.CaptureTime) })
	var writer cue.Writer
	var counts [media.TrackCount]media.Position
	for _, frame := range frames {
		for id, offset := range g.Cues {
			if postTime := g.StartTime.Add(offset); !postTime.After(frame.ArrivalTime) {
				posted, _ := cue.New(postTime, id, []byte(`{"text":"a \"b\", c"}`), time.Hour) // Tests give valid IDs.
				writer.AddCues(frame.ArrivalTime, []cue.Cue{posted})
			}
		}
		frame.Generation = media.Generation(g.StartTime.UnixMilli())
		frame.Position = media.Position(frame.Generation) + counts[frame.Track]
		counts[frame.Track]++
		writer.WriteCues(frame.ArrivalTime, frame)
	}
	return frames
}

// StoreFrames writes one generation's frames as a recorder would. isStored, if set, selects the windows by their index.
func StoreFrames(t testing.TB, catalog *recording.Catalog, show string, frames []*media.Frame, isStored func(index int) bool) {
	var converter sample.Converter
	var cueReader cue.Reader
	var page *recording.PageWriter
	for index := 0; len(frames) > 0; index++ {
		generation, window := frames[0].Generation, frames[0].CaptureTime/recording.WindowDuration
		var samples []sample.Sample
		var cues []sample.Cue
		for ; len(frames) > 0 && frames[0].CaptureTime/recording.WindowDuration == window; frames = frames[1:] {
			samples, cues = append(samples, converter.ConvertFrame(frames[0])), append(cues, sample.ReadCues(&cueReader, frames[0])...)
		}
		if isStored != nil && !isStored(index) {
			continue
		}
		entry, data, err := recording.EncodeSegment(generation, "", window, samples, cues)
		if id := recording.FindPage(generation, window); err == nil && (page == nil || page.ID != id) {
			page, err = catalog.OpenPage(t.Context(), show, id)
		}
		if err == nil {
			err = cmp.Or(page.PutSegment(t.Context(), entry, data), page.AddEntries(t.Context(), []recording.Entry{entry}))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

// LoadTimeline returns the timeline of the show's only recording.
func LoadTimeline(t testing.TB, catalog *recording.Catalog, show string) *recording.Timeline {
	t.Helper()
	recordings, err := catalog.ListRecordings(t.Context(), show)
	if err != nil || len(recordings) != 1 {
		t.Fatalf("the show has %d recordings, expected 1: %v", len(recordings), err)
	}
	timeline, err := catalog.LoadTimeline(t.Context(), recordings[0])
	if err != nil {
		t.Fatal(err)
	}
	return timeline
}

// RequireFrames fails unless the timeline has exactly frames, each once and unchanged.
func RequireFrames(t testing.TB, timeline *recording.Timeline, frames []*media.Frame) {
	t.Helper()
	type trackKey struct {
		generation media.Generation
		track      media.Track
	}
	var converter sample.Converter
	tracks := map[trackKey][]sample.Sample{}
	for _, frame := range frames {
		key := trackKey{frame.Generation, frame.Track}
		tracks[key] = append(tracks[key], converter.ConvertFrame(frame))
	}
	for key, expected := range tracks {
		stored, err := timeline.ReadSamples(t.Context(), key.generation, key.track, 0, 1<<62)
		isEqual := slices.EqualFunc(stored, expected, func(a, b sample.Sample) bool {
			return a.Position == b.Position && a.Time == b.Time && a.IsKeyframe == b.IsKeyframe && slices.Equal(a.Data, b.Data)
		})
		if err != nil || !isEqual {
			t.Fatalf("track %d of generation %d has %d frames that differ from the %d expected; gaps: %+v; error: %v",
				key.track, key.generation, len(stored), len(expected), timeline.Gaps, err)
		}
	}
}
