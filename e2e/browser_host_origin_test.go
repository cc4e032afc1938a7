package e2e

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// listUnreachableOrigins returns the relays of a Publisher's first sessions, none of which connects. Its ICE timeouts are
// those after priorTimeoutCount earlier ones.
func listUnreachableOrigins(t *testing.T, sessionCount, priorTimeoutCount int) []string {
	cluster := startCluster(t, localcluster.Options{})
	page := openPage(t, cluster.GetGatewayURL()+"/publish/")
	relays, err := browser.Evaluate[[]string](page, fmt.Sprintf(`new Promise(async (resolve) => {
		const { Publisher } = await import("/assets/publisher.js");
		const { prototype } = (await import("/assets/signaled-connection.js")).SignaledConnection, { getIceTimeoutMs } = prototype;
		prototype.getIceTimeoutMs = function (count) { return getIceTimeoutMs.call(this, count + %d); };
		const sendRequest = fetch, relays = [];
		window.fetch = async (url, options) => {
			const response = await sendRequest(url, options);
			if (response.status !== 201) return response;
			if (relays.push(response.headers.get("Location").split("-")[0]) === %d) resolve(relays);
			const answer = (await response.text()).replace(/a=candidate.*tcptype.*\r\n/g, "").replace(/\d+ typ/g, "%d typ");
			return Object.assign(response, { text: async () => answer });
		};
		const stream = await navigator.mediaDevices.getUserMedia({ audio: true });
		new Publisher({ gateway: location.origin, show: "media", token: %q, stream }).start();
	})`, priorTimeoutCount, sessionCount, openSilentAddress(t).Port(), signToken(t, cluster, "media", auth.RolePublisher)))
	requireNoError(t, err)
	return relays
}

func TestBrowserPublisherChangesItsOriginAfterItsFifthTimeout(t *testing.T) {
	if relays := listUnreachableOrigins(t, 2, 4); relays[0] == relays[1] {
		t.Errorf("the sessions are at %v, expected two relays", relays)
	}
}

func TestBrowserPublisherTriesEachOriginInTurn(t *testing.T) {
	relays := listUnreachableOrigins(t, 3, 0)
	if relays[0] == relays[1] || relays[1] == relays[2] || relays[2] == relays[0] {
		t.Errorf("the sessions are at %v, expected three relays", relays)
	}
}

func TestBrowserPublisherDetectsAnUplinkFailure(t *testing.T) {
	t.Parallel()
	show := startMediaShow(t)
	var isBlocked atomic.Bool
	gatewayURL := hostLink{countCopies: func(direction link.Direction, _ []byte) int {
		if direction == link.Uplink && isBlocked.Load() {
			return 0
		}
		return 1
	}}.startGatewayProxy(t, show.cluster.GetGatewayURL())
	page := openPage(t, gatewayURL+"/publish/")
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const { Publisher } = await import("/assets/publisher.js");
		const stream = await navigator.mediaDevices.getUserMedia({ audio: true });
		window.publisher = new Publisher({ gateway: location.origin, show: %q, token: %q, stream });
		publisher.start();
	})()`, show.name, signToken(t, show.cluster, show.name, auth.RolePublisher))))
	waitForValue(t, page, "publisher.state", "connected")
	isBlocked.Store(true)
	time.Sleep(4 * time.Second) // This is twice the silence timeout.
	// No new session can connect, so a detection lasts. Polling excludes a brief one that a pause of the origin causes.
	isConnected, err := browser.Evaluate[bool](page, `(async () => {
		const { sleep } = await import("/assets/connection.js");
		for (let count = 0; count < 40 && publisher.state !== "connected"; count++) await sleep(100);
		return publisher.state === "connected";
	})()`)
	requireNoError(t, err)
	if isConnected {
		t.Error("state = connected 4 s after the uplink's failure, expected recovering")
	}
}
