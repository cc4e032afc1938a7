package e2e

import "testing"

func TestBrowserProbesAtMostEightGateways(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	requireNoError(t, page.Run(gatewayListScript))
	requireNoError(t, page.Run(`(() => {
		const fakeFetch = window.fetch;
		window.probeCount = 0;
		window.fetch = (url, options) => ((probeCount += !options.method && url.hostname.includes("-")), fakeFetch(url, options));
	})()`))
	page.requireValue(`fetchPasses("dead-eu ".repeat(12) + "ok-us ".repeat(113).trim()).then((log) => log.replace(/\d+ us/g, "us") + " " + probeCount)`, "0 us us 8")
}
