package e2e

import (
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// firewallScript gives the namespace two public addresses, to which only TCP port 443 is open. The nodes reach
// each other from 127.0.0.1.
const firewallScript = `set -e
ip link set lo up
ip link add public type veth peer name unused
ip link set unused up
ip link set public up
ip address add 192.0.2.1/24 dev public
ip address add 192.0.2.2/24 dev public
ip route add default dev public
nft 'table ip firewall {
	chain output {
		type filter hook output priority 0;
		tcp dport 443 accept;
		tcp sport 443 accept;
		ip saddr 192.0.2.0/24 ip daddr 192.0.2.0/24 drop;
	};
}'`

// rerunInNetworkNamespace runs the test again as root of a private network, and returns false in that second run.
func rerunInNetworkNamespace(t *testing.T) bool {
	const marker = "E2E_IN_NETWORK_NAMESPACE"
	if os.Getenv(marker) != "" {
		return false
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	command.Env = append(os.Environ(), marker+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if output, err := command.CombinedOutput(); command.ProcessState == nil {
		t.Skipf("user namespaces are unavailable: %v", err)
	} else if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
	return true
}

func TestViewersPlayWhereOnlyTCPPort443IsOpen(t *testing.T) {
	testtool.FindProgram(t, "nft")
	if rerunInNetworkNamespace(t) {
		return
	}
	if output, err := exec.Command("sh", "-c", firewallScript).CombinedOutput(); err != nil {
		t.Fatalf("set up the firewall: %v\n%s", err, output)
	}
	cluster := sdkCluster{startCluster(t, localcluster.Options{
		Regions: []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, OriginCount: 1, GatewayCount: 1}},
		Configure: func(node *localcluster.Node) {
			node.Config.Gateway.Listen.AddrPort = netip.MustParseAddrPort("192.0.2.2:443")
			if relay := &node.Config.Relay; node.Name == "relay-1" {
				relay.Listen.AddrPort = netip.MustParseAddrPort("192.0.2.1:443")
				relay.Advertise = []config.Address{relay.Listen}
			}
		},
	}), t}
	cluster.startClient("publish", auth.RolePublisher)
	if statistics := cluster.playAsSubject("user").waitForFrames(); !statistics.TCP || statistics.Relay.Port() != 443 {
		t.Errorf("statistics = %+v, expected TCP port 443", statistics)
	}

	allowPublicAddresses := chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 192.0.2.*")
	page, err := browser.Launch(t.Context(), testtool.FindProgram(t, "chromium"), allowPublicAddresses)
	requireNoError(t, err)
	t.Cleanup(page.Close)
	token := signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)
	requireNoError(t, page.Navigate(gateway.BuildPlayerURL(cluster.GetGatewayURL(), sdkShow, token)))
	waitForMovingVideo(t, page)
}
