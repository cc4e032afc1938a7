package recording_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/egress/packager"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/egress/storage"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

// startTime is 1.3 s into a window, and 10 s before a page ends.
var startTime = time.Date(2027, 1, 8, 12, 9, 49, 300e6, time.UTC)

func buildFrames(t testing.TB, offset, duration time.Duration) []*media.Frame {
	return egresstest.Generation{
		StartTime: startTime.Add(offset), Duration: duration, Sources: []source.Source{egresstest.NewSynthetic(t, 150)},
	}.BuildFrames()
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// removeFrames returns what a recorder gets that has no feed from one time to another: video resumes at a keyframe.
func removeFrames(frames []*media.Frame, from, to time.Duration) []*media.Frame {
	var isInterrupted [media.TrackCount]bool
	return slices.DeleteFunc(slices.Clone(frames), func(frame *media.Frame) bool {
		offset := frame.ArrivalTime.Sub(startTime)
		isInterrupted[frame.Track] = offset >= from && offset < to || isInterrupted[frame.Track] && !frame.Keyframe
		return isInterrupted[frame.Track]
	})
}

func TestTwoIncompleteRecordersGiveEachFrameOnce(t *testing.T) {
	frames := buildFrames(t, 0, 30*time.Second)
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			draw := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
			catalog := recording.NewCatalog(&egresstest.MemoryStorage{})
			// The second loss begins after the first recorder has had a keyframe again.
			firstStart := draw(10 * time.Second)
			firstEnd := firstStart + draw(8*time.Second)
			secondStart := firstEnd + 2*time.Second + draw(3*time.Second)
			egresstest.StoreFrames(t, catalog, "show", removeFrames(frames, firstStart, firstEnd), nil)
			egresstest.StoreFrames(t, catalog, "show", removeFrames(frames, secondStart, secondStart+draw(20*time.Second)), nil)
			timeline := egresstest.LoadTimeline(t, catalog, "show")
			egresstest.RequireFrames(t, timeline, frames)
			if len(timeline.Gaps) > 0 {
				t.Errorf("gaps = %+v, expected none", timeline.Gaps)
			}
		})
	}
}

func TestGapsAreReportedAndUndecodableFramesLeftOut(t *testing.T) {
	catalog := recording.NewCatalog(&egresstest.MemoryStorage{})
	first, second := buildFrames(t, 0, 20*time.Second), buildFrames(t, 30*time.Second, 4*time.Second)
	egresstest.StoreFrames(t, catalog, "show", first, func(index int) bool { return index != 2 })
	egresstest.StoreFrames(t, catalog, "show", second, nil)
	timeline := egresstest.LoadTimeline(t, catalog, "show")
	egresstest.RequireFrames(t, timeline, slices.Concat(removeFrames(first, 6700*time.Millisecond, 10700*time.Millisecond), second))
	var gaps []string
	for _, gap := range timeline.Gaps {
		gaps = append(gaps, fmt.Sprintf("%s %d %d %.1f-%.1f", gap.Reason, gap.Track, gap.FrameCount,
			sample.ConvertToTime(gap.StartTime).Sub(startTime).Seconds(), sample.ConvertToTime(gap.EndTime).Sub(startTime).Seconds()))
	}
	expected := []string{"not_recorded 1 159 6.7-12.0", "not_recorded 0 200 6.7-10.7", "publisher_absent 0 0 20.0-30.0"}
	if !slices.Equal(gaps, expected) {
		t.Errorf("gaps = %q, expected %q", gaps, expected)
	}
}

func listIDs(t *testing.T, catalog *recording.Catalog) (offsets []time.Duration) {
	recordings, err := catalog.ListRecordings(t.Context(), "show")
	requireNoError(t, err)
	for _, found := range recordings {
		offsets = append(offsets, time.UnixMilli(int64(found.Generations[0])).Sub(startTime))
	}
	return offsets
}

func TestAbsenceAndEndsSeparateRecordings(t *testing.T) {
	catalog := recording.NewCatalog(&egresstest.MemoryStorage{})
	for _, offset := range []int{0, 61, 125, 130, 135} {
		egresstest.StoreFrames(t, catalog, "show", buildFrames(t, time.Duration(offset)*time.Second, 2*time.Second), nil)
	}
	requireNoError(t, catalog.MarkEnd(t.Context(), "show", startTime.Add(133*time.Second)))
	if offsets := listIDs(t, catalog); !slices.Equal(offsets, []time.Duration{0, 125 * time.Second, 135 * time.Second}) {
		t.Errorf("recordings start at %v", offsets)
	}
	found, err := catalog.FindRecording(t.Context(), "show", fmt.Sprint(startTime.Add(61*time.Second).UnixMilli()))
	if err != nil || found.GetID() != fmt.Sprint(startTime.UnixMilli()) {
		t.Errorf("a later generation as the ID gives %+v, %v", found, err)
	}
}

func TestRetentionAndDeletionRemoveEverything(t *testing.T) {
	ctx, objects := t.Context(), &egresstest.MemoryStorage{}
	catalog := recording.NewCatalog(objects)
	old, recent := buildFrames(t, 0, 15*time.Second), buildFrames(t, 2*time.Hour, 2*time.Second)
	egresstest.StoreFrames(t, catalog, "show", old, nil)
	egresstest.StoreFrames(t, catalog, "show", recent, nil)
	now := startTime.Add(150 * time.Minute)
	requireRecordings := func(step string, retention time.Duration, expected ...time.Duration) {
		t.Helper()
		requireNoError(t, catalog.SweepShow(ctx, "show", now, retention))
		if offsets := listIDs(t, catalog); !slices.Equal(offsets, expected) {
			t.Fatalf("%s: recordings start at %v, expected %v", step, offsets, expected)
		}
	}
	requireRecordings("not ready", time.Hour, 0, 2*time.Hour)
	requireNoError(t, catalog.MarkReady(ctx, "show", []media.Generation{old[0].Generation, recent[0].Generation}))
	requireRecordings("no retention", 0, 0, 2*time.Hour)
	requireRecordings("retention", time.Hour, 2*time.Hour)

	egresstest.StoreFrames(t, catalog, "show", old, nil) // A server returns with its queue.
	if offsets := listIDs(t, catalog); len(offsets) != 1 {
		t.Fatalf("a late upload has restored a deleted recording: %v", offsets)
	}
	found, err := catalog.FindRecording(ctx, "show", fmt.Sprint(recent[0].Generation))
	requireNoError(t, errors.Join(err, catalog.DeleteRecording(ctx, found, now), catalog.MarkEnd(ctx, "show", now)))
	requireRecordings("deletion", 0)
	remaining, _ := objects.List(ctx, "v1")
	if slices.ContainsFunc(remaining, func(object storage.Object) bool { return path.Ext(object.Key) == ".mp4" }) {
		t.Errorf("segments remain: %v", remaining)
	}
	now = now.Add(31 * 24 * time.Hour)
	requireRecordings("a month later", 0)
	if remaining, _ := objects.List(ctx, "v1"); len(remaining) > 0 {
		t.Errorf("objects remain: %v", remaining)
	}
}

func TestDeletionSparesWhatTheSameConnectionRecordsLater(t *testing.T) {
	ctx, objects := t.Context(), &egresstest.MemoryStorage{}
	catalog := recording.NewCatalog(objects)
	frames := buildFrames(t, 0, 100*time.Second)
	storeFirstPart := func() { egresstest.StoreFrames(t, catalog, "show", frames, func(index int) bool { return index < 2 }) }
	deleteRecording := func(offset time.Duration) {
		found, err := catalog.FindRecording(ctx, "show", fmt.Sprint(frames[0].Generation))
		requireNoError(t, err)
		requireNoError(t, catalog.DeleteRecording(ctx, found, startTime.Add(offset)))
	}
	storeFirstPart()
	deleteRecording(82 * time.Second)
	egresstest.StoreFrames(t, catalog, "show", frames, func(index int) bool { return index >= 20 })
	storeFirstPart() // A server returns with its queue.
	for _, step := range []string{"before", "after"} {
		if seconds := recording.ConvertToSeconds(egresstest.LoadTimeline(t, catalog, "show").Duration); seconds < 20 || seconds > 24 {
			t.Errorf("%s the sweep, the recording has %v s, expected the last 20 to 24", step, seconds)
		}
		requireNoError(t, catalog.SweepShow(ctx, "show", startTime.Add(100*time.Second), 0))
	}
	segments, _ := objects.List(ctx, "v1/media")
	if open, _ := catalog.ListOpenGenerations(ctx, "show"); len(open) != 1 || len(segments) != 6 {
		t.Errorf("the open generations are %v and the segments %v, expected 1 and 6", open, segments)
	}
	deleteRecording(170 * time.Second)
	requireNoError(t, catalog.SweepShow(ctx, "show", startTime.Add(170*time.Second), 0))
	if remaining, _ := objects.List(ctx, "v1"); len(remaining) != 1 || len(listIDs(t, catalog)) > 0 {
		t.Errorf("the storage has %v, expected one marker", remaining)
	}
}

func describeItems(items []packager.Item) (texts []string) {
	for _, item := range items {
		texts = append(texts, fmt.Sprintf("%d:%.0f-%.0f", item.Track,
			sample.ConvertToTime(item.StartTime).Sub(startTime).Seconds(), sample.ConvertToTime(item.EndTime).Sub(startTime).Seconds()))
	}
	return texts
}

func TestVariantFallsBackWhileItsRenditionIsMissing(t *testing.T) {
	catalog := recording.NewCatalog(&egresstest.MemoryStorage{})
	egresstest.StoreFrames(t, catalog, "show", egresstest.Generation{
		StartTime: startTime, Duration: 44 * time.Second, Sources: []source.Source{egresstest.NewSynthetic(t, 150), egresstest.NewSynthetic(t, 400)},
		IsSent: func(frame *media.Frame, offset time.Duration) bool {
			isPaused := offset >= 20*time.Second && offset < 40*time.Second
			return frame.Track == media.AudioTrack || !isPaused && (frame.Track == 1 || offset < 4*time.Second || offset >= 12*time.Second)
		},
	}.BuildFrames(), nil)
	timeline := egresstest.LoadTimeline(t, catalog, "show")
	items := timeline.PlanItems(packager.RankTracks(timeline.Variants, timeline.Variants[0].Track), recording.Range{End: timeline.Duration})
	expected := []string{"2:0-6", "1:6-10", "1:10-12", "2:12-16", "2:16-18", "2:18-22", "2:22-26", "2:26-30", "2:30-40", "2:40-44"}
	if texts := describeItems(items); !slices.Equal(texts, expected) {
		t.Errorf("items = %v, expected %v", texts, expected)
	}
	for _, item := range items {
		if parsed, isValid := timeline.ParseItemURI(item.URI); !isValid || parsed != item.Segment {
			t.Errorf("%s gives %+v, expected %+v", item.URI, parsed, item.Segment)
		}
	}
}

func TestPlaylistOfARunningRecordingOnlyGrows(t *testing.T) {
	frames := buildFrames(t, 0, 40*time.Second)
	var previous []packager.Item
	for windowCount := 1; windowCount <= 10; windowCount++ {
		catalog := recording.NewCatalog(&egresstest.MemoryStorage{})
		egresstest.StoreFrames(t, catalog, "show", frames, func(index int) bool { return index < windowCount })
		timeline := egresstest.LoadTimeline(t, catalog, "show")
		items := timeline.RemoveUnfinishedItems(timeline.PlanItems([]media.Track{1}, recording.Range{End: timeline.Duration}))
		if len(items) < windowCount-1 || !slices.Equal(items[:len(previous)], previous) {
			t.Fatalf("%v follows %v", describeItems(items), describeItems(previous))
		}
		previous = items
	}
}

// FuzzStoredObjects replaces the page and the segment of a recording.
func FuzzStoredObjects(f *testing.F) {
	original := &egresstest.MemoryStorage{}
	egresstest.StoreFrames(f, recording.NewCatalog(original), "show", buildFrames(f, 0, 100*time.Millisecond), nil)
	objects, _ := original.List(f.Context(), "v1")
	page, _ := original.Get(f.Context(), objects[0].Key)
	segment, _ := original.Get(f.Context(), objects[1].Key)
	f.Add(page, segment, "segments/1799410189300-1-1799410189300000-1799410189400000-true.m4s")
	f.Fuzz(func(t *testing.T, page, segment []byte, uri string) {
		damaged := &egresstest.MemoryStorage{}
		requireNoError(t, errors.Join(damaged.Put(t.Context(), objects[0].Key, page), damaged.Put(t.Context(), objects[1].Key, segment)))
		catalog := recording.NewCatalog(damaged)
		recordings, _ := catalog.ListRecordings(t.Context(), "show")
		for _, found := range recordings {
			timeline, err := catalog.LoadTimeline(t.Context(), found)
			requireNoError(t, err)
			if parsed, isValid := timeline.ParseItemURI(uri); isValid && parsed.EndTime-parsed.StartTime > recording.MaxItemDuration {
				t.Errorf("%q is accepted", uri)
			}
			for _, item := range timeline.PlanItems([]media.Track{1}, recording.Range{End: timeline.Duration}) {
				samples, _ := timeline.ReadSamples(t.Context(), item.Generation, item.Track, item.StartTime, item.EndTime)
				if len(samples) > 0 && samples[0].Time < item.StartTime {
					t.Errorf("a sample precedes its item %+v", item)
				}
			}
		}
	})
}

// The files in testdata are those of the first release with recordings. Never regenerate them.
func TestLayoutOfVersion1StaysReadable(t *testing.T) {
	objects, err := storage.OpenDirectory("testdata/stored")
	requireNoError(t, err)
	timeline := egresstest.LoadTimeline(t, recording.NewCatalog(objects), "show")
	video, videoErr := timeline.ReadSamples(t.Context(), 1799410191800, media.FirstVideoTrack, 0, 1<<62)
	audio, audioErr := timeline.ReadSamples(t.Context(), 1799410191800, media.AudioTrack, 0, 1<<62)
	requireNoError(t, errors.Join(videoErr, audioErr))
	if len(video) != 12 || len(audio) != 20 || len(timeline.Gaps) > 0 || len(timeline.Cues) != 1 || timeline.Cues[0].ID != "sold" {
		t.Errorf("%d video frames, %d audio packets, the gaps %v and the cues %v", len(video), len(audio), timeline.Gaps, timeline.Cues)
	}
}

// countingStorage counts the reads of objects.
type countingStorage struct {
	egresstest.MemoryStorage
	getCount atomic.Int64
}

func (s *countingStorage) Get(ctx context.Context, key string) ([]byte, error) {
	s.getCount.Add(1)
	return s.MemoryStorage.Get(ctx, key)
}

func TestRepeatedRequestReadsNoPageOfEarlierRecordings(t *testing.T) {
	const recordingCount, runsPerPage = 200, 2400 // Twice what the cache of pages holds.
	objects := &countingStorage{}
	catalog := recording.NewCatalog(objects)
	for day := range recordingCount {
		dayTime := startTime.AddDate(0, 0, day)
		generation, window := media.Generation(dayTime.UnixMilli()), dayTime.UnixMicro()/recording.WindowDuration
		entry, _, err := recording.EncodeSegment(generation, "", window, []sample.Sample{{Time: dayTime.UnixMicro(), Data: []byte{0}}}, nil)
		requireNoError(t, err)
		entry.Runs = slices.Repeat(entry.Runs, runsPerPage)
		page, err := catalog.OpenPage(t.Context(), "show", recording.FindPage(generation, window))
		requireNoError(t, err)
		requireNoError(t, page.AddEntries(t.Context(), []recording.Entry{entry}))
	}
	for range 2 {
		if count, getCount := len(listIDs(t, catalog)), objects.getCount.Load(); count != recordingCount || getCount != recordingCount {
			t.Fatalf("%d recordings after %d reads, expected %d of both", count, getCount, recordingCount)
		}
	}
}
