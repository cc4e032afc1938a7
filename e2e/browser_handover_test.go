package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// markForMove makes the current session of players.moving seem asked to move. No relay closes it.
const markForMove = `window.firstPeer = players.moving.player.peerConnection;
	firstPeer.getReceivers()[0].getContributingSources = () => [{ source: 0x4d4f5645 }]; 0`

// The tests of a handover are not parallel, because a starved browser misses its deadline of 3.5 s.

func TestHandoverWaitsForAPendingCue(t *testing.T) {
	page := openPlayerPage(t)
	page.startHost(sdkShow, fmt.Sprintf(patternInput, 30))
	page.startPlayer("moving", sdkShow)
	page.waitUntilTrue("players.moving.hasFrame")
	// The first session reports no presented frame for 2.5 s, as if it had that playout delay.
	requireNoError(t, page.Run(`(async () => {
		const { video, player, cueOffsets } = players.moving;
		const release = new Promise((resolve) => setTimeout(resolve, 2500)), source = video.srcObject;
		const request = video.requestVideoFrameCallback.bind(video);
		cueOffsets.push = () => { window.isCueInFirstSession = video.srcObject === source; };
		await new Promise((resolve) => {
			video.requestVideoFrameCallback = (callback) => resolve(void release.then(() => request(callback)));
		});
	})()`))
	page.requireCueStored(page.GetNode("gateway-1"), "sale", "0", 10)
	requireNoError(t, page.Run(markForMove))
	page.waitUntilTrue(`"isCueInFirstSession" in window && players.moving.player.peerConnection !== firstPeer`)
	page.requireValue("isCueInFirstSession", "true")
}

func TestHandoverRepeatsNoCachedFrames(t *testing.T) {
	page := openPlayerPage(t)
	requireNoError(t, page.Run(`Object.defineProperty(window, "isSecureContext", { value: false }); 0`)) // No pass.
	page.startPlayer("moving", sdkShow)
	// The luma rises by 1 with each frame of a GOP.
	mediaShow{t, page.Cluster, sdkShow}.startFFmpeg("-re -f lavfi -i nullsrc=s=160x90:r=30,geq=20+N-200*floor(N/200):128:128 " +
		"-c:v libx264 -profile:v baseline -pix_fmt yuv420p -tune zerolatency -g 200 -sc_threshold 0")
	requireNoError(t, page.Run(`(() => {
		const { video } = players.moving, context = new OffscreenCanvas(1, 1).getContext("2d");
		let previous;
		const recordLevel = () => {
			context.drawImage(video, 0, 0, 1, 1);
			const [level] = context.getImageData(0, 0, 1, 1).data;
			if (window.firstPeer && previous.source !== video.srcObject) return void (window.levelStep = level - previous.level);
			if (!window.firstPeer && level > 50 && level < 70) { `+markForMove+` }
			previous = { level, source: video.srcObject };
			video.requestVideoFrameCallback(recordLevel);
		};
		video.requestVideoFrameCallback(recordLevel);
	})()`))
	page.waitUntilTrue(`"levelStep" in window`)
	page.requireValue("levelStep > -15 || levelStep", "true")
}

func TestHandoverDoesNotBlockThePageWhileTheSourceChanges(t *testing.T) {
	page := openPlayerPage(t)
	page.startHost(sdkShow, fmt.Sprintf(patternInput, 30))
	page.startPlayer("moving", sdkShow)
	page.waitUntilTrue("players.moving.hasFrame && players.moving.player.isPrepared")
	// Each entry of calls has the slow calls that the page has made without returning to its event loop.
	requireNoError(t, page.Run(`window.calls = [];
		for (const [type, name] of [[HTMLCanvasElement, "toDataURL"], [HTMLMediaElement, "play"], [RTCPeerConnection, "close"]]) {
			const original = type.prototype[name];
			type.prototype[name] = function (...values) {
				if (!window.currentCalls) calls.push(window.currentCalls = []);
				currentCalls.push(name);
				queueMicrotask(() => delete window.currentCalls);
				return original.apply(this, values);
			};
		}`+markForMove))
	page.waitUntilTrue(`firstPeer.signalingState === "closed"`)
	page.requireValue(`calls.findLast((names) => names.includes("play")).includes("close")`, "false")
	page.requireValue(`calls.find((names) => names.includes("toDataURL"))`, "toDataURL")
}

// A busy page gets the worker's message after the cue's frame. No picture follows while the element's source changes.
func TestCueFiresOnItsFrameIfItsMessageIsLate(t *testing.T) {
	page := openPlayerPage(t)
	requireNoError(t, page.Run(`window.Worker = class extends Worker {
		set onmessage(handleMessage) {
			super.onmessage = (event) => event.data === "ready" ? handleMessage(event) : (window.heldMessage ??= { event, handleMessage });
		}
	}; 0`))
	page.startHost(sdkShow, fmt.Sprintf(patternInput, 30))
	page.startPlayer("moving", sdkShow)
	page.waitUntilTrue("players.moving.hasFrame && players.moving.player.isPrepared")
	// From here on, the test reports the presented frames.
	requireNoError(t, page.Run(`window.frameCallbacks = [];
		players.moving.video.requestVideoFrameCallback = (callback) => frameCallbacks.push(callback); 0`))
	page.requireCueStored(page.GetNode("gateway-1"), "sale", "0", 60)
	page.waitUntilTrue(`"heldMessage" in window && frameCallbacks.length >= 2`)
	requireNoError(t, page.Run(`for (const callback of frameCallbacks.splice(0)) callback(0, JSON.parse(heldMessage.event.data));`+markForMove))
	page.waitUntilTrue(`firstPeer.signalingState === "closed"`)
	requireNoError(t, page.Run(`(async () => {
		await heldMessage.handleMessage(heldMessage.event);
		window.immediateOffsets = [...players.moving.cueOffsets];
	})()`))
	page.requireValue("immediateOffsets", "0")
}

// A busy browser loads the element's new source slowly. Here it takes until 0.6 s after a cue's post.
func TestCueFiresOnItsFrameWhileTheSourceLoadsSlowly(t *testing.T) {
	const ticksPerFrame, maxFrameOffset = 3000, 3
	page := openPlayerPage(t)
	page.startHost(sdkShow, fmt.Sprintf(patternInput, 30))
	page.startPlayer("moving", sdkShow)
	page.waitUntilTrue("players.moving.hasFrame && players.moving.player.isPrepared")
	requireNoError(t, page.Run(`{
		const { video } = players.moving, { get, set } = Object.getOwnPropertyDescriptor(HTMLMediaElement.prototype, "srcObject");
		Object.defineProperty(video, "srcObject", { get, set(source) {
			set.call(video, new MediaStream());
			window.loadSource = () => set.call(video, source);
		} });
	}`+markForMove))
	page.waitUntilTrue(`"loadSource" in window`)
	page.requireCueStored(page.GetNode("gateway-1"), "sale", "0", 10)
	time.Sleep(600 * time.Millisecond)
	requireNoError(t, page.Run("loadSource()"))
	page.waitUntilTrue("players.moving.cueOffsets.length === 1")
	offset, err := browser.Evaluate[int](page.Page, "players.moving.cueOffsets[0]")
	requireNoError(t, err)
	if offset > maxFrameOffset*ticksPerFrame {
		err = fmt.Errorf("the cue fired %d frames from its own, expected at most %d", offset/ticksPerFrame, maxFrameOffset)
	}
	testtool.ExpectFailure(t, "the element skips a cue's frame while its source loads", err)
}
