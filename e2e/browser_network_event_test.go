package e2e

import (
	"fmt"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
)

func TestPlayerIsConnectedWhenItsPassSessionOutlastsANetworkEvent(t *testing.T) {
	show := startMediaShow(t)
	page := openPage(t, show.cluster.GetGatewayURL()+"/player/")
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const { Player } = await import("/assets/player.js");
		window.player = new Player({ gateway: location.origin, show: %q, token: %q, video: document.createElement("video") });
		await player.prepare();
		player.start();
	})()`, show.name, signToken(t, show.cluster, show.name, auth.RoleViewer))))
	waitForValue(t, page, "player.state", "connected")
	// The session seems silent, and no other can start.
	requireNoError(t, page.Run(`
		player.connection.isOnPreviousNetwork = true;
		player.openConnection = () => Promise.reject(new TypeError());
		player.peerConnection.getStats = async () => new Map();
		player.notifyNetworkChange();`))
	waitForValue(t, page, "player.state", "recovering")
	requireNoError(t, page.Run("delete player.peerConnection.getStats"))
	waitForValue(t, page, "[player.state, player.connection.isOnPreviousNetwork]", "connected,false")
}
