package egress

import (
	"bytes"
	"fmt"
	"image/jpeg"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

// publishLive appends the frames of generation at their times, until the test ends.
func (b *testbed) publishLive(generation egresstest.Generation) {
	frames := generation.BuildFrames()
	go func() {
		for _, frame := range frames {
			select {
			case <-time.After(time.Until(frame.ArrivalTime)):
				b.stream.Append(frame)
			case <-b.Context().Done():
				return
			}
		}
	}()
}

func (b *testbed) sumCounter(name string) (sum float64) {
	for _, registry := range b.registries {
		families, _ := registry.Gather()
		for _, family := range families {
			if family.GetName() == name {
				sum += family.Metric[0].Counter.GetValue()
			}
		}
	}
	return sum
}

func TestLiveSegmentsAreSharedAndFillAPause(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, &egresstest.MemoryStorage{})
	b.publishLive(egresstest.Generation{
		StartTime: time.Now().Add(-2500 * time.Millisecond), Duration: time.Minute,
		Sources: []source.Source{egresstest.NewSynthetic(t, 150), source.NewDemo()},
		IsSent: func(frame *media.Frame, offset time.Duration) bool {
			return !frame.Track.IsVideo() || offset < 3*time.Second
		},
	})
	variants, header := b.fetch(http.StatusOK, b.getURL("show/hls/index.m3u8"))
	if !regexp.MustCompile(`(?s)RESOLUTION=1280x720\n2.m3u8\?token=valid\n.*\n1.m3u8`).Match(variants) || header.Get("Cache-Control") != "private, no-store" {
		t.Fatalf("%v\n%s", header, variants)
	}
	var playlist []byte
	for ; bytes.Count(playlist, []byte("#EXTINF")) < 6; time.Sleep(200 * time.Millisecond) {
		playlist, _ = b.fetch(http.StatusOK, b.getURL("show/hls/2.m3u8"))
	}
	var joined []byte
	for _, uri := range regexp.MustCompile(`init/[^"]*|segments/.*`).FindAllString(string(playlist), 7) {
		first, header := b.fetch(http.StatusOK, b.urls[0]+"show/hls/"+uri)
		second, _ := b.fetch(http.StatusOK, b.urls[1]+"show/hls/"+uri)
		if !bytes.Equal(first, second) || header.Get("Cache-Control")[:6] != "public" {
			t.Errorf("%s differs between the servers, or is not public: %v", uri, header)
		}
		if len(joined) > 0 {
			b.fetch(http.StatusForbidden, b.urls[0]+"other/hls/"+uri)
		}
		joined = append(joined, first...)
	}
	path := filepath.Join(t.TempDir(), "live.mp4")
	if err := os.WriteFile(path, joined, 0o600); err != nil {
		t.Fatal(err)
	}
	video, audio := decodeFrames(t, path)
	if lastTime := video[len(video)-1].Time - audio[0].Time; lastTime < 4.95 || len(audio) < 6*48000/1024 {
		t.Errorf("the video ends at %.2f s, and the audio has %d frames", lastTime, len(audio))
	}
}

func TestThumbnailsShareDecodes(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, &egresstest.MemoryStorage{})
	b.publishLive(egresstest.Generation{StartTime: time.Now().Add(-1900 * time.Millisecond), Duration: time.Minute, Sources: []source.Source{source.NewDemo()}})
	firstTime := time.Now()
	var tiles sync.WaitGroup
	for tile := range 20 {
		tiles.Go(func() {
			width := []int{160, 320, 1280, 4000}[tile%4]
			for range 100 {
				requestTime := time.Now()
				data, header := b.fetch(http.StatusOK, fmt.Sprintf("%sshow/thumbnail.jpg?width=%d&token=%s", b.urls[tile/10], width, testToken))
				picture, err := jpeg.DecodeConfig(bytes.NewReader(data))
				captureTime, _ := time.Parse(time.RFC3339, header.Get("Liverelay-Capture-Time"))
				if err != nil || picture.Width != min(width, 1280) || picture.Height != picture.Width*9/16 || requestTime.Sub(captureTime) > 2*time.Second {
					t.Errorf("width %d gives %+v, %v old: %v", width, picture, requestTime.Sub(captureTime), err)
				}
				time.Sleep(25 * time.Millisecond)
			}
		})
	}
	tiles.Wait()
	if count, limit := b.sumCounter("liverelay_egress_thumbnail_decodes_total"), time.Since(firstTime).Seconds()/1.5+1; count < 2 || count > limit {
		t.Errorf("2,000 requests have caused %v decodes, expected 2 to %.1f", count, limit)
	}
}

func TestStoppedVideoHasNoThumbnail(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, &egresstest.MemoryStorage{})
	b.publishLive(egresstest.Generation{
		StartTime: time.Now().Add(-7 * time.Second), Duration: 20 * time.Second, Sources: []source.Source{egresstest.NewSynthetic(t, 150)},
		IsSent: func(frame *media.Frame, offset time.Duration) bool {
			return !frame.Track.IsVideo() || offset < time.Second
		},
	})
	b.fetch(http.StatusNotFound, b.getURL("show/thumbnail.jpg"))
}
