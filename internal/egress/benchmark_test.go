package egress

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/egress/aac"
	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/egress/packager"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// storeLongIndex writes the index of 12 hours with a cue every 20 s, and no segments.
func storeLongIndex(b *testing.B, catalog *recording.Catalog, renditionCount int) (path string) {
	generation := egresstest.Generation{StartTime: startTime, Duration: 8 * time.Second}
	for index := range renditionCount {
		generation.Sources = append(generation.Sources, egresstest.NewSynthetic(b, 2000/float64(1+2*index)))
	}
	frames := generation.BuildFrames()
	firstWindow := frames[0].CaptureTime/recording.WindowDuration + 1
	var converter sample.Converter
	var samples []sample.Sample
	var counts [media.TrackCount]media.Position
	for _, frame := range frames {
		if converted := converter.ConvertFrame(frame); frame.CaptureTime/recording.WindowDuration == firstWindow {
			converted.Data = converted.Data[:len(converted.Data)/100]
			samples = append(samples, converted)
			counts[frame.Track]++
		}
	}
	var entries []recording.Entry
	const windowCount = 12 * 3600 / 4
	for window := firstWindow; window < firstWindow+windowCount; window++ {
		var cues []sample.Cue
		if window%5 == 0 {
			cues = []sample.Cue{{ID: fmt.Sprint("lot-", window), Data: []byte(`{"sku":"A12","price":19}`), Time: samples[0].Time}}
		}
		entry, _, err := recording.EncodeSegment(frames[0].Generation, "", window, samples, cues)
		entries = append(entries, entry)
		if id := recording.FindPage(entry.Generation, window); err == nil && (id != recording.FindPage(entry.Generation, window+1) || window == firstWindow+windowCount-1) {
			var page *recording.PageWriter
			if page, err = catalog.OpenPage(b.Context(), "show", id); err == nil {
				err, entries = page.AddEntries(b.Context(), entries), nil
			}
		}
		if err != nil {
			b.Fatal(err)
		}
		for index := range samples {
			samples[index].Time += recording.WindowDuration
			samples[index].Position += counts[samples[index].Track]
		}
	}
	return fmt.Sprintf("show/recordings/%d", frames[0].Generation)
}

// BenchmarkPlaylistOf12Hours fetches it over HTTP from MinIO, with a token of 400 bytes in each URI.
func BenchmarkPlaylistOf12Hours(b *testing.B) {
	for _, renditionCount := range []int{1, 3} {
		objects := egresstest.StartS3(b).Open()
		path := storeLongIndex(b, recording.NewCatalog(objects), renditionCount) + "/1.m3u8?token=" + testToken + fmt.Sprintf("%0395d", 0)
		for _, isCold := range []bool{true, false} {
			b.Run(fmt.Sprintf("renditions=%d/cold=%t", renditionCount, isCold), func(b *testing.B) {
				servers := startTestbed(b, objects)
				servers.fetch(http.StatusOK, servers.urls[0]+path)
				for b.Loop() {
					if isCold {
						b.StopTimer()
						servers = startTestbed(b, objects)
						b.StartTimer()
					}
					servers.fetch(http.StatusOK, servers.urls[0]+path)
				}
			})
		}
	}
}

// BenchmarkClip builds clips of the demo from MinIO with empty caches.
func BenchmarkClip(b *testing.B) {
	objects := egresstest.StartS3(b).Open()
	base := startTestbed(b, objects).storeRecording(
		egresstest.Generation{StartTime: startTime, Duration: 10 * time.Minute, Sources: []source.Source{source.NewDemo()}})
	for _, duration := range []time.Duration{10 * time.Second, time.Minute, 10 * time.Minute} {
		b.Run(duration.String(), func(b *testing.B) {
			for b.Loop() {
				servers := startTestbed(b, objects)
				servers.fetch(http.StatusOK, servers.getURL(base+"/clip.mp4?end="+startTime.Add(duration).Format(time.RFC3339Nano)))
			}
		})
	}
}

// BenchmarkSegment builds segments of the demo, one at a time: those of live HLS, and those of a replay.
func BenchmarkSegment(b *testing.B) {
	catalog := recording.NewCatalog(&egresstest.MemoryStorage{})
	frames := egresstest.Generation{StartTime: startTime, Duration: 10 * time.Second, Sources: []source.Source{source.NewDemo()}}.BuildFrames()
	egresstest.StoreFrames(b, catalog, "show", frames, nil)
	timeline, encoder := egresstest.LoadTimeline(b, catalog, "show"), aac.NewEncoder(testtool.FindProgram(b, "ffmpeg"), 1)
	defer encoder.Close()
	for _, duration := range []time.Duration{time.Second, 4 * time.Second} {
		b.Run(duration.String(), func(b *testing.B) {
			segment := packager.Segment{Generation: frames[0].Generation, Track: 1, StartTime: startTime.Add(2 * time.Second).UnixMicro()}
			segment.EndTime = segment.StartTime + duration.Microseconds()
			for b.Loop() {
				if _, err := packager.BuildSegment(b.Context(), encoder, timeline.ReadSamples, segment); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkThumbnail times the request that decodes the last frame of a GOP of 720p, and one that shares its picture.
func BenchmarkThumbnail(b *testing.B) {
	frames := egresstest.Generation{StartTime: startTime, Duration: 2 * time.Second, Sources: []source.Source{source.NewDemo()}}.BuildFrames()
	for _, isShared := range []bool{false, true} {
		b.Run(fmt.Sprint("shared=", isShared), func(b *testing.B) {
			var servers *testbed
			for b.Loop() {
				if servers == nil || !isShared {
					servers = startTestbed(b, &egresstest.MemoryStorage{})
					for _, frame := range frames {
						servers.stream.Append(frame.Clone())
					}
				}
				servers.fetch(http.StatusOK, servers.getURL("show/thumbnail.jpg?width=320"))
			}
		})
	}
}
