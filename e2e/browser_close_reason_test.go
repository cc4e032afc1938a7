package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
)

// openPageWithoutCloseNotices returns a page whose clients see no close_notify. Its startClient returns an object with
// the client's latest state and error.
func (s mediaShow) openPageWithoutCloseNotices() *browser.Page {
	page := openPage(s.t, s.cluster.GetGatewayURL()+"/player/")
	requireNoError(s.t, page.Run(fmt.Sprintf(`(async () => {
		Object.defineProperty(RTCDtlsTransport.prototype, "state", { get: () => "connected" });
		Object.assign(window, await import("/assets/player.js"), await import("/assets/publisher.js"));
		window.startClient = (Type, options) => {
			const status = { errorCount: 0 };
			const onStateChange = (state, error) => {
				Object.assign(status, { state, errorStatus: error?.status, errorCount: status.errorCount + !!error });
			};
			const video = document.createElement("video");
			new Type({ gateway: location.origin, show: %q, video, onStateChange, ...options }).start();
			return status;
		};
	})()`, s.name)))
	return page
}

func TestBrowserPublisherLearnsOfItsReplacementWithoutTheNotice(t *testing.T) {
	show := startMediaShow(t)
	page := show.openPageWithoutCloseNotices()
	makeToken := func() string { return signToken(t, show.cluster, show.name, auth.RolePublisher) }
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const stream = await navigator.mediaDevices.getUserMedia({ audio: true }), tokens = [%q, %q];
		window.older = startClient(Publisher, { stream, token: () => tokens.length > 1 ? tokens.pop() : tokens[0] });
		window.startNewer = () => { window.newer = startClient(Publisher, { stream, token: %q }); };
	})()`, makeToken(), makeToken(), makeToken())))
	waitForValue(t, page, "older.state", "connected")
	requireNoError(t, page.Run("startNewer()"))
	waitForValue(t, page, "[older.state, older.errorStatus, newer.state]", "stopped,410,connected")
}

// The relay has no close reason for a session that had timed out before the end. A DELETE stands for that timeout.
func TestPublisherThatMissedTheEndDoesNotRestartTheShow(t *testing.T) {
	checkOfflinePublisherStops(t, "stopped,410", func(cluster sdkCluster, show, _ string) {
		cluster.callAdmin(http.MethodPost, "/v1/shows/"+show+"/end", nil)
	})
}

func TestPublisherThatMissedItsRevocationDoesNotReturn(t *testing.T) {
	checkOfflinePublisherStops(t, "stopped,403", func(cluster sdkCluster, _, token string) {
		cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"token": token})
	})
}

func checkOfflinePublisherStops(t *testing.T, expectedState string, stopHost func(cluster sdkCluster, show, token string)) {
	show := startMediaShow(t)
	firstToken := signToken(t, show.cluster, show.name, auth.RolePublisher)
	page := show.openPageWithoutCloseNotices()
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const stream = await navigator.mediaDevices.getUserMedia({ audio: true }), sendRequest = fetch;
		let sessionUrl;
		window.hostToken = %q;
		window.fetch = async (url, options) => {
			if (window.isOffline) throw new TypeError();
			const response = await sendRequest(url, options);
			sessionUrl ??= response.headers.get("Location");
			return response;
		};
		window.loseSession = async () => {
			window.isOffline = true;
			await sendRequest(sessionUrl, { method: "DELETE", headers: { Authorization: "Bearer " + hostToken } });
		};
		window.host = startClient(Publisher, { stream, token: () => hostToken });
	})()`, firstToken)))
	waitForValue(t, page, "host.state", "connected")
	requireNoError(t, page.Run("loseSession()"))
	waitForValue(t, page, "host.state", "recovering")
	stopHost(sdkCluster{show.cluster, t}, show.name, firstToken)
	time.Sleep(2 * time.Second) // The end covers the tokens of its second.
	nextToken := signToken(t, show.cluster, show.name, auth.RolePublisher)
	requireNoError(t, page.Run(fmt.Sprintf("hostToken = %q; isOffline = false", nextToken)))
	waitForValue(t, page, `host.state === "recovering"`, "false")
	if state, err := browser.Evaluate[string](page, "String([host.state, host.errorStatus])"); state != expectedState {
		t.Errorf("state and status = %q, expected %s: %v", state, expectedState, err)
	}
}

// The DELETE sends the key that a gateway without checkpoints takes from a reconnect value.
func TestRelayFindsTheCloseReasonOfAKeyWithACheckpoint(t *testing.T) {
	show := startMediaShow(t)
	page := show.openPageWithoutCloseNotices()
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const stream = await navigator.mediaDevices.getUserMedia({ audio: true }), sendRequest = fetch, token = %q;
		let sessionUrl;
		window.fetch = async (url, options) => {
			const response = await sendRequest(url, options);
			sessionUrl ??= response.headers.get("Location");
			return response;
		};
		window.deleteSession = () => sendRequest(sessionUrl + "~1~00", { method: "DELETE", headers: { Authorization: "Bearer " + token } });
		window.host = startClient(Publisher, { stream, token });
	})()`, signToken(t, show.cluster, show.name, auth.RolePublisher))))
	waitForValue(t, page, "host.state", "connected")
	sdkCluster{show.cluster, t}.callAdmin(http.MethodPost, "/v1/shows/"+show.name+"/end", nil)
	waitForValue(t, page, "host.state", "stopped")
	if status, err := browser.Evaluate[int](page, "deleteSession().then(({ status }) => status)"); status != http.StatusGone {
		t.Errorf("status = %d, expected 410: %v", status, err)
	}
}

func TestPublisherSendsEncodingsWithoutRIDs(t *testing.T) {
	show := startMediaShow(t)
	page := show.openPageWithoutCloseNotices()
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width: 320, height: 180, frameRate: 5 } });
		window.publisher = new Publisher({ gateway: location.origin, show: %q, token: %q, stream, encodings: [{}, {}] });
		publisher.start();
	})()`, show.name, signToken(t, show.cluster, show.name, auth.RolePublisher))))
	waitForValue(t, page, "publisher.state", "connected")
	count, err := browser.Evaluate[int](page, `publisher.peerConnection.getSenders()
		.flatMap((sender) => sender.getParameters().encodings).filter(({ rid, active }) => rid && active).length`)
	if count != 2 {
		t.Errorf("%d active video encodings, expected 2: %v", count, err)
	}
}

func TestPublisherSendsATrackThatWasReplacedBetweenItsAttempts(t *testing.T) {
	show := startMediaShow(t)
	page := show.openPageWithoutCloseNotices()
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const stream = await navigator.mediaDevices.getUserMedia({ audio: true }), [track] = stream.getTracks(), sendRequest = fetch;
		window.fetch = async () => {
			window.fetch = sendRequest;
			stream.addTrack(track.clone());
			stream.removeTrack(track);
			track.stop();
			throw new TypeError();
		};
		window.publisher = new Publisher({ gateway: location.origin, show: %q, token: %q, stream });
		publisher.start();
	})()`, show.name, signToken(t, show.cluster, show.name, auth.RolePublisher))))
	waitForValue(t, page, "publisher.state", "connected")
	if state, err := browser.Evaluate[string](page, "publisher.peerConnection.getSenders()[0].track.readyState"); state != "live" {
		t.Errorf("the sent track's readyState = %q, expected live: %v", state, err)
	}
}

func TestPlayerLearnsOfTheEndWithoutTheNotice(t *testing.T) {
	show := startMediaShow(t)
	page := show.openPageWithoutCloseNotices()
	// The second player's next token is for the next show, and its first DELETE is lost.
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const token = %q, nextToken = Promise.withResolvers(), sendRequest = fetch;
		let deleteCount = 0;
		window.fetch = (url, options) =>
			options.method === "DELETE" && window.isEnded && deleteCount++ === 0 ? Promise.reject(new TypeError()) : sendRequest(url, options);
		window.setNextToken = (value) => { window.isEnded = true; nextToken.resolve(value); };
		window.fixed = startClient(Player, { token, prepareRecovery: false });
		window.renewing = startClient(Player, { token: () => window.isEnding ? nextToken.promise : token, prepareRecovery: false });
	})()`, signToken(t, show.cluster, show.name, auth.RoleViewer))))
	waitForValue(t, page, "[fixed.state, renewing.state]", "connected,connected")
	requireNoError(t, page.Run("fixed.errorCount = 0; window.isEnding = true"))
	sdkCluster{show.cluster, t}.callAdmin(http.MethodPost, "/v1/shows/"+show.name+"/end", nil)
	waitForValue(t, page, "[fixed.state, fixed.errorStatus, fixed.errorCount]", "stopped,410,1")
	time.Sleep(2 * time.Second) // The end covers the tokens of its second.
	requireNoError(t, page.Run(fmt.Sprintf("setNextToken(%q)", signToken(t, show.cluster, show.name, auth.RoleViewer))))
	waitForValue(t, page, "[renewing.state, renewing.errorStatus]", "stopped,410")
}

func TestPublisherKeepsItsRenditionsAfterTheAnswer(t *testing.T) {
	show := startMediaShow(t)
	page := openPage(t, show.cluster.GetGatewayURL()+"/publish/")
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const { Publisher } = await import("/assets/publisher.js");
		const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width: 468, height: 264, frameRate: 5 } });
		window.startPublisher = (encodings) => {
			window.publisher?.stop();
			window.publisher = new Publisher({ gateway: location.origin, show: %q, token: %q, stream, encodings });
			publisher.start();
		};
		window.listScales = () => publisher.peerConnection?.getSenders().flatMap((sender) => sender.getParameters().encodings)
			.filter(({ rid, active }) => rid && active).map(({ scaleResolutionDownBy }) => scaleResolutionDownBy);
		// A stream has a remoteId once it is in a receiver report of the relay.
		window.listReceivedRids = async () => [...((await publisher.peerConnection?.getStats())?.values() ?? [])]
			.filter(({ rid, remoteId, framesSent }) => rid && remoteId && framesSent > 0).map(({ rid }) => rid).sort();
		startPublisher();
	})()`, show.name, signToken(t, show.cluster, show.name, auth.RolePublisher))))
	waitForValue(t, page, "listScales()", "1")
	requireNoError(t, page.Run("startPublisher([8, 4, 2, 1].map((scale) => ({ rid: `r${scale}`, scaleResolutionDownBy: scale })))"))
	waitForValue(t, page, "listScales()", "8,4,2,1")
	waitForValue(t, page, "listReceivedRids()", "r1,r2,r4,r8")

	requireNoError(t, page.Run(`startPublisher([..."abcd"].map((rid) => ({ rid, active: rid !== "c" })))`))
	waitForValue(t, page, "listScales()", "8,4,1")
	requireNoError(t, page.Run("publisher.connection.followNetworkChange()"))
	waitForValue(t, page, "listScales()", "8,4,1")

	// Chromium encodes two renditions for a sender of the first size, and one for the second. The bitrates fit its first estimate.
	for _, size := range []string{"width: 640, height: 480", "width: 320, height: 240"} {
		requireNoError(t, page.Run(`publisher.options.stream.getVideoTracks()[0].applyConstraints({ frameRate: 5, `+size+` })
			.then(() => startPublisher([..."abc"].map((rid) => ({ rid, maxBitrate: 80000 }))))`))
		waitForValue(t, page, "listReceivedRids()", "a,b,c")
	}
}
