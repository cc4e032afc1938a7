package e2e

import "testing"

// gatewayListScript serves gateways whose names are BEHAVIOR.REGION.INDEX from a fake fetch, which answers at once or never.
const gatewayListScript = `(async () => {
	const { GatewayList } = await import("/assets/gateways.js"), { sendRequest } = await import("/assets/connection.js");
	const { PassStore } = await import("/assets/pass-store.js");
	window.fetch = async (url, { method, headers }) => {
		const [behavior, region, index] = url.hostname.split("-"), isProbe = !method;
		if (isProbe === Boolean(headers?.Authorization)) requests.push("wrong token");
		if (!isProbe) requests.push(index);
		if (behavior === "closed" || outageRequestCount-- > 0) throw new TypeError("failed to fetch");
		if (behavior === "dead" || (behavior === "deadrelays" && !isProbe)) await new Promise(() => {});
		const relays = behavior === "norelays" ? [] : [{ id: "1", addresses: [] }];
		const pass = { version: 1, show: "show", region, pass: "", secret: "AAAA", lifetime_s: 600, relays };
		const status = behavior === "wrongpath" ? 404 : isProbe ? 200 : ({ full: 503, forbidden: 403 }[behavior] ?? 200);
		return { ok: status === 200, status, headers: new Headers({ "Liverelay-Region": region }), text: async () => JSON.stringify(pass) };
	};
	// It asks twice for a pass, and returns the indexes of the gateways that were asked, and each result.
	window.fetchPasses = async (names, failureCount = 0) => {
		Object.assign(window, { requests: [], outageRequestCount: failureCount });
		const gateways = new GatewayList(names.split(" ").map((name, index) => "https://" + name + "-" + index));
		const store = new PassStore("show", gateways, async () => (gateway) => sendRequest("POST", { url: gateway.buildUrl("passes"), token: "token" }));
		store.stopRenewal();
		for (let count = 0; count < 2; count++) {
			await store.fetchPass().then(() => requests.push(store.pass?.region ?? "none"), (error) => requests.push(error.status ?? error.name));
			gateways.discardProbes();
		}
		return requests.join(" ");
	};
})()`

func TestBrowserAsksOnlyTheGatewaysThatItNeeds(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	requireNoError(t, page.Run(gatewayListScript))
	for arguments, expected := range map[string]string{
		`"ok-eu ok-us"`:                              "0 eu 0 eu",
		`"forbidden-eu ok-us"`:                       "0 403 0 403",
		`"dead-eu dead-eu closed-eu ok-us ok-ap"`:    "0 3 us 3 us",
		`"full-eu full-eu ok-us"`:                    "0 2 us 2 us",
		`"norelays-eu norelays-eu ok-us"`:            "0 2 us 2 us",
		`"deadrelays-eu deadrelays-eu ok-us"`:        "0 2 us 2 us",
		`"closed-eu wrongpath-us ok-ap"`:             "0 2 ap 2 ap",
		`"wrongpath-eu ok-us"`:                       "0 1 us 1 us",
		`"full-eu ok-eu"`:                            "0 1 eu 1 eu",
		`"full-eu closed-us"`:                        "0 none 0 none",
		`"ok-eu ok-us", 1 /* A network change. */`:   "0 0 eu 0 eu",
		`"ok-eu ok-us", 3 /* The device's outage */`: "0 TypeError 0 eu",
	} {
		page.requireValue("fetchPasses("+arguments+")", expected)
	}
}
