package egress

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"path"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

func newGeneration(t testing.TB, offset, duration time.Duration) egresstest.Generation {
	return egresstest.Generation{StartTime: startTime.Add(offset), Duration: duration, Sources: []source.Source{egresstest.NewSynthetic(t, 150)}}
}

// requireDuration checks that the last frames of both tracks are at the end, so that no error of the sync has added up.
func requireDuration(t *testing.T, video, audio []decodedFrame, expected float64) {
	t.Helper()
	for _, frames := range [][]decodedFrame{video, audio} {
		if duration := frames[len(frames)-1].Time - audio[0].Time; math.Abs(duration-expected) > 0.06 {
			t.Errorf("the last %s frame is at %.3f s, expected %.3f", frames[0].Type, duration, expected)
		}
	}
}

func TestReturnWithAnotherPictureSizeContinuesTheRecording(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, &egresstest.MemoryStorage{})
	second := egresstest.Generation{StartTime: startTime.Add(20 * time.Second), Duration: 3 * time.Second, Sources: []source.Source{source.NewDemo()}}
	base := b.storeRecording(newGeneration(t, 0, 9*time.Second), second, newGeneration(t, 30*time.Second, 5*time.Second))
	video, audio := decodeFrames(t, b.getURL(base+"/clip.mp4"))
	if len(video) != 17*30 || video[9*30].Width != 1280 || video[12*30].Width != video[0].Width {
		t.Fatalf("the clip has %d frames", len(video))
	}
	requireDuration(t, video, audio, 17)
	playlist, _ := b.fetch(http.StatusOK, b.getURL(base+"/1.m3u8"))
	for tag, expectedCount := range map[string]int{"MAP": 3, "DISCONTINUITY": 2, "PROGRAM-DATE-TIME": 3, "ENDLIST": 1} {
		if count := bytes.Count(playlist, []byte("#EXT-X-"+tag)); count != expectedCount {
			t.Errorf("%d tags %s, expected %d:\n%s", count, tag, expectedCount, playlist)
		}
	}
}

func TestReplayHasEachFrameOnce(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, &egresstest.MemoryStorage{})
	video, audio := decodeFrames(t, b.getURL(b.storeRecording(newGeneration(t, 0, 15*time.Second))+"/index.m3u8"))
	if len(video) != 15*30 {
		t.Errorf("the replay has %d frames", len(video))
	}
	requireDuration(t, video, audio, 15)
}

func TestMissingTracksAreFilled(t *testing.T) {
	for name, isSent := range map[string]func(*media.Frame, time.Duration) bool{
		"no audio": func(frame *media.Frame, _ time.Duration) bool { return frame.Track.IsVideo() },
		"late video": func(frame *media.Frame, offset time.Duration) bool {
			return !frame.Track.IsVideo() || offset >= 16*time.Second
		},
		"video pause": func(frame *media.Frame, offset time.Duration) bool {
			return !frame.Track.IsVideo() || offset < 3*time.Second || offset >= 18*time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b, generation := startTestbed(t, &egresstest.MemoryStorage{}), newGeneration(t, 0, 20*time.Second)
			generation.IsSent = isSent
			base := b.storeRecording(generation)
			for _, file := range []string{"/clip.mp4", "/index.m3u8"} {
				video, audio := decodeFrames(t, b.getURL(base+file))
				if requireDuration(t, video, audio, 20); video[0].Time-audio[0].Time > 0.03 {
					t.Errorf("%s: the video starts at %v, and the audio at %v", file, video[0].Time, audio[0].Time)
				}
			}
		})
	}
}

func TestShowWithoutVideoHasItsAudioAndCues(t *testing.T) {
	t.Parallel()
	b, generation := startTestbed(t, &egresstest.MemoryStorage{}), newGeneration(t, 0, 12*time.Second)
	generation.IsSent = func(frame *media.Frame, _ time.Duration) bool { return !frame.Track.IsVideo() }
	generation.Cues = map[string]time.Duration{"open": 5 * time.Second}
	base := b.storeRecording(generation)
	for _, file := range []string{"/clip.mp4", "/index.m3u8"} {
		video, audio := decodeFrames(t, b.getURL(base+file+"?start=open"))
		if requireDuration(t, audio, audio, 7); len(video) > 0 {
			t.Errorf("%s has video", file)
		}
	}
}

func TestClipBetweenCues(t *testing.T) {
	t.Parallel()
	b, generation := startTestbed(t, &egresstest.MemoryStorage{}), newGeneration(t, 0, 40*time.Second)
	generation.Cues = map[string]time.Duration{"early": time.Second, "lot-7-open": 7500 * time.Millisecond, "lot-7-sold": 33 * time.Second}
	base := b.storeRecording(generation)
	const bounds = "?start=lot-7-open&end=lot-7-sold"
	video, audio := decodeFrames(t, b.getURL(base+"/clip.mp4"+bounds))
	if len(video) != 27*30+8 { // From the keyframe at 6 s to 0.25 s after the last cue.
		t.Errorf("the clip has %d frames", len(video))
	}
	requireDuration(t, video, audio, 27.25)

	clip, header := b.fetch(http.StatusOK, b.getURL(base+"/clip.mp4"+bounds))
	part, _ := b.fetch(http.StatusPartialContent, b.urls[1]+base+"/clip.mp4"+bounds,
		"Authorization", "Bearer "+testToken, "Range", "bytes=1000-", "If-Range", header.Get("ETag"))
	if !bytes.Equal(part, clip[1000:]) {
		t.Error("a range from the other server differs")
	}
	byTime, _ := b.fetch(http.StatusOK, b.getURL(base+"/clip.mp4?start=2027-01-08T13:00:08+01:00&end=lot-7-sold"))
	if !bytes.Equal(byTime, clip) {
		t.Error("a time in the same GOP gives another clip")
	}

	playlist, _ := b.fetch(http.StatusOK, b.getURL(base+"/1.m3u8"+bounds))
	cues := regexp.MustCompile(`DATERANGE:.*`).FindAllString(string(playlist), -1)
	const expected = `DATERANGE:ID="lot-7-open",CLASS="liverelay-cue",START-DATE="2027-01-08T12:00:08.800Z",DURATION=0,X-DATA="eyJ0ZXh0IjoiYSBcImJcIiwgYyJ9"`
	if len(cues) != 2 || cues[0] != expected || !bytes.Contains(playlist, []byte("PROGRAM-DATE-TIME:2027-01-08T12:00:07.3Z")) {
		t.Errorf("playlist:\n%s", playlist)
	}
}

func TestClipWaitsForACueThatWasJustPosted(t *testing.T) {
	t.Parallel()
	b, generation := startTestbed(t, &egresstest.MemoryStorage{}), newGeneration(t, 0, 14*time.Second)
	generation.Cues = map[string]time.Duration{"sold": 12 * time.Second}
	frames := generation.BuildFrames()
	egresstest.StoreFrames(t, b.catalog, "show", frames, func(index int) bool { return index < 3 })
	var list RecordingList
	text, _ := b.fetch(http.StatusOK, b.getURL("show/recordings"))
	if err := json.Unmarshal(text, &list); err != nil || len(list.Recordings) != 1 || list.Recordings[0].State != recording.StateRecording {
		t.Fatalf("list = %s", text)
	}
	base := "show/recordings/" + list.Recordings[0].ID
	if playlist, _ := b.fetch(http.StatusOK, b.getURL(base+"/1.m3u8")); bytes.Contains(playlist, []byte("ENDLIST")) {
		t.Errorf("the playlist of a running recording ends:\n%s", playlist)
	}
	if failure, _ := errors.AsType[*rpc.Error](b.client.DeleteRecording(t.Context(), "show", list.Recordings[0].ID)); failure.Status != http.StatusConflict {
		t.Errorf("deletion of a running recording: %v", failure)
	}
	time.AfterFunc(time.Second, func() {
		egresstest.StoreFrames(t, b.catalog, "show", frames, func(index int) bool { return index == 3 })
	})
	if playlist, _ := b.fetch(http.StatusOK, b.getURL(base+"/1.m3u8?end=sold")); !bytes.Contains(playlist, []byte("ENDLIST")) {
		t.Errorf("the playlist up to a cue does not end:\n%s", playlist)
	}
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	objects := &egresstest.MemoryStorage{}
	b, generation := startTestbed(t, objects), newGeneration(t, 0, 6*time.Second)
	generation.Cues = map[string]time.Duration{"first": 2 * time.Second, "second": 2100 * time.Millisecond}
	base := b.storeRecording(generation)
	for _, refusal := range []struct {
		path    string
		status  int
		message string
	}{
		{base + "/clip.mp4?start=unknown", 400, `start is "unknown": expected the ID of a cue`},
		{base + "/index.m3u8?start=second&end=first", 400, "nothing between start and end"},
		{base + "/clip.mp4?start=2030-01-01T00:00:00Z", 400, "nothing between start and end"},
		{base + "/clip.mp4?end=0001-01-01T00:00:00Z", 400, "nothing between start and end"},
		{base + "/clip.mp4?start=first;end=second", 400, "the query is malformed"},
		{base + "/clip.mp4?rendition=3", 400, `rendition is "3", expected one of [1]`},
		{base + "/3.m3u8", 404, "no rendition 3"},
		{base + "/9.m3u8", 404, "start with index.m3u8"},
		{base + "/segments/1-1-0-99999999999-true.m4s", 404, "no segment"},
		{base + "/init/AAAA.AAAA.mp4", 404, "expected an H.264 SPS"},
		{"show/recordings/7/clip.mp4", 404, "no such recording"},
		{"other/recordings/" + path.Base(base), 404, "no such recording"},
		{"a%2F..%2Fshow/recordings", 400, "show name"},
		{"show/thumbnail.jpg?width=0", 400, "16 to 4096"},
		{"show/thumbnail.jpg?width=wide", 400, "16 to 4096"},
		{"other/thumbnail.jpg", 404, "not live"},
		{"other/hls/index.m3u8", 404, "not live"},
		{"show/hls/segments/00000000000000000000000000000000/1-1.m4s", 403, "not from a playlist"},
	} {
		if text, _ := b.fetch(refusal.status, b.getURL(refusal.path)); !strings.Contains(string(text), refusal.message) {
			t.Errorf("%s: %s, expected %q", refusal.path, text, refusal.message)
		}
	}

	playlist, _ := b.fetch(http.StatusOK, b.urls[0]+base+"/1.m3u8", "Authorization", "Bearer "+testToken)
	if bytes.Contains(playlist, []byte(testToken)) {
		t.Error("a playlist repeats the token of a header")
	}
	segment := base + "/" + regexp.MustCompile(`segments/.*`).FindString(string(playlist))
	for _, protected := range []string{
		"show/thumbnail.jpg", "show/hls/index.m3u8", "show/hls/1.m3u8", "show/recordings",
		base, base + "/index.m3u8", base + "/1.m3u8", base + "/clip.mp4", segment,
	} {
		b.fetch(http.StatusUnauthorized, b.urls[0]+protected)
		b.fetch(http.StatusForbidden, b.urls[0]+protected+"?token=revoked")
	}
	if _, header := b.fetch(http.StatusOK, b.getURL(segment)); header.Get("Cache-Control") != "private, no-store" {
		t.Errorf("a segment of a replay has the headers %v", header)
	}

	objects.IsDown.Store(true)
	b.fetch(http.StatusServiceUnavailable, b.getURL("show/recordings"))
	objects.IsDown.Store(false)
	if err := b.client.DeleteRecording(t.Context(), "show", path.Base(base)); err != nil {
		t.Fatal(err)
	}
	b.fetch(http.StatusNotFound, b.getURL(segment))
	if text, _ := b.fetch(http.StatusOK, b.getURL("show/recordings")); string(text) != `{"recordings":[]}`+"\n" {
		t.Errorf("after the deletion: %s", text)
	}
}

func TestClipHasTheLargestRenditionByDefault(t *testing.T) {
	t.Parallel()
	b := startTestbed(t, &egresstest.MemoryStorage{})
	sources := []source.Source{egresstest.NewSynthetic(t, 4000), source.NewDemo()}
	video, _ := decodeFrames(t, b.getURL(b.storeRecording(egresstest.Generation{StartTime: startTime, Duration: time.Second, Sources: sources})+"/clip.mp4"))
	if video[0].Width != 1280 {
		t.Errorf("the clip has a width of %d, expected 1280", video[0].Width)
	}
}
