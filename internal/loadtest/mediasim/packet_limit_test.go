package mediasim

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media/source"
)

// A viewer of this show needs about 30 packets a second. A full queue adds 400 ms and heavy loss, which call for parity.
func TestThinShowRecoversBehindALimitOfPackets(t *testing.T) {
	t.Parallel()
	const (
		viewerCount, surgeCount, packetRate = 30, 120, 60
		surgeTime, recoveredTime, endTime   = 10 * second, 30 * second, 40 * second
	)
	video, err := source.NewSynthetic(source.SyntheticOptions{Kbps: 64, FPS: 10, MinKeyframeBytes: 2500})
	if err != nil {
		t.Fatal(err)
	}
	encoder, err := source.NewSyntheticAudio(video, 8)
	if err != nil {
		t.Fatal(err)
	}
	show := RecordShow(encoder, endTime)
	uplink := Uplink{Bottleneck: link.NewPacketBottleneck(origin, viewerCount*packetRate, 400*millisecond), End: endTime}
	var trials []Trial
	for index := range viewerCount + surgeCount {
		trial := Trial{
			Seed: deriveSeed(*seedOffset, index), Show: show, Link: goodLink, Uplink: uplink,
			JoinTime: 3*second + time.Duration(index)*20*millisecond, EndTime: endTime,
		}
		if index >= viewerCount {
			trial.JoinTime, trial.EndTime = trial.JoinTime+surgeTime-3*second, 2*surgeTime
		}
		trials = append(trials, trial)
	}
	results := RunGroup(trials)[:viewerCount]
	for _, result := range results {
		if result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	loads := uplink.Bottleneck.LoadRatios()
	if peak := slices.Max(loads); peak < 2 {
		t.Fatalf("the surge's load = %.2f, expected at least 2", peak)
	}
	checkAtMost(t, "load after the surge", slices.Max(loads[recoveredTime/second:]), 0.7)
	totals := sumExperience(recoveredTime, results...)
	checkAtMost(t, "ms of damaged audio a minute after the surge", totals.AudioDamageMsPerMinute(), 100)
}
