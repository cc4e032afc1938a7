package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
)

func TestPlayerRetriesItsTokenFunction(t *testing.T) {
	t.Parallel()
	show := startMediaShow(t)
	page := openPage(t, show.cluster.GetGatewayURL()+"/player/")
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const { Player } = await import("/assets/player.js"), token = %q;
		const failOnce = (result) => { let count = 0; return async () => (count++ === 0 ? result : token); };
		const getTokenSlowly = () => new Promise((resolve) => setTimeout(resolve, 5500, token));
		// Each call returns only when the next one starts.
		let resolvePrevious;
		const getLateToken = () => new Promise((resolve) => { resolvePrevious?.(token); resolvePrevious = resolve; });
		const failures = [new Promise(() => {}), "Bad Gateway", '{"error":"unavailable"}', ""];
		window.players = [...failures.map(failOnce), getTokenSlowly, getLateToken].map((token) =>
			new Player({ gateway: location.origin, show: %q, token, video: document.createElement("video") }));
		for (const player of players) player.start();
	})()`, signToken(t, show.cluster, show.name, auth.RoleViewer), show.name)))
	waitForValue(t, page, "players.map(({ state }) => state)", strings.Repeat("connected,", 5)+"connected")
}

func TestPlayerRetriesAfterAnExceptionInItsStateHandler(t *testing.T) {
	t.Parallel()
	show := startMediaShow(t)
	page := openPage(t, show.cluster.GetGatewayURL()+"/player/")
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const { Player } = await import("/assets/player.js"), token = %q;
		let callCount = 0;
		window.player = new Player({
			gateway: location.origin, show: %q, video: document.createElement("video"),
			token: async () => (callCount++ === 0 ? Promise.reject(new TypeError("offline")) : token),
			onStateChange: (_state, error) => { if (error) throw error; },
		});
		player.start();
	})()`, signToken(t, show.cluster, show.name, auth.RoleViewer), show.name)))
	waitForValue(t, page, "player.state", "connected")
}

func TestTokenTimeoutStaysBoundedInALongOutage(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	page.requireValue(`(async () => {
		const { TokenSource } = await import("/assets/token-source.js");
		const source = new TokenSource({ token: () => new Promise(() => {}) }), timeoutsMs = [];
		window.setTimeout = (callback, timeoutMs) => { timeoutsMs.push(timeoutMs); queueMicrotask(callback); };
		for (let count = 0; count < 5; count++) await source.getToken().catch(() => {});
		return timeoutsMs;
	})()`, "5000,10000,20000,20000,20000")
}

func TestPrepareResolvesAndRetriesAfterStatus503(t *testing.T) {
	t.Parallel()
	show := startMediaShow(t)
	page := openPage(t, show.cluster.GetGatewayURL()+"/player/")
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const { Player } = await import("/assets/player.js"), { fetch, setTimeout } = window;
		window.player = new Player({ gateway: location.origin, show: %q, token: %q, video: document.createElement("video") });
		window.delaysMs = [];
		Math.random = () => 0;
		window.fetch = async (...request) =>
			delaysMs.length < 5 ? new Response("", { status: 503, headers: { "Retry-After": "1" } }) : fetch(...request);
		window.setTimeout = (callback, delayMs) => setTimeout(callback, delaysMs.push(delayMs) <= 5 ? 0 : delayMs);
		await player.prepare();
	})()`, show.name, signToken(t, show.cluster, show.name, auth.RoleViewer))))
	waitForValue(t, page, "[player.isPrepared, delaysMs.slice(0, 5)]", "true,1000,2000,4000,8000,10000")
}
