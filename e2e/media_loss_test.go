package e2e

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

var lossyUplink = hostLink{parameters: link.Parameters{RTT: 50 * time.Millisecond, LossPercent: 5}}

// sumRelayMetric adds up a metric of all relays.
func (s mediaShow) sumRelayMetric(name string) (sum float64) {
	for _, relay := range s.cluster.ListNodes(config.RoleRelay, "") {
		value, err := relay.GetMetric(s.t.Context(), name)
		requireNoError(s.t, err)
		sum += value
	}
	return sum
}

// requireRepairedVideo plays frameCount frames, and fails if the origin has dropped one since the start. It
// reads no clock, so the result does not depend on the speed of the machine.
func (s mediaShow) requireRepairedVideo(frameCount int) {
	s.t.Helper()
	const droppedFrames = "liverelay_whip_dropped_frames_total"
	listFrames := s.startViewer()
	waitForFrames(s.t, listFrames, media.FirstVideoTrack, 60) // The metrics lag by up to 1 s.
	initialDropCount := s.sumRelayMetric(droppedFrames)
	frames := waitForFrames(s.t, listFrames, media.FirstVideoTrack, frameCount)
	dropCount := s.sumRelayMetric(droppedFrames) - initialDropCount
	if repairCount := s.sumRelayMetric("liverelay_whip_repaired_packets_total"); dropCount > 0 || repairCount == 0 {
		s.t.Errorf("%v frames dropped and %v packets repaired, expected only repairs", dropCount, repairCount)
	}
	requireDecodableFrames(s.t, frames)
}

func TestFFmpegPublishesOverLossyLink(t *testing.T) {
	t.Parallel()
	show := startMediaShow(t)
	show.startFFmpegOverLink(ffmpegDefaults, lossyUplink)
	show.requireRepairedVideo(300)
}

func TestChromiumPublishesOverLossyLink(t *testing.T) {
	show := startMediaShow(t)
	show.launchStockPeer().connect(signaling.WHIP, "mediaProbe.createHostOffer(1)", lossyUplink.parameters)
	show.requireRepairedVideo(150)
}

func TestPublishRetriesItsFirstHandshakeAndRepairsLoss(t *testing.T) {
	t.Parallel()
	show := startMediaShow(t)
	var isBlocked atomic.Bool
	isBlocked.Store(true)
	uplink := hostLink{parameters: lossyUplink.parameters, countCopies: func(link.Direction, []byte) int {
		if isBlocked.Load() {
			return 0
		}
		return 1
	}}
	readLog := show.startPublisherAt(uplink.startGatewayProxy(t, show.cluster.GetGatewayURL()), "--kbps 500")
	waitUntil(t, func() error {
		if log := readLog(); !strings.Contains(log, "publisher reconnects") {
			return fmt.Errorf("log = %q, expected a reconnect", log)
		}
		return nil
	})
	isBlocked.Store(false)
	show.requireRepairedVideo(200)
}

// A handshake with ffmpeg has these DTLS datagrams: three copies of the ClientHello, ffmpeg's first flight,
// the relay's Finished and ffmpeg's Finished. Its first keyframe follows a sender report.
func TestFFmpegSurvivesHandshakeFaults(t *testing.T) {
	t.Parallel()
	cluster := startMediaShow(t).cluster
	hosts := map[mediaShow]*ffmpegHost{}
	for name, fault := range map[string]struct{ datagramIndex, copyCount int }{
		"lost-client-hello":         {1, 0},
		"lost-server-flight":        {3, 0},
		"lost-client-finished":      {4, 0},
		"duplicate-client-finished": {4, 2},
		"lost-server-finished":      {5, 0},
		"lost-first-keyframe":       {7, 0},
	} {
		index := -1
		countCopies := func(_ link.Direction, datagram []byte) int {
			if peer.IsSTUN(datagram) {
				return 1
			}
			index++
			if index == fault.datagramIndex {
				return fault.copyCount
			}
			return 1
		}
		// With a single keyframe, a host that starts badly cannot recover later.
		const arguments = "-re -f lavfi -i color=s=64x64:r=30 -tune zerolatency -g 9999"
		show := mediaShow{t, cluster, name}
		uplink := hostLink{parameters: link.Parameters{RTT: 50 * time.Millisecond}, countCopies: countCopies}
		hosts[show] = show.startFFmpegOverLink(arguments, uplink)
	}
	for show, host := range hosts {
		t.Log("waiting for the show", show.name)
		waitForFrames(t, show.startViewer(), media.FirstVideoTrack, 60)
		if count := host.exitCount.Load(); count > 0 {
			t.Errorf("%s: ffmpeg exited %d times", show.name, count)
		}
	}
}
