package e2e

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// mixedAudience is one SDK viewer and one Chromium player of sdkShow.
type mixedAudience struct {
	cluster                sdkCluster
	viewer                 *client.Viewer
	page                   *browser.Page
	videoCount, audioCount atomic.Int64
}

func (c sdkCluster) startMixedAudience() *mixedAudience {
	audience := &mixedAudience{cluster: c}
	token := signToken(c.t, c.Cluster, sdkShow, auth.RoleViewer)
	countFrame := func(frame client.Frame) {
		if frame.IsVideo {
			audience.videoCount.Add(1)
		} else {
			audience.audioCount.Add(1)
		}
	}
	viewer, err := client.New(client.Options{
		Bootstrap: c.fetchBootstrap(), Show: sdkShow, Token: token, OnFrame: countFrame,
	})
	requireNoError(c.t, err)
	go func() { _ = viewer.Run(c.t.Context()) }() // A failure shows as missing frames.
	audience.viewer = viewer

	audience.page = openPage(c.t, gateway.BuildPlayerURL(c.GetGatewayURL(), sdkShow, token))
	requireNoError(c.t, audience.page.Run(`{
		window.frameCount = 0;
		const countFrame = () => {
			window.frameCount++;
			document.querySelector("video").requestVideoFrameCallback(countFrame);
		};
		countFrame();
	}`))
	return audience
}

// measurePlayedTimes returns the SDK's video, the SDK's audio and Chromium's video, at 30 and 50 frames a second.
func (a *mixedAudience) measurePlayedTimes() [3]time.Duration {
	browserCount, err := browser.Evaluate[int64](a.page, "window.frameCount")
	requireNoError(a.cluster.t, err)
	return [3]time.Duration{
		time.Duration(a.videoCount.Load()) * time.Second / 30,
		time.Duration(a.audioCount.Load()) * time.Second / 50,
		time.Duration(browserCount) * time.Second / 30,
	}
}

// requirePlayback requires that each viewer plays on, and misses less than a stranded viewer does.
func (a *mixedAudience) requirePlayback(situation string) {
	const (
		// playTime exceeds ffmpeg's GOP plus a playout buffer, so cached frames cannot satisfy it.
		playTime     = 10 * time.Second
		strandedTime = 10 * time.Second
	)
	t := a.cluster.t
	t.Helper()
	initial := a.measurePlayedTimes()
	for startTime := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		played := a.measurePlayedTimes()
		for index := range played {
			played[index] -= initial[index]
		}
		elapsed := time.Since(startTime)
		summary := fmt.Sprintf("%s: SDK video, SDK audio and Chromium played %v in %v", situation, played, elapsed)
		if min(played[0], played[1], played[2]) >= playTime {
			t.Log(summary)
			return
		}
		if elapsed > playTime+strandedTime {
			t.Fatalf("%s, expected %v each", summary, playTime)
		}
	}
}

func (a *mixedAudience) findSDKRelay() *localcluster.Node {
	return a.cluster.findRelay(a.viewer.GetStatistics().Relay)
}

func (a *mixedAudience) findBrowserRelay() *localcluster.Node {
	var relays []*localcluster.Node
	waitUntil(a.cluster.t, func() error {
		relays = nil
		for _, relay := range a.cluster.ListNodes(config.RoleRelay, "") {
			if count, _ := relay.GetMetric(a.cluster.t.Context(), `liverelay_sessions{kind="whep"}`); count > 0 {
				relays = append(relays, relay)
			}
		}
		if len(relays) != 1 {
			return fmt.Errorf("%d relays have a WHEP session, expected 1", len(relays))
		}
		return nil
	})
	return relays[0]
}

func TestLossyFFmpegShowSurvivesIsolationAndColdStart(t *testing.T) {
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 3, OriginCount: 1, GatewayCount: 1}}
	nodes, network := startClusterWithNetwork(t, localcluster.Options{Regions: regions})
	cluster := sdkCluster{nodes, t}
	uplink := hostLink{parameters: link.Parameters{RTT: 50 * time.Millisecond, LossPercent: 2}}
	mediaShow{t, nodes, sdkShow}.startFFmpegOverLink(ffmpegDefaults, uplink)
	audience := cluster.startMixedAudience()
	waitForMovingVideo(t, audience.page)
	audience.requirePlayback("before any fault")

	for _, findRelay := range []func() *localcluster.Node{audience.findSDKRelay, audience.findBrowserRelay} {
		relay := findRelay()
		restore := network.IsolateNode(relay)
		audience.requirePlayback(relay.Name + " is isolated")
		restore()
		requireNoError(t, cluster.WaitUntilReady(newContext(t)))
	}

	cluster.restartNodes([]string{"gateway-1"}, []string{"store-1"})
	audience.requirePlayback("all relays and two stores have restarted")
}
