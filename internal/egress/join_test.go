package egress

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/media/source"
)

func TestMediaElementStartsAtAnIndependentSegment(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, &egresstest.MemoryStorage{})
	b.publishLive(egresstest.Generation{StartTime: time.Now().Add(-1900 * time.Millisecond), Duration: time.Minute, Sources: []source.Source{source.NewDemo()}})
	variants, _ := b.fetch(http.StatusOK, b.getURL("show/hls/index.m3u8"), "Sec-Fetch-Dest", "video")
	baseURL := b.urls[1] + "show/hls/"
	playlist, _ := b.fetch(http.StatusOK, baseURL+string(regexp.MustCompile(`1\.m3u8.*`).Find(variants)))
	header, _ := b.fetch(http.StatusOK, baseURL+string(regexp.MustCompile(`init/[^"]*`).Find(playlist)))
	uris := regexp.MustCompile(`segments/.*`).FindAllString(string(playlist), -1)
	if len(uris) < 3 || !strings.Contains(uris[1], independentPrefix) || strings.Contains(uris[len(uris)-1], independentPrefix) {
		t.Fatalf("expected an independent second segment and a shared last one:\n%s", playlist)
	}
	// The GOP has 2 s, so one of these has no keyframe of its own.
	for _, uri := range uris[:2] {
		segment, _ := b.fetch(http.StatusOK, baseURL+uri)
		path := filepath.Join(t.TempDir(), "segment.mp4")
		if err := os.WriteFile(path, slices.Concat(header, segment), 0o600); err != nil {
			t.Fatal(err)
		}
		if video, audio := decodeFrames(t, path); len(video) == 0 || video[0].Time > audio[0].Time+0.05 {
			t.Errorf("%s has the frames %v, expected the first at %.3f s", uri, video, audio[0].Time)
		}
	}
	b.fetch(http.StatusBadRequest, b.getURL("show/hls/1.m3u8?join=now"))
}
