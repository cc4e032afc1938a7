package e2e

import (
	"fmt"
	"testing"
)

func TestPlayerBacksOffWhileEachSessionClosesAtOnce(t *testing.T) {
	page := openPlayerPage(t)
	page.startHost(sdkShow, fmt.Sprintf(patternInput, 30))
	page.startPlayer("closed", sdkShow)
	page.waitUntilTrue("players.closed.hasFrame")
	// A DELETE makes the relay close the session, with no final error.
	requireNoError(t, page.Run(`(() => {
		const { player } = players.closed, adoptConnection = player.adoptConnection.bind(player);
		window.connectTimes = [];
		player.adoptConnection = (connection) => {
			adoptConnection(connection);
			if (connectTimes.push(performance.now()) < 7) void connection.sendReport("DELETE");
		};
		void player.connection.sendReport("DELETE");
	})()`))
	page.waitUntilTrue(`connectTimes.length >= 7 && players.closed.player.connection?.decodedFrameCount > 0`)
	page.requireValue("[5, 6].map((index) => connectTimes[index] - connectTimes[index - 1]).filter((intervalMs) => intervalMs < 1000)", "")
}
