package recording_test

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
)

// The parent has no recording, as when its host was absent.
func TestSweepKeepsAGuestsKeyOnlyWithItsRecording(t *testing.T) {
	ctx, objects := t.Context(), &egresstest.MemoryStorage{}
	catalog := recording.NewCatalog(objects)
	generation, window := media.Generation(startTime.UnixMilli()), startTime.UnixMicro()/recording.WindowDuration
	samples := []sample.Sample{{Time: startTime.UnixMicro(), Data: []byte{0}}, {Position: 1, Time: startTime.UnixMicro() + 20_000, Data: []byte{0}}}
	entry, _, err := recording.EncodeSegment(generation, "parent", window, samples, nil)
	requireNoError(t, err)
	page, err := catalog.OpenPage(ctx, "guest", recording.FindPage(generation, window))
	requireNoError(t, err)
	requireNoError(t, page.AddEntries(ctx, []recording.Entry{entry}))
	requireNoError(t, catalog.MarkReady(ctx, "guest", []media.Generation{generation}))

	for _, step := range []struct {
		age              time.Duration
		expectedKeyCount int
	}{{time.Minute, 1}, {2 * time.Hour, 0}} {
		for range 2 { // The parent's turn may precede the guest's.
			shows, err := catalog.ListShows(ctx)
			requireNoError(t, err)
			for _, show := range shows {
				requireNoError(t, catalog.SweepShow(ctx, show, startTime.Add(step.age), time.Hour))
			}
		}
		if keys, _ := objects.List(ctx, "v1/guests"); len(keys) != step.expectedKeyCount {
			t.Errorf("age = %v: keys = %v, expected %d", step.age, keys, step.expectedKeyCount)
		}
	}
}
