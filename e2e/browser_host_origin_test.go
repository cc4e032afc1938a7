package e2e

import (
	"fmt"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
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
