package e2e

import (
	"fmt"
	"net/netip"
	"os/exec"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// The relay owns its NAT64 address, which stands for a translator. The prefix is network-specific, and has 64 bits.
const (
	nat64RelayAddress = "2001:db8:64:64:c0:2:100:0"
	nat64ProbeAddress = "2001:db8:64:64:c0:0:aa00:0"
	nat64Script       = `set -e
ip link set lo up
ip link add public type veth peer name unused
ip link set unused up
ip link set public up
ip address add ` + nat64RelayAddress + `/64 dev public nodad
ip -6 route add default dev public`
)

func TestBrowsersReachAnIPv4RelayThroughNAT64(t *testing.T) {
	if rerunInNetworkNamespace(t) {
		return
	}
	if output, err := exec.Command("sh", "-c", nat64Script).CombinedOutput(); err != nil {
		t.Fatalf("set up the network: %v\n%s", err, output)
	}
	cluster := startCluster(t, localcluster.Options{
		Regions: []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}},
		Configure: func(node *localcluster.Node) {
			if relay := &node.Config.Relay; node.Role == config.RoleRelay {
				relay.Listen.AddrPort = netip.AddrPortFrom(netip.MustParseAddr(nat64RelayAddress), 7800)
				relay.Advertise = []config.Address{{AddrPort: netip.MustParseAddrPort("192.0.2.1:7800")}}
			}
		},
	})
	dns64 := chromedp.Flag("host-resolver-rules", "MAP ipv4only.arpa. ["+nat64ProbeAddress+"], MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
	page, err := browser.Launch(t.Context(), testtool.FindProgram(t, "chromium"), dns64)
	requireNoError(t, err)
	t.Cleanup(page.Close)
	requireNoError(t, page.Navigate(cluster.GetGatewayURL()+"/player/"))
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const { Player } = await import("/assets/player.js"), { Publisher } = await import("/assets/publisher.js");
		const options = { gateway: location.origin, show: %q };
		const stream = await navigator.mediaDevices.getUserMedia({ video: { width: 320, height: 180 } });
		new Publisher({ ...options, token: %q, stream }).start();
		window.player = new Player({ ...options, token: %q, video: document.querySelector("video") });
		await player.prepare();
		player.start();
	})()`, sdkShow, signToken(t, cluster, sdkShow, auth.RolePublisher), signToken(t, cluster, sdkShow, auth.RoleViewer))))
	waitForMovingVideo(t, page)

	// The examples of RFC 6052 2.4.
	waitForValue(t, page, `import("/assets/nat64.js").then(({ embedIpv4, findPrefix }) => [
		"2001:db8:c000:aa::", "2001:db8:1c0:0:aa::", "2001:db8:122:c000:0:aa00::", "2001:db8:122:3c0:0:ab::", "64:ff9b::192.0.0.170", "2001:db8::1",
	].map((address) => findPrefix(address) && embedIpv4(findPrefix(address), "192.0.2.33")))`,
		"2001:db8:c000:221::,2001:db8:1c0:2:21::,2001:db8:122:c000:2:2100::,2001:db8:122:3c0:0:221::,64:ff9b::c000:221,")
}
