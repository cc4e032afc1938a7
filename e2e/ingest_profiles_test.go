package e2e

import (
	"bytes"
	"fmt"
	"image/jpeg"
	"net/http"
	"os"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

// profileScript starts one player with an offer and one with a pass. It takes whether the browser offers only Baseline,
// the show and the token.
const profileScript = `(async () => {
	const { addTransceiver } = RTCPeerConnection.prototype;
	RTCPeerConnection.prototype.addTransceiver = function (kind, options) {
		const transceiver = addTransceiver.call(this, kind, options);
		if (%t && kind === "video") {
			transceiver.setCodecPreferences(RTCRtpReceiver.getCapabilities(kind).codecs.filter((codec) => !/profile-level-id=(?!42)/.test(codec.sdpFmtpLine)));
		}
		return transceiver;
	};
	const { Player } = await import("/assets/player.js");
	window.tiles = [];
	for (const hasPass of [false, true]) {
		const video = document.body.appendChild(Object.assign(document.createElement("video"), { autoplay: true, muted: true }));
		const player = new Player({ gateway: location.origin, show: %q, token: %q, video, followsSize: false });
		if (hasPass) await player.prepare();
		const tile = { video, player, maxWidth: 0 };
		video.onresize = () => (tile.maxWidth = Math.max(tile.maxWidth, video.videoWidth));
		tiles.push(tile);
		player.start();
	}
	// The corner of the test pattern below its clock is red.
	window.listPictures = () => tiles.map(({ video }) => {
		const context = new OffscreenCanvas(32, 18).getContext("2d");
		context.drawImage(video, 0, 0, 32, 18);
		const [red, green, blue] = context.getImageData(1, 16, 1, 1).data;
		return red > 200 && green < 60 && blue < 60 ? video.videoWidth : "not red";
	});
})()`

func TestIngestServesHighProfileOnlyToViewersThatDecodeIt(t *testing.T) {
	c := startEgressCluster(t, 1, nil)
	cluster := sdkCluster{c.Cluster, t}
	ingest := cluster.startIngest("--renditions", "320:400,160:100")
	// This viewer offers only Baseline, and waits for the show's first keyframes.
	listFrames := mediaShow{t, c.Cluster, egressShow}.startViewer()
	streamKey := func() string { return egressShow + "?token=" + signToken(t, c.Cluster, egressShow, auth.RolePublisher) }
	ingest.startRTMPHost("rtmp", testPattern, streamKey())
	waitForFrames(t, listFrames, media.FirstVideoTrack, 1)
	c.callAdmin(http.MethodPatch, "", map[string]bool{"record": true})

	var highKeyframeCount atomic.Int64
	viewer, err := client.New(client.Options{
		Bootstrap: cluster.fetchBootstrap(), Show: egressShow, Token: c.viewerToken,
		OnFrame: func(frame client.Frame) {
			if frame.IsVideo && h264.ExceedsBaseline(frame.Data) {
				highKeyframeCount.Add(1)
			}
		},
	})
	requireNoError(t, err)
	go func() { _ = viewer.Run(t.Context()) }() // A failure shows as missing frames.
	waitForHighKeyframes := func() {
		t.Helper()
		expectedCount := highKeyframeCount.Load() + 3
		waitUntil(t, func() error {
			if count := highKeyframeCount.Load(); count < expectedCount {
				return fmt.Errorf("the SDK has %d High keyframes, expected %d", count, expectedCount)
			}
			return nil
		})
	}

	openPlayers := func(isBaselineOnly bool) playerPage {
		page := playerPage{cluster, openPage(t, c.GetGatewayURL()+"/player/")}
		requireNoError(t, page.Run(fmt.Sprintf(profileScript, isBaselineOnly, egressShow, c.viewerToken)))
		return page
	}
	baselinePage, highPage := openPlayers(true), openPlayers(false)
	waitForValue(t, highPage.Page, "listPictures()", "320,320")
	requireNoError(t, highPage.Run("tiles.forEach(({ player }) => player.setMaxBitrate(1000))"))
	waitForValue(t, highPage.Page, "listPictures()", "160,160")
	requireNoError(t, highPage.Run("tiles.forEach(({ player }) => player.setMaxBitrate(0))"))
	waitForValue(t, highPage.Page, "listPictures()", "320,320")
	waitForHighKeyframes()

	waitUntil(t, func() error {
		playlist := c.waitForBody("/hls/index.m3u8")
		if codecs := regexp.MustCompile(`avc1\.\w{4}`).FindAllString(string(playlist), -1); fmt.Sprint(slices.Sorted(slices.Values(codecs))) != "[avc1.42c0 avc1.6400]" {
			return fmt.Errorf("expected a Baseline and a High variant: %s", playlist)
		}
		return nil
	})
	_, err = jpeg.Decode(bytes.NewReader(c.waitForBody("/thumbnail.jpg?width=320")))
	requireNoError(t, err)
	clipPath := t.TempDir() + "/clip.mp4"
	requireNoError(t, os.WriteFile(clipPath, c.waitForBody(c.waitForRecording(2)+"/clip.mp4"), 0o600))
	clipVideo := runFFmpeg(t, nil, "-i "+clipPath+" -c:v copy -bsf:v h264_mp4toannexb -f h264")
	requireDecodableFrames(t, []*media.Frame{{Data: clipVideo}})
	if !h264.ExceedsBaseline(clipVideo) {
		t.Error("the clip has the Baseline profile, expected High")
	}

	requireNoError(t, ingest.startSRTHost(streamKey(), srtPassphrase))
	waitForLogCount(t, ingest.readLog, "host disconnected", 1)
	waitForHighKeyframes()
	waitForValue(t, highPage.Page, "listPictures()", "320,320")
	waitForValue(t, baselinePage.Page, "listPictures()", "160,160")
	baselinePage.requireValue("tiles.map(({ maxWidth }) => maxWidth)", "160,160")
	frames := waitForFrames(t, listFrames, media.FirstVideoTrack, len(listFrames(media.FirstVideoTrack))+15)
	requireDecodableFrames(t, frames)
	if index := slices.IndexFunc(frames, func(frame *media.Frame) bool { return h264.ExceedsBaseline(frame.Data) }); index >= 0 {
		t.Errorf("frame %d of the Baseline viewer has the High profile", index)
	}
}
