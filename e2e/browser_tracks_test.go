package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// cameraScript defines cameras of one color, and a publisher that starts with the tracks of %s.
const cameraScript = `(async () => {
	const { Publisher } = await import("/assets/publisher.js");
	window.createCamera = (color) => {
		const context = Object.assign(document.createElement("canvas"), { width: 160, height: 90 }).getContext("2d");
		context.fillStyle = color;
		const track = context.canvas.captureStream().getTracks()[0];
		setInterval(() => track.isFrozen || context.fillRect(0, 0, 160, 90), 66);
		return track;
	};
	window.readColor = () => {
		const context = new OffscreenCanvas(1, 1).getContext("2d");
		context.drawImage(players.viewer.video, 0, 0, 1, 1);
		return context.getImageData(0, 0, 1, 1).data.slice(0, 3).map((value) => value >> 7).join("");
	};
	window.stream = await navigator.mediaDevices.getUserMedia({ audio: true });
	for (const track of %s) stream.addTrack(track);
	window.trackEvents = [];
	const onTrackStateChange = (kind, state) => trackEvents.push(kind + " " + state);
	window.publisherCues = [];
	const onCue = (cue) => publisherCues.push(cue);
	window.publisher = new Publisher({ gateway: location.origin, show: %q, token: %q, stream, onTrackStateChange, onCue });
	publisher.start();
})()`

func (p playerPage) startCameraPublisher(videoTracks string) {
	p.startCameraPublisherWithDelay(videoTracks, 0)
}

func (p playerPage) startCameraPublisherWithDelay(videoTracks string, presentationDelayMs int) {
	token, err := p.Signer.SignToken(auth.Claims{
		Show: sdkShow, Role: auth.RolePublisher,
		Additional: map[string]json.RawMessage{"presentation_delay_ms": fmt.Append(nil, presentationDelayMs)},
	})
	requireNoError(p.t, err)
	requireNoError(p.t, p.Run(fmt.Sprintf(cameraScript, videoTracks, sdkShow, token)))
}

func TestEachWayToSwitchTheCameraSurvivesAReconnection(t *testing.T) {
	page := openPlayerPage(t)
	page.startCameraPublisher(`[createCamera("#f00")]`)
	page.startPlayer("viewer", sdkShow)
	waitForValue(t, page.Page, "readColor()", "100")
	for _, step := range []struct{ color, expected, script string }{
		{"#0f0", "010", "await publisher.replaceTrack(next)"},
		{"#00f", "001", "stream.removeTrack(previous), stream.addTrack(next)"},
		{"#ff0", "110", "await publisher.peerConnection.getSenders().find(({ track }) => track === previous).replaceTrack(next)"},
	} {
		requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
			const [previous] = stream.getVideoTracks();
			window.next = createCamera(%q);
			%s;
			previous.stop();
		})()`, step.color, step.script)))
		waitForValue(t, page.Page, "readColor()", step.expected)
		requireNoError(t, page.Run("window.previousPeer = publisher.peerConnection; publisher.connection.isOnPreviousNetwork = true; publisher.notifyNetworkChange()"))
		page.waitUntilTrue(`publisher.peerConnection !== previousPeer && publisher.connection.sentFrameCount > 0 &&
			publisher.peerConnection.getSenders().some(({ track }) => track === next)`)
	}
	page.requireValue(`trackEvents.filter((event) => event.endsWith("ended"))`, "")
	page.requireValue(`publisher.replaceTrack((next.stop(), next)).catch(({ name }) => name)`, "TypeError")
}

func TestPublisherAndViewerLearnOfADeadTrack(t *testing.T) {
	page := openPlayerPage(t)
	page.startCameraPublisher("[]")
	page.startPlayer("viewer", sdkShow)
	waitForValue(t, page.Page, "[players.viewer.showState, players.viewer.isVideoMissing]", "live,true")
	requireNoError(t, page.Run(`publisher.replaceTrack(window.camera = createCamera("#f00"))`))
	waitForValue(t, page.Page, "readColor()", "100")
	for _, step := range [][2]string{
		{"camera.isFrozen = true", "video stalled,true"},
		{"camera.isFrozen = false", "video sending,false"},
		{"camera.stop()", "video ended,true"},
		{`publisher.replaceTrack(createCamera("#0f0"))`, "video sending,false"},
		{"stream.getAudioTracks()[0].stop()", "audio ended,false"},
	} {
		requireNoError(t, page.Run(step[0]))
		waitForValue(t, page.Page, "[trackEvents.at(-1), players.viewer.isVideoMissing]", step[1])
	}
	waitForValue(t, page.Page, "readColor()", "010")
}
