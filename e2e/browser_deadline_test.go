package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// Without the deadline, Chromium would be at about 150 ms and the SDK at 850 ms.
func TestChromiumsPixelsAndTheSDKMeetTheDeadline(t *testing.T) {
	const delay, tolerance, cueCount = 1400 * time.Millisecond, 200 * time.Millisecond, 5
	directory := t.TempDir()
	testbed, err := browser.StartTestbed(t.Context(), getBinaryPath("liverelay"), testtool.FindProgram(t, "chromium"), directory)
	requireNoError(t, err)
	t.Cleanup(testbed.Close)
	viewers, err := testbed.MeasureAuction(t.Context(), browser.AuctionOptions{
		PresentationDelay: delay, CameraWidth: 320, CameraHeight: 180, WarmupDuration: 8 * time.Second, CueCount: cueCount,
		ViewerLinks: []browser.NamedLink{{Name: "wifi", Parameters: link.Parameters{RTT: 30 * time.Millisecond}}},
	}, directory)
	requireNoError(t, err)
	delays := slices.Sorted(slices.Values(viewers[0].FrameDelays))
	if len(delays) == 0 || (delays[len(delays)/2]-delay).Abs() > tolerance {
		t.Errorf("the times from the camera to the screen are %v, expected a median near %v", delays, delay)
	}
	spreads := slices.Sorted(slices.Values(browser.ListCueSpreads(viewers, cueCount)))
	if spreads[cueCount/2] > 1000*tolerance.Seconds() || spreads[cueCount-1] > 1000*delay.Seconds() {
		t.Errorf("the viewers' cues are %.0f ms apart, expected each cue, and a median of at most %v", spreads, tolerance)
	}
}

func TestPlayerAndPublisherGiveTheServersTimeOnAWrongClock(t *testing.T) {
	page := openPlayerPage(t)
	requireNoError(t, page.Run("Date.now = () => getTrueTime() - 3_600_000; 0"))
	page.startCameraPublisherWithDelay(`[window.camera = createCamera("#f00")]`, 900)
	page.startPlayer("viewer", sdkShow)
	requireNoError(t, page.Run("window.isNear = (value, expected) => Math.abs(value - expected) < 150; 0"))
	page.waitUntilTrue(`(({ player }) => player.presentationDelayMs === 900 && isNear(player.delayMs, 900) &&
		isNear(player.getServerTime(), getTrueTime()) && isNear(player.captureTime, getTrueTime() - 900) &&
		isNear(player.connection.prepareReport().report.delay_ms, 900))(players.viewer)`)

	// requireCue checks that a cue's times are true, and that it has waited for the deadline.
	requireCue := func(id, name string) {
		t.Helper()
		startTime := time.Now()
		page.requireCueStored(page.GetNode("gateway-1"), id, "0", 60)
		page.waitUntilTrue(fmt.Sprintf(`[players.%s.cues, publisherCues].every((cues) => cues.at(-1)?.id === %q)`, name, id))
		page.requireValue(fmt.Sprintf(`(({ postedAt, ageMs, fireTime }) => [
			postedAt >= %d && postedAt === publisherCues.at(-1).postedAt, isNear(postedAt + ageMs, fireTime), ageMs > 600 && ageMs < 2500,
		])(players.%s.cues.at(-1))`, startTime.UnixMilli(), name), "true,true,true")
	}
	requireCue("with-video", "viewer")
	page.waitUntilTrue("isNear(publisher.getServerTime(), getTrueTime())")
	requireNoError(t, page.Run("players.viewer.video.pause()"))
	requireCue("while-paused", "viewer")
	requireNoError(t, page.Run("players.viewer.video.play(), camera.stop()"))
	page.waitUntilTrue("players.viewer.isVideoMissing")
	requireCue("without-video", "viewer")
	page.startPlayer("joiner", sdkShow)
	waitForValue(t, page.Page, "players.joiner.cues.map(({ id }) => id)", "with-video,while-paused,without-video")
	requireCue("after-the-join", "joiner")

	requireNoError(t, page.Run("window.previousPeer = publisher.peerConnection; publisher.connection.isOnPreviousNetwork = true; publisher.notifyNetworkChange()"))
	page.waitUntilTrue("publisher.peerConnection !== previousPeer")
	page.requireCueStored(page.GetNode("gateway-1"), "next-session", "0", 60)
	waitForValue(t, page.Page, "publisherCues.map(({ id }) => id)", "with-video,while-paused,without-video,after-the-join,next-session")
}

func TestPublishersSmallestRenditionHasTwiceTheKeyframes(t *testing.T) {
	show := startMediaShow(t)
	page := openPage(t, show.cluster.GetGatewayURL()+"/publish/")
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const { Publisher } = await import("/assets/publisher.js");
		const stream = await navigator.mediaDevices.getUserMedia({ video: { width: 640, height: 360 } });
		const publisher = new Publisher({ gateway: location.origin, show: %q, token: %q, stream });
		publisher.start();
		const countKeyframes = async () => {
			const reports = [...((await publisher.peerConnection?.getStats())?.values() ?? [])];
			return ["q", "h"].map((rid) => reports.find((report) => report.rid === rid)?.keyFramesEncoded);
		};
		window.measureKeyframeRates = async () => {
			const before = await countKeyframes();
			await new Promise((resolve) => setTimeout(resolve, 4000));
			return (await countKeyframes()).map((count, index) => Math.round((count - before[index]) / 4));
		};
	})()`, show.name, signToken(t, show.cluster, show.name, auth.RolePublisher))))
	waitForValue(t, page, "measureKeyframeRates()", "2,1")
}
