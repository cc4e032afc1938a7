package e2e

import (
	_ "embed"
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/support/testtool"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

//go:embed testdata/media_probe.js
var mediaProbeScript string

// rtcStatistics holds fields of the W3C RTCStats dictionaries.
type rtcStatistics struct {
	FramesDecoded, FreezeCount, TotalFreezesDuration, PLICount, PacketsReceived, PacketsLost, BytesReceived         float64
	JitterBufferDelay, JitterBufferEmittedCount, FramesEncoded, AvailableOutgoingBitrate, EstimatedPlayoutTimestamp float64
}

const inboundVideo, inboundAudio = "inbound-rtp video", "inbound-rtp audio"

// stockPeer is a plain RTCPeerConnection in Chromium.
type stockPeer struct {
	mediaShow
	page *browser.Page
}

func (s mediaShow) launchStockPeer() stockPeer {
	page, err := browser.Launch(s.t.Context(), testtool.FindProgram(s.t, "chromium"))
	requireNoError(s.t, err)
	s.t.Cleanup(page.Close)
	requireNoError(s.t, page.Navigate(s.cluster.GetGatewayURL()+"/v1/bootstrap")) // Any secure context will do.
	peer := stockPeer{s, page}
	evaluateInPeer[bool](peer, mediaProbeScript+"true")
	return peer
}

func evaluateInPeer[T any](p stockPeer, expression string) T {
	p.t.Helper()
	value, err := browser.Evaluate[T](p.page, expression)
	requireNoError(p.t, err)
	return value
}

// connect signals the offer that expression returns, and routes the media through an emulated link, over UDP.
func (p stockPeer) connect(protocol signaling.Protocol, expression string, parameters link.Parameters) {
	url, token := p.getEndpoint(protocol)
	request, err := http.NewRequestWithContext(newContext(p.t), http.MethodPost, url, strings.NewReader(evaluateInPeer[string](p, expression)))
	requireNoError(p.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {signaling.SDPMediaType}}
	response, err := http.DefaultClient.Do(request)
	requireNoError(p.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusCreated {
		p.t.Fatalf("POST: %s, %v: %s", response.Status, err, body)
	}
	bridge, err := browser.StartBridge(p.t.Context())
	requireNoError(p.t, err)
	bridge.SwitchNetwork(parameters, 1)
	answer := regexp.MustCompile(`a=candidate:.* tcptype .*\n`).ReplaceAllString(string(body), "")
	for _, relay := range p.cluster.ListNodes(config.RoleRelay, "") {
		address, err := bridge.Listen(relay.Config.Relay.Listen.AddrPort)
		requireNoError(p.t, err)
		answer = strings.ReplaceAll(answer, fmt.Sprintf(" %d typ", relay.Config.Relay.Listen.Port()), fmt.Sprintf(" %d typ", address.Port()))
	}
	evaluateInPeer[bool](p, fmt.Sprintf("mediaProbe.applyAnswer(%q)", answer))
}

func (p stockPeer) startPlayback(parameters link.Parameters) {
	p.connect(signaling.WHEP, "mediaProbe.createViewerOffer()", parameters)
	p.waitForStatistics(func(statistics map[string]rtcStatistics) bool { return statistics[inboundVideo].FramesDecoded > 0 })
}

func (p stockPeer) getStatistics() map[string]rtcStatistics {
	return evaluateInPeer[map[string]rtcStatistics](p, "mediaProbe.getStatistics()")
}

func (p stockPeer) waitForStatistics(isExpected func(map[string]rtcStatistics) bool) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		if statistics := p.getStatistics(); !isExpected(statistics) {
			return fmt.Errorf("statistics: %+v", statistics)
		}
		return nil
	})
}

// measurePlayback logs an interval of playback, and returns its video frame and audio packet counts.
func (p stockPeer) measurePlayback(duration time.Duration) (videoCount, audioCount float64) {
	start := p.getStatistics()
	time.Sleep(duration)
	end := p.getStatistics()
	before, after := start[inboundVideo], end[inboundVideo]
	videoCount, audioCount = after.FramesDecoded-before.FramesDecoded, end[inboundAudio].PacketsReceived-start[inboundAudio].PacketsReceived
	p.t.Logf("in %v: %.0f frames, %.0f audio packets, %.0f kbit/s, jitter buffer %.0f ms, %.0f freezes (%.2f s), %.0f PLIs", duration, videoCount, audioCount,
		(after.BytesReceived-before.BytesReceived)/125/duration.Seconds(),
		1000*(after.JitterBufferDelay-before.JitterBufferDelay)/(after.JitterBufferEmittedCount-before.JitterBufferEmittedCount),
		after.FreezeCount-before.FreezeCount, after.TotalFreezesDuration-before.TotalFreezesDuration, after.PLICount-before.PLICount)
	return videoCount, audioCount
}

func TestChromiumCatchesUpFromTheCachedKeyframe(t *testing.T) {
	show := startMediaShow(t)
	peer := show.launchStockPeer()
	show.startPublisher("--gop 100s")
	listFrames := show.startViewer()
	waitForFrames(t, listFrames, media.FirstVideoTrack, 120)
	peer.startPlayback(link.Parameters{RTT: 40 * time.Millisecond, DownKbps: 15_000})
	startTime := time.Now()
	peer.waitForStatistics(func(statistics map[string]rtcStatistics) bool {
		return len(listFrames(media.FirstVideoTrack))-int(statistics[inboundVideo].FramesDecoded) <= 15
	})
	t.Logf("within 500 ms of live after %v: %+v", time.Since(startTime), peer.getStatistics()[inboundVideo])
	peer.measurePlayback(3 * time.Second)
}

func TestChromiumPlaysAudioAndVideoInSync(t *testing.T) {
	show := startMediaShow(t)
	show.startFFmpeg("-re -f lavfi -i color=s=160x90:r=30,negate=enable='lt(mod(t,1),0.2)'[out0];aevalsrc='0.5*sin(2000*t)*lt(mod(t,1),0.2)':s=48000:n=960[out1] " +
		"-c:v libx264 -profile:v baseline -pix_fmt yuv420p -tune zerolatency -g 150 -c:a libopus -ac 2")
	peer := show.launchStockPeer()
	waitForFrames(t, show.startViewer(), media.FirstVideoTrack, 45)
	peer.startPlayback(link.Parameters{RTT: 40 * time.Millisecond})
	waitUntil(t, func() error {
		delays := evaluateInPeer[[]float64](peer, "mediaProbe.measureSync(3500)")
		statistics := peer.getStatistics()
		reportedDelay := statistics[inboundAudio].EstimatedPlayoutTimestamp - statistics[inboundVideo].EstimatedPlayoutTimestamp
		summary := fmt.Sprintf("flashes follow their beeps by %.0f ms; by the sender reports, %.0f ms", delays, reportedDelay)
		t.Log(summary)
		if slices.Sort(delays); len(delays) < 3 || math.Abs(delays[len(delays)/2]) > 100 || math.Abs(delays[len(delays)/2]-reportedDelay) > 50 {
			return fmt.Errorf("%s; expected a median within 100 ms of 0 and 50 ms of the reports", summary)
		}
		return nil
	})
}

func TestChromiumPlaysOnWeakLinks(t *testing.T) {
	cluster := startMediaShow(t).cluster
	for name, testCase := range map[string]struct {
		publisher          string
		link               link.Parameters
		minVideo, minAudio float64
	}{
		"lossy":         {"", link.Parameters{RTT: 110 * time.Millisecond, LossPercent: 3, DownKbps: 5000, BufferBytes: 48_000, MTU: 1280, IPv6: true}, 170, 270},
		"simulcast":     {"--kbps 300,2000", link.Parameters{RTT: 60 * time.Millisecond, DownKbps: 800, BufferBytes: 60_000}, 170, 0},
		"one-rendition": {"", link.Parameters{RTT: 60 * time.Millisecond, DownKbps: 600, BufferBytes: 60_000}, 30, 285},
	} {
		t.Run(name, func(t *testing.T) {
			show := mediaShow{t, cluster, name}
			show.startPublisher(testCase.publisher)
			peer := show.launchStockPeer()
			waitForFrames(t, show.startViewer(), media.FirstVideoTrack, 30)
			peer.startPlayback(testCase.link)
			waitUntil(t, func() error {
				if videoCount, audioCount := peer.measurePlayback(6 * time.Second); videoCount < testCase.minVideo || audioCount < testCase.minAudio {
					return fmt.Errorf("%v frames and %v audio packets, expected %v and %v", videoCount, audioCount, testCase.minVideo, testCase.minAudio)
				}
				return nil
			})
		})
	}
}

func TestChromiumSimulcastHostRampsUp(t *testing.T) {
	show := startMediaShow(t)
	peer := show.launchStockPeer()
	peer.connect(signaling.WHIP, "mediaProbe.createHostOffer(3)", link.Parameters{RTT: 40 * time.Millisecond, LossPercent: 1})
	startTime := time.Now()
	peer.waitForStatistics(func(statistics map[string]rtcStatistics) bool {
		return statistics["candidate-pair"].AvailableOutgoingBitrate > 1e6 && statistics["outbound-rtp video r2"].FramesEncoded > 0
	})
	t.Logf("all layers after %v, at an estimate of %.0f bit/s", time.Since(startTime), peer.getStatistics()["candidate-pair"].AvailableOutgoingBitrate)
	requireDecodableFrames(t, waitForFrames(t, show.startViewer(), media.FirstVideoTrack, 100))
}
