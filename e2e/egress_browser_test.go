package e2e

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// playbackReport is the result of playURL in testdata/hls_probe.js. Its times are in seconds.
type playbackReport struct {
	Errors, CueIDs                []string
	FlashTimes, BeepTimes, Delays []float64
	PlayedSeconds, Duration       float64
}

func openHLSProbe(t *testing.T) *browser.Page {
	page := openShopPage(t)
	for _, path := range []string{"../web/node_modules/hls.js/dist/hls.min.js", "testdata/hls_probe.js"} {
		script, err := os.ReadFile(path)
		if os.IsNotExist(err) {
			testtool.ReportMissing(t, path)
		}
		requireNoError(t, page.Run(string(script)))
	}
	return page
}

func findMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// playURL requires that the sound is in sync, as far as a page can measure that.
func playURL(t *testing.T, page *browser.Page, name, url string, usesHLSJS bool, seconds float64) playbackReport {
	t.Helper()
	report, err := browser.Evaluate[playbackReport](page, fmt.Sprintf("playURL(%q, %t, %v)", url, usesHLSJS, seconds))
	requireNoError(t, err)
	var offsets []float64
	for _, flashTime := range report.FlashTimes {
		offset := math.Inf(1)
		for _, beepTime := range report.BeepTimes {
			offset = min(offset, math.Abs(beepTime-flashTime))
		}
		offsets = append(offsets, offset)
	}
	t.Logf("%s: offsets of the sound: %.3f", name, offsets)
	if len(report.Errors) > 0 || report.PlayedSeconds < seconds || len(offsets) < 2 || findMedian(offsets) > 0.1 {
		report.Delays = nil
		t.Errorf("%s: %+v, expected %v s with each flash at a beep", name, report, seconds)
	}
	return report
}

// decodeURL returns the frames at the times that ffprobe gives them, and the sound.
func decodeURL(t *testing.T, url, limit string) *presentation {
	// One fetch, so that both tracks of a live playlist are of the same time.
	file := t.TempDir() + "/copy.nut"
	// A live segment can start within a GOP. The copy omits those frames, and so must the probe of the input.
	requireNoError(t, os.WriteFile(file, runFFmpeg(t, nil, "-skip_frame:v nokey -i "+url+limit+" -c copy -f nut"), 0o600))
	result := &presentation{annexB: runFFmpeg(t, nil, "-i "+file+" -c:v copy -bsf:v h264_mp4toannexb -f h264")}
	sound := runFFmpeg(t, nil, "-i "+file+" -f s16le")
	result.pcm = make([]int16, len(sound)/2)
	_, _ = binary.Decode(sound, binary.LittleEndian, result.pcm) // sound has that size.
	output, err := exec.Command(testtool.FindProgram(t, "ffprobe"), "-v", "error", "-show_entries", "packet=codec_type,pts_time", "-of", "json", file).Output()
	var probe struct {
		Packets []struct {
			Type string  `json:"codec_type"`
			Time float64 `json:"pts_time,string"`
		}
	}
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(output, &probe))
	for _, packet := range probe.Packets {
		if packetTime := time.UnixMicro(int64(packet.Time * 1e6)); packet.Type == "video" {
			result.displayTimes = append(result.displayTimes, packetTime)
		} else if result.soundTime.IsZero() {
			result.soundTime = packetTime
		}
	}
	return result
}

func TestBrowserPlaysLiveHLSAReplayAndAClip(t *testing.T) {
	c := startEgressCluster(t, 2, nil)
	c.publish(egressShow, true, encodeFlashClip(t))
	page := openHLSProbe(t)
	postCue := func(id string) {
		c.callAdmin(http.MethodPost, "/cues", map[string]any{"id": id, "data": map[string]int{"lot": 7}})
	}
	path := c.waitForRecording(2)
	postCue("lot-7-open")
	openTime := time.Now()

	live := playURL(t, page, "live", c.getURL("/hls/index.m3u8"), true, 6)
	if len(live.Delays) == 0 || findMedian(live.Delays) > 5 || !slices.Contains(live.CueIDs, "lot-7-open") {
		t.Fatalf("live: the delays are %.1f s, and the cues %v", live.Delays, live.CueIDs)
	}
	t.Logf("live: %.2f s behind the capture", findMedian(live.Delays))
	postCue("lot-7-sold")
	lotSeconds := time.Since(openTime).Seconds()

	const bounds = "?start=lot-7-open&end=lot-7-sold"
	clip := playURL(t, page, "clip", c.getURL(path+"/clip.mp4"+bounds), false, 4)
	if clip.Duration < lotSeconds || clip.Duration > lotSeconds+2.5 {
		t.Errorf("the clip has %.2f s, expected the %.2f s between its cues, and at most one GOP before", clip.Duration, lotSeconds)
	}
	if replay := playURL(t, page, "replay", c.getURL(path+"/index.m3u8"), true, 6); len(replay.CueIDs) != 2 {
		t.Errorf("the replay has the cues %v", replay.CueIDs)
	}
	playURL(t, page, "live without hls.js", c.getURL("/hls/index.m3u8"), false, 4)

	// Each segment's AAC is encoded separately, and yet the tone has no click.
	for path, limit := range map[string]string{"/hls/index.m3u8": " -t 5", path + "/index.m3u8" + bounds: "", path + "/clip.mp4" + bounds: ""} {
		decoded := decodeURL(t, c.getURL(path), limit)
		decoded.checkLipSync(t, 2)
		decoded.checkTone(t, 4*time.Second)
	}
}

func TestDevServesHLSAndShowsThumbnails(t *testing.T) {
	testtool.FindProgram(t, "ffmpeg")
	dev := startDev(t, t.TempDir())
	urls := regexp.MustCompile(regexp.QuoteMeta(dev.EgressURL)+`/v1/shows/demo/\S+`).FindAllString(dev.output, -1)
	if len(urls) != 2 {
		t.Fatalf("dev has printed %v for %q", urls, dev.EgressURL)
	}
	for _, url := range urls {
		requireResponse(t, http.StatusOK, http.MethodGet, url, "", "")
	}
	page := openPage(t, dev.StatusURL)
	waitForPattern(t, "Picture of demo,320", watchExpression(page,
		`[...document.querySelectorAll("#thumbnails canvas")].map((picture) => [picture.ariaLabel, picture.width])`))
	checkLayout(t, page, "status-thumbnails")
}
