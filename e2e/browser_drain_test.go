package e2e

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// The parts of an ffmpeg command line for a host that needs little CPU time. By default, its muxer would hold the
// audio back for 10 s after the video's end.
const (
	toneInput    = "-re -f lavfi -i sine=r=48000 "
	patternInput = "-re -f lavfi -i testsrc2=s=160x90:r=%d "
	smallOutput  = "-c:a libopus -ac 2 -c:v libx264 -profile:v baseline -pix_fmt yuv420p -tune zerolatency " +
		"-force_key_frames expr:gte(t,n_forced) -max_interleave_delta 100000"
)

// playerRecorder defines startPlayer, which records what a player does in players[name].
const playerRecorder = `(async () => {
	const { Player } = await import("/assets/player.js");
	Object.assign(window, { players: {}, events: [], getTrueTime: Date.now });
	window.startPlayer = (name, show, token) => {
		const video = Object.assign(document.createElement("video"), { autoplay: true, muted: true, width: 80 });
		document.body.prepend(video);
		const record = players[name] = { video, hasFrame: false, isClosedByRelay: false, gapsMs: [], cueOffsets: [], cues: [] };
		let timestamp, emptyTime;
		const recordFrame = (_now, frame) => {
			timestamp = frame.rtpTimestamp;
			video.requestVideoFrameCallback(recordFrame);
		};
		video.requestVideoFrameCallback(recordFrame);
		video.onemptied = () => { emptyTime ??= performance.now(); };
		video.onloadedmetadata = () => {
			if (emptyTime) record.gapsMs.push(performance.now() - emptyTime);
			emptyTime = undefined;
		};
		record.player = new Player({
			gateway: location.origin, show, token, video,
			onFirstFrame: () => { record.hasFrame = true; },
			onShowStateChange: (state) => { record.showState = state; },
			onVideoMissing: (isMissing) => { record.isVideoMissing = isMissing; },
			onCue: (cue) => {
				record.cueOffsets.push(Math.abs((timestamp - cue.rtpTimestamp) | 0));
				record.cues.push({ ...cue, fireTime: getTrueTime() });
			},
			onCuesUnsupported: () => { record.lacksCues = true; },
			onStateChange: (state, error) => {
				record.isClosedByRelay ||= state === "recovering" && !record.player.peerConnection;
				events.push([Math.round(performance.now()), name, state, error].join(" "));
			},
		});
		record.player.start();
	};
	window.isBlack = async ({ video }) => {
		const poster = Object.assign(new Image(), { src: video.poster });
		const showsPoster = video.videoWidth === 0 || video.played.length === 0;
		if (showsPoster) await poster.decode();
		const context = new OffscreenCanvas(8, 8).getContext("2d");
		context.drawImage(showsPoster ? poster : video, 0, 0, 8, 8);
		return context.getImageData(0, 0, 8, 8).data.every((value, index) => index % 4 === 3 || value < 8);
	};
})()`

// playerPage is a page with any number of players, on a cluster with two relays for viewers.
type playerPage struct {
	sdkCluster
	*browser.Page
}

func openPlayerPage(t *testing.T) playerPage {
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 2, OriginCount: 1, GatewayCount: 1}}
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	page := playerPage{cluster, openPage(t, cluster.GetGatewayURL()+"/player/")}
	requireNoError(t, page.Run(playerRecorder))
	return page
}

func (p playerPage) startHost(show, inputs string) {
	mediaShow{p.t, p.Cluster, show}.startFFmpeg(inputs + smallOutput)
}

func (p playerPage) startPlayer(name, show string) {
	token := signToken(p.t, p.Cluster, show, auth.RoleViewer)
	requireNoError(p.t, p.Run(fmt.Sprintf("startPlayer(%q, %q, %q)", name, show, token)))
}

func (p playerPage) waitUntilTrue(expression string) {
	p.t.Helper()
	waitForValue(p.t, p.Page, expression, "true")
}

func (p playerPage) requireValue(expression, expected string) {
	p.t.Helper()
	actual, err := browser.Evaluate[string](p.Page, "Promise.resolve("+expression+").then(String)")
	if err != nil || actual != expected {
		p.t.Errorf("%s = %q, expected %q: %v", expression, actual, expected, err)
	}
}

// drainRelays restarts one relay after the other, so that each player moves at least once.
func (p playerPage) drainRelays() {
	for _, relay := range p.ListNodes(config.RoleRelay, "") {
		if relay.Config.Relay.OriginOnly {
			continue
		}
		p.waitUntilTrue("Object.values(players).every(({ player }) => player.isPrepared)")
		requireNoError(p.t, relay.Stop(newContext(p.t)))
		p.waitUntilTrue(`Object.values(players).every(({ player }) => player.state === "connected")`)
		requireNoError(p.t, relay.Start())
		requireNoError(p.t, relay.WaitUntilReady(newContext(p.t)))
	}
}

// It is not parallel, because a starved browser misses the drain's deadline of 5 s.
func TestPlayerKeepsPictureAndSoundThroughDrains(t *testing.T) {
	page := openPlayerPage(t)
	for _, show := range []string{"slides", "radio", "stoppedVideo", "absentHost", "notStarted"} {
		page.startPlayer(show, show)
	}
	page.startPlayer("paused", "slides")
	page.startHost("slides", fmt.Sprintf(patternInput, 1))
	page.startHost("radio", toneInput)
	page.startHost("stoppedVideo", toneInput+"-t 4.2 "+fmt.Sprintf(patternInput, 15)) // The last GOP has 3 frames.
	page.startHost("absentHost", "-t 4 "+fmt.Sprintf(patternInput, 15))
	page.waitUntilTrue(`players.absentHost.showState === "host_reconnecting" && players.radio.video.currentTime > 0 &&
		["slides", "paused", "stoppedVideo", "absentHost"].every((name) => players[name].hasFrame)`)
	requireNoError(t, page.Run("players.paused.video.pause(); players.radio.gapsMs = []"))
	page.drainRelays()

	requireNoError(t, page.Run("window.soundTime = players.stoppedVideo.video.currentTime"))
	time.Sleep(2 * time.Second) // A wrong first frame or a wrong restart comes within that time.
	for expression, expected := range map[string]string{
		"players.slides.isClosedByRelay":                     "false",
		"players.stoppedVideo.isClosedByRelay":               "false",
		"players.stoppedVideo.video.currentTime > soundTime": "true",
		"isBlack(players.stoppedVideo)":                      "false",
		"isBlack(players.absentHost)":                        "false",
		"isBlack(players.paused)":                            "false",
		"players.notStarted.hasFrame":                        "false",
		"players.paused.video.paused":                        "true",
		"Math.min(...players.radio.gapsMs) < 800":            "true",
	} {
		page.requireValue(expression, expected)
	}

	events, err := browser.Evaluate[string](page.Page, `events.join("\n")`)
	requireNoError(t, err)
	t.Logf("state changes:\n%s", events)
	checkLayout(t, page.Page, "players-after-drain")

	// Video that begins later joins the sound.
	page.startHost("stoppedVideo", toneInput+"-re -f lavfi -i testsrc2=s=320x180:r=15 ")
	waitForValue(t, page.Page, "players.stoppedVideo.video.videoWidth", "320")
	requireNoError(t, page.Run("players.paused.video.play()"))
	page.waitUntilTrue("players.paused.video.currentTime > 1")
}

func TestPlayerStaysConnectedInADrainWithoutMedia(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	page.startPlayer("early", sdkShow)
	page.waitUntilTrue("Boolean(window.firstPeer = players.early.player.peerConnection)")
	page.drainRelays()
	page.waitUntilTrue("![undefined, firstPeer].includes(players.early.player.peerConnection)")
	page.requireValue(`events.filter((event) => event.includes("recovering"))`, "")

	// A move that fails is an interruption.
	requireNoError(t, page.Run(`RTCPeerConnection.prototype.setRemoteDescription = () => Promise.reject(new Error("injected"));
		Object.defineProperty(RTCDtlsTransport.prototype, "state", { get: () => "closed" }); 0`))
	waitForValue(t, page.Page, "players.early.player.state", "recovering")
}

func TestPlayerFiresCuesByTheSessionOnScreen(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	page.startHost(sdkShow, fmt.Sprintf(patternInput, 15))
	for index := range 3 {
		page.startPlayer(fmt.Sprint(index), sdkShow)
	}
	page.waitUntilTrue("Object.values(players).every(({ hasFrame }) => hasFrame)")
	isDone := make(chan struct{})
	var poster sync.WaitGroup
	poster.Go(func() {
		for index := 0; ; index++ {
			select {
			case <-isDone:
				return
			case <-time.After(100 * time.Millisecond):
				page.postCue(page.GetNode("gateway-1"), fmt.Sprint("cue-", index), "0", 10)
			}
		}
	})
	defer poster.Wait()
	defer close(isDone)
	page.drainRelays()
	// The timestamps of two sessions differ by hours.
	const maxOffset = 60 * 90_000
	waitForValue(t, page.Page, fmt.Sprintf(`Object.values(players).map(({ cueOffsets }) =>
		cueOffsets.length > 10 && cueOffsets.filter((offset) => offset > %d).length)`, maxOffset), "0,0,0")
}
