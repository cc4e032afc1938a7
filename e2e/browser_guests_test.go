package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// guestRecorder defines startClient, which starts a Player, or a Publisher with a small camera, as clients[name].
const guestRecorder = `(async () => {
	const [{ Player }, { Publisher }] = await Promise.all([import("/assets/player.js"), import("/assets/publisher.js")]);
	const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width: 160, height: 90, frameRate: 15 } });
	const createVideo = () => document.body.appendChild(Object.assign(document.createElement("video"), { style: "width: 80px" }));
	// A guest's session is the one that has received the track of a sound-only element.
	const elements = new Set(), peers = [], { play } = HTMLMediaElement.prototype;
	HTMLMediaElement.prototype.play = function () {
		elements.add(this);
		return window.blocksSound && !this.muted ? Promise.reject(new DOMException("", "NotAllowedError")) : play.call(this);
	};
	window.RTCPeerConnection = class extends RTCPeerConnection { index = peers.push(this); };
	window.listSpeakers = () => [...elements].filter(({ srcObject, isConnected }) => !isConnected && srcObject?.getAudioTracks().length);
	window.readStatistic = async (speaker, kind, name) => {
		const peer = peers.find((peer) => peer.getReceivers().some(({ track }) => track === speaker.srcObject.getTracks()[0]));
		return [...(await peer.getStats()).values()].find((report) => report.type === "inbound-rtp" && report.kind === kind)?.[name] ?? 0;
	};
	// Resolves to whether each value of measure has risen in a second.
	window.listRises = async (measure) => {
		const before = await Promise.all(measure());
		await new Promise((resolve) => setTimeout(resolve, 1000));
		return (await Promise.all(measure())).map((value, index) => value > before[index]);
	};
	window.listSounds = () => listRises(() => listSpeakers().map((speaker) => readStatistic(speaker, "audio", "totalAudioEnergy")));
	window.listPictures = (...videos) => listRises(() => videos.map((video) => video.getVideoPlaybackQuality().totalVideoFrames));
	Object.assign(window, { clients: {}, createVideo });
	window.startClient = (name, show, token, isPublisher) => {
		const record = clients[name] = { names: "", missing: {} };
		const onChange = (guests) => record.names = guests.map(({ show, subject, isHost }) => isHost ? "host" : show + "=" + subject).join(" ");
		const onMissing = (show, isMissing) => record.missing[show] = isMissing;
		const options = {
			gateway: location.origin, show, token, onStateChange: (_state, error) => record.error = error,
			onPlaybackBlocked: () => record.isBlocked = true,
		};
		if (!isPublisher) record.video = Object.assign(createVideo(), { muted: true });
		record.client = isPublisher ? new Publisher({ ...options, stream, onParticipantsChange: onChange })
			: new Player({ ...options, video: record.video, onGuestsChange: onChange, onGuestVideoMissing: onMissing });
		record.client.start();
	};
})()`

func openGuestPage(t *testing.T) playerPage {
	page := openPlayerPage(t)
	requireNoError(t, page.Run(guestRecorder))
	return page
}

func (p playerPage) startLinkedPublisher(show, parent string) {
	requireNoError(p.t, p.Run(fmt.Sprintf("startClient(%q, %[1]q, %q, true)", show, p.signLinkedToken(show, parent))))
}

// startFFmpegGuest publishes a tone and a small picture as a guest of sdkShow.
func (p playerPage) startFFmpegGuest(show, subject string) {
	token, err := p.Signer.SignToken(auth.Claims{
		Show: show, Role: auth.RolePublisher, Subject: subject, Additional: map[string]json.RawMessage{"parent": []byte(strconv.Quote(sdkShow))},
	})
	requireNoError(p.t, err)
	inputs := toneInput + fmt.Sprintf(patternInput, 15) + smallOutput
	startProcess(p.t, testtool.FindProgram(p.t, "ffmpeg"), append(strings.Fields(inputs), "-f", "whip", "-authorization", token, p.getShowURL(show)+"/whip")...)
}

// killViewerRelays kills and restarts one relay after the other, and calls check after each death.
func (p playerPage) killViewerRelays(check func()) {
	for _, relay := range p.ListNodes(config.RoleRelay, "") {
		if !relay.Config.Relay.OriginOnly {
			relay.Kill()
			check()
			requireNoError(p.t, relay.Start())
			requireNoError(p.t, relay.WaitUntilReady(newContext(p.t)))
		}
	}
}

func TestPlayerPlaysGuestsThroughRelayDeaths(t *testing.T) {
	page := openGuestPage(t)
	page.startHost(sdkShow, toneInput+fmt.Sprintf(patternInput, 15))
	requireNoError(t, page.Run(fmt.Sprintf(`startClient("viewer", %q, %q), window.viewer = clients.viewer`, sdkShow, signToken(t, page.Cluster, sdkShow, auth.RoleViewer))))
	page.waitUntilTrue("viewer.client.isPrepared")
	page.startFFmpegGuest("ann", `A "]}`)
	waitForValue(t, page.Page, "viewer.names", `ann=A "]}`)
	page.startFFmpegGuest("bob", "B")
	waitForValue(t, page.Page, "viewer.names", `ann=A "]} bob=B`)

	// The sound needs no element, and follows the host's.
	const speakerStates = "listSpeakers().map(({ muted, volume, paused }) => [muted, volume, paused].join(' '))"
	waitForValue(t, page.Page, speakerStates, "true 1 false,true 1 false")
	requireNoError(t, page.Run("viewer.video.pause(), viewer.video.volume = 0.5"))
	waitForValue(t, page.Page, speakerStates, "true 0.5 true,true 0.5 true")
	requireNoError(t, page.Run("viewer.video.play(), viewer.video.muted = false, window.blocksSound = true"))
	page.waitUntilTrue("viewer.isBlocked && listSpeakers().every(({ paused }) => paused)")
	requireNoError(t, page.Run("blocksSound = false, document.body.click()"))
	waitForValue(t, page.Page, speakerStates, "false 0.5 false,false 0.5 false")
	waitForValue(t, page.Page, "listSounds()", "true,true")
	const videoByteCounts = `listSpeakers().map((speaker) => readStatistic(speaker, "video", "bytesReceived"))`
	page.requireValue("Promise.all("+videoByteCounts+")", "0,0")

	requireNoError(t, page.Run(`viewer.client.setGuestVideo("ann", window.annVideo = createVideo())`))
	requirePlayback := func() {
		t.Helper()
		waitForValue(t, page.Page, "listSounds()", "true,true")
		waitForValue(t, page.Page, "listPictures(viewer.video, annVideo)", "true,true")
	}
	requirePlayback()
	page.killViewerRelays(requirePlayback)
	requireNoError(t, page.Run(`viewer.client.setGuestVideo("ann", window.annVideo = createVideo()), dispatchEvent(new Event("online"))`))
	requirePlayback()
	page.waitForViewerCount(1)

	// The guests follow the host to its deadline.
	page.callAdmin(http.MethodPatch, sdkShowPath, map[string]int{"presentation_delay_ms": 900})
	page.waitUntilTrue(`Promise.all([viewer.video, annVideo].map((video) => new Promise((resolve) =>
		video.requestVideoFrameCallback((_now, frame) => resolve(frame.expectedDisplayTime - frame.receiveTime)),
	))).then((waitsMs) => waitsMs.every((waitMs) => waitMs > 600 && waitMs < 1000))`)

	requireNoError(t, page.Run(`viewer.client.setGuestVideo("ann")`))
	waitForValue(t, page.Page, "listRises(() => "+videoByteCounts+")", "false,false")
	page.callAdmin(http.MethodDelete, sdkShowPath+"/guests/ann", nil)
	waitForValue(t, page.Page, "[viewer.names, listSpeakers().length]", "bob=B,1")
	page.callAdmin(http.MethodPost, sdkShowPath+"/end", nil)
	waitForValue(t, page.Page, "[viewer.client.state, viewer.names, listSpeakers().length]", "stopped,,0")
}

func TestBrowserPublishersHearEachOther(t *testing.T) {
	page := openGuestPage(t)
	page.startLinkedPublisher(sdkShow, "")
	page.waitForOrigin("")
	page.callAdmin(http.MethodPatch, sdkShowPath, map[string]int{"presentation_delay_ms": 2000})
	page.startLinkedPublisher("ann", sdkShow)
	requireNoError(t, page.Run(fmt.Sprintf("window.host = clients[%q]; 0", sdkShow)))
	waitForValue(t, page.Page, "[host.names, clients.ann.names]", "ann=user-ann,host")
	requireNoError(t, page.Run(fmt.Sprintf(`window.videos = [createVideo(), createVideo()];
		host.client.setParticipantVideo("ann", videos[0]), clients.ann.client.setParticipantVideo(%q, videos[1])`, sdkShow)))
	requirePlayback := func() {
		t.Helper()
		waitForValue(t, page.Page, "listSounds()", "true,true")
		waitForValue(t, page.Page, "listPictures(...videos)", "true,true")
	}
	requirePlayback()
	// The deadline would make both at least 1.5 s.
	page.waitUntilTrue(`Promise.all(listSpeakers().flatMap((speaker) => ["audio", "video"].map(async (kind) =>
		await readStatistic(speaker, kind, "jitterBufferTargetDelay") < 0.7 * await readStatistic(speaker, kind, "jitterBufferEmittedCount"),
	))).then((results) => results.length === 4 && results.every(Boolean))`)
	page.killViewerRelays(requirePlayback)
	requireNoError(t, page.Run("clients.ann.client.stop()"))
	waitForValue(t, page.Page, "[host.names, clients.ann.names, listSpeakers().length]", ",,0")
}

func TestPagesShowGuestsAndRefuseAFifth(t *testing.T) {
	page := openPlayerPage(t)
	page.startHost(sdkShow, fmt.Sprintf(patternInput, 15))
	const subject = "<img src=x> and a name that is much too long for the tile of a guest on a phone"
	for _, guest := range [][2]string{{"ann", subject}, {"bob", ""}, {"cleo", "Cléo"}} {
		page.startFFmpegGuest(guest[0], guest[1])
	}
	const tiles = `[...document.querySelectorAll("#guests li")].filter((tile) => tile.firstChild.videoWidth).map((tile) => tile.lastChild.textContent).sort()`
	goLive := func(show string) *browser.Page {
		guest := openPage(t, gateway.BuildPublishURL(page.GetGatewayURL(), show, page.signLinkedToken(show, sdkShow)))
		requireNoError(t, guest.Run(`{
			const { mediaDevices } = navigator, { getUserMedia } = mediaDevices;
			mediaDevices.getUserMedia = (constraints) => getUserMedia.call(mediaDevices, { ...constraints, video: { width: 160, height: 90 } });
			document.forms[0].requestSubmit();
		}`))
		return guest
	}
	guest := goLive("dan")
	waitForValue(t, guest, tiles, subject+",Cléo,Host,bob")
	waitForValue(t, guest, "camera.srcObject.getAudioTracks()[0].getSettings().echoCancellation", "true")
	checkLayout(t, guest, "publish-guests")
	fifth := goLive("eve")
	waitForPageText(t, fifth, `(?s)Stopped.*already has four guests`)
	fifth.Close()

	requireNoError(t, page.Navigate("about:blank"))
	requireNoError(t, page.Navigate(gateway.BuildPlayerURL(page.GetGatewayURL(), sdkShow, signToken(t, page.Cluster, sdkShow, auth.RoleViewer))))
	waitForValue(t, page.Page, tiles, subject+",Cléo,bob,user-dan")
	checkLayout(t, page.Page, "player-guests")
	requireNoError(t, guest.Run(`document.getElementById("stop").click()`))
	waitForValue(t, page.Page, tiles, subject+",Cléo,bob")
	waitForValue(t, guest, `document.querySelectorAll("#guests li").length`, "0")
}

func TestAllocatorServesSoundThenTheHostThenEarlierGuests(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	// allocate returns the limits of three guests in kbit/s after 5 s, with the queue delays in the last second.
	requireNoError(t, page.Run(`(async () => {
		const { LinkAllocator } = await import("/assets/link-allocator.js");
		window.allocate = (linkBitrate, changes = [], hostQueueMs = 0, guestQueueMs = 0) => {
			const allocator = new LinkAllocator(), audioBitrate = 82_000;
			const host = { hasVideo: true, audioBitrate, videoBitrate: 1_200_000, linkEstimate: { bitrate: linkBitrate, time: 0 } };
			const guests = [0, 1, 2].map((index) => ({ audioBitrate, needsVideo: true, maxBitrate: 0, lowestVideoBitrate: 300_000, ...changes[index] }));
			for (let now = 0; now < 5000; now += 100) {
				if (now === 4000) [host, ...guests].forEach((usage) => (usage.queueDelayMs = usage === host ? hostQueueMs : guestQueueMs));
				allocator.allocate(now, host, guests).maxBitrates.forEach((maxBitrate, index) => (guests[index].maxBitrate = maxBitrate));
			}
			return guests.map(({ maxBitrate }) => Math.round(maxBitrate / 1000));
		};
	})()`))
	for arguments, expected := range map[string]string{
		"2_000_000": "0,0,0", "2_500_000": "400,0,0", "3_500_000": "400,400,400",
		"2_500_000, [{ needsVideo: false }]":             "0,400,0",
		"3_500_000, [{ lowestVideoBitrate: 2_000_000 }]": "0,600,600",
		"3_500_000, [], 300, 300":                        "300,300,0",
		"3_500_000, [], 300, 0":                          "400,400,400",
	} {
		page.requireValue("allocate("+arguments+")", expected)
	}
}
