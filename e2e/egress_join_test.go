package e2e

import (
	"fmt"
	"testing"

	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/media/source"
)

// The GOP has 10 s, so at least two of the joins are seconds before the next keyframe.
func TestBuiltInHLSPlayerJoinsInTheMiddleOfAGOP(t *testing.T) {
	c := startEgressCluster(t, 2, nil)
	c.publish(egressShow, true, source.NewClip(
		runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=64x64:r=30:d=10 -c:v libx264 -profile:v baseline -x264-params keyint=300:scenecut=0 -f h264"),
		runFFmpeg(t, nil, "-f lavfi -i sine=r=48000:d=10 -ac 2 -c:a libopus -page_duration 20000 -f ogg")))
	page := openHLSProbe(t)
	c.waitForRecording(2)
	const seconds = 2.5
	for join := range 4 {
		report, err := browser.Evaluate[playbackReport](page, fmt.Sprintf("playURL(%q, false, %v)", c.getURL("/hls/index.m3u8"), seconds))
		requireNoError(t, err)
		if len(report.Errors) > 0 || report.PlayedSeconds < seconds {
			t.Errorf("join %d: %+v, expected %v s without errors", join, report, seconds)
		}
	}
}
