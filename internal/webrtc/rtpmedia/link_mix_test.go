package rtpmedia

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
)

// mobileLinks are the link classes of scenarios/showtime.toml, without stalls and bursts.
var mobileLinks = []struct {
	name string
	link.Parameters
}{
	{"wifi", link.Parameters{RTT: 25 * millisecond, Jitter: 5 * millisecond, LossPercent: 0.5, DownKbps: 30_000, UpKbps: 5000, BufferBytes: 200_000}},
	{"cell_good", link.Parameters{RTT: 55 * millisecond, Jitter: 10 * millisecond, LossPercent: 1, DownKbps: 15_000, UpKbps: 3000, BufferBytes: 400_000}},
	{"cell_weak", link.Parameters{RTT: 110 * millisecond, Jitter: 20 * millisecond, LossPercent: 3, DownKbps: 5000, UpKbps: 1000, BufferBytes: 48_000, MTU: 1280, IPv6: true}},
	{"cell_edge", link.Parameters{RTT: 200 * millisecond, Jitter: 30 * millisecond, LossPercent: 5, DownKbps: 3000, UpKbps: 500, BufferBytes: 300_000}},
}

var linkMixViewers = flag.Int("viewers", 8, "viewers per link class in TestLinkMix")

// TestLinkMix logs, with -v, the virtual-time figures of journal/webrtc-egress.md.
func TestLinkMix(t *testing.T) {
	const watchTime = 15 * time.Second
	viewerCount := *linkMixViewers
	for _, class := range mobileLinks {
		for index, parameters := range []Parameters{newTestParameters(), newParametersWithoutTransportCC()} {
			var firstFrameTimes, liveDelays []time.Duration
			var byteCount uint64
			for seed := range uint64(viewerCount) {
				s := newSimulation(t, standardShow)
				s.runFor(2*time.Second + time.Duration(seed)*2*time.Second/time.Duration(viewerCount))
				joinTime := s.Now()
				s.joinViewer(parameters, class.Parameters, seed)
				s.runFor(5 * time.Second)
				startFrameCount, startByteCount := len(s.verifyVideo()), s.sender.GetStatistics().ByteCount
				s.runFor(watchTime)
				frames := s.verifyVideo()
				firstFrameTimes = append(firstFrameTimes, frames[0].ArrivalTime.Sub(joinTime))
				for _, frame := range frames[startFrameCount:] {
					liveDelays = append(liveDelays, frame.getLiveDelay().Round(millisecond))
				}
				byteCount += s.sender.GetStatistics().ByteCount - startByteCount
			}
			slices.Sort(firstFrameTimes)
			slices.Sort(liveDelays)
			name := class.name + []string{" transport-cc", " reports"}[index]
			deliveredShare, highDelay := float64(len(liveDelays))/(float64(viewerCount)*30*watchTime.Seconds()), liveDelays[len(liveDelays)*95/100]
			t.Logf("%-22s first frame p50 %v, max %v; live delay p50 %v, p95 %v; frames %.1f%%; %.0f kbit/s", name, firstFrameTimes[viewerCount/2],
				getLast(firstFrameTimes), liveDelays[len(liveDelays)/2], highDelay, 100*deliveredShare, float64(byteCount)*8/1000/float64(viewerCount)/watchTime.Seconds())
			requireBetween(t, name+": share of frames delivered", deliveredShare, 0.98, 1.02)
			requireBetween(t, name+": live delay p95", highDelay, 0, time.Second)
		}
	}
}

// A buffer overflow limits the pacing gain to about 1.05, which is less than late timers cost.
func TestLateTimersDoNotCollapseTheCapacityEstimate(t *testing.T) {
	const wakeIntervalMs, durationMs = 6, 20_000
	for seed := range uint64(8) {
		parameters := mobileLinks[2].Parameters
		parameters.BufferBytes = 10_000 + 2000*int(seed)
		s := newSimulation(t, standardShow)
		s.tracks[0].isSilent = true
		s.runFor(3 * time.Second)
		s.joinViewer(newTestParameters(), parameters, seed)
		s.sender.SetInitialRTT(parameters.RTT)
		minBitrate := s.sender.GetStatistics().Bitrate
		for elapsedMs := range durationMs {
			s.isSenderPaused = elapsedMs%wakeIntervalMs != 0
			s.runFor(millisecond)
			minBitrate = min(minBitrate, s.sender.GetStatistics().Bitrate)
		}
		if minBitrate < 2_000_000 {
			t.Errorf("buffer of %d bytes: the estimate of a 5 Mbit/s link fell to %d bit/s, below the stream's bitrate", parameters.BufferBytes, minBitrate)
		}
	}
}
