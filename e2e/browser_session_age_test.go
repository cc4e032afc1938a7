package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestPlayerKeepsItsAgeWhenItReconnectsBeforeItsEviction(t *testing.T) {
	t.Parallel()
	for name, setup := range map[string]string{
		"with a POST":       "delete RTCPeerConnection.generateCertificate; Object.defineProperty(RTCCertificate.prototype, 'expires', { value: 0 })",
		"without a gateway": "window.fetch = ((fetch) => (...a) => a[1].method === 'DELETE' ? fetch(...a) : Promise.reject(new TypeError()))(fetch)",
	} {
		t.Run(name, func(t *testing.T) { requireReconnectedPlayerIsEvicted(t, setup) })
	}
}

// requireReconnectedPlayerIsEvicted runs the JavaScript setup just before the older device reconnects.
func requireReconnectedPlayerIsEvicted(t *testing.T, setup string) {
	t.Parallel()
	cluster := startSDKCluster(t, func(node *localcluster.Node) { node.Config.Relay.MaxSessionsPerSubject = 1 })
	token, err := cluster.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, Subject: "user"})
	requireNoError(t, err)
	page := openPage(t, cluster.GetGatewayURL()+"/player/")
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const { Player } = await import("/assets/player.js");
		window.player = new Player({ gateway: location.origin, show: %q, token: %q, video: document.createElement("video") });
		player.start();
	})()`, sdkShow, token)))
	waitForValue(t, page, "player.state", "connected")
	waitForValue(t, page, "player.isPrepared", "true")
	time.Sleep(time.Second) // Session ages have a resolution of one second.
	newer := cluster.playAsSubject("user")
	time.Sleep(time.Second)
	requireNoError(t, page.Run(setup+"; 0"))
	requireNoError(t, page.Run("player.peerConnection.getStats = async () => new Map()")) // The session seems silent.
	var violation error
	waitUntil(t, func() error {
		if len(newer.result) > 0 {
			violation = fmt.Errorf("the newer device has stopped: %w", <-newer.result)
		} else if state, _ := browser.Evaluate[string](page, "player.state"); state != "stopped" {
			return errors.New("both devices play")
		}
		return nil
	})
	requireNoError(t, violation)
}

func TestPlayerIgnoresALateEvictionOfItsPreviousSession(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	page.startPlayer("only", sdkShow)
	waitForValue(t, page.Page, "players.only.player.state", "connected")
	// By then the new session itself can have evicted the previous one.
	requireNoError(t, page.Run(`window.fetch = ((fetch) => async (url, options) => {
			if (options.method !== "DELETE") return fetch(url, options);
			await new Promise((resolve) => setTimeout(resolve, 3500));
			setTimeout(() => { window.isAnswered = true; }, 500);
			return new Response("the relay ended the session: session_limit", { status: 410 });
		})(fetch);
		players.only.player.peerConnection.getStats = async () => new Map(); 0`))
	page.waitUntilTrue("window.isAnswered")
	page.requireValue(`events.filter((event) => event.includes("stopped"))`, "")
}

func TestPlayerStopsForAnEvictionAfterASlowReconnection(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	page.startPlayer("older", sdkShow)
	waitForValue(t, page.Page, "players.older.player.state", "connected")
	requireNoError(t, page.Run(`window.fetch = ((fetch) => async (url, options) => options.method === "DELETE" ?
			new Response("the relay ended the session: session_limit", { status: 410 }) : fetch(url, options))(fetch);
		players.older.player.openConnection = ((open) => async function (signal) {
			await new Promise((resolve) => setTimeout(resolve, 3500));
			return open.call(this, signal);
		})(players.older.player.openConnection);
		players.older.player.peerConnection.getStats = async () => new Map(); 0`))
	waitForValue(t, page.Page, "players.older.player.state", "stopped")
}
