package e2e

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

//go:embed testdata/guest_benchmark.js
var guestBenchmarkScript string

type guestTestbed struct {
	*browser.Testbed
	b *testing.B
}

func startGuestTestbed(b *testing.B, roundTripTime time.Duration) guestTestbed {
	testbed, err := browser.StartTestbed(b.Context(), getBinaryPath("liverelay"), testtool.FindProgram(b, "chromium"), b.TempDir())
	requireNoError(b, err)
	b.Cleanup(testbed.Close)
	testbed.Bridge.AddNetwork(link.Parameters{RTT: roundTripTime, DownKbps: 20_000, UpKbps: 10_000}, 1)
	requireNoError(b, testbed.Page.Run(guestBenchmarkScript))
	return guestTestbed{testbed, b}
}

// signToken takes further claims as pairs of a name and JSON.
func (t guestTestbed) signToken(show string, role auth.Role, pairs ...string) string {
	claims := auth.Claims{Show: show, Role: role, Additional: map[string]json.RawMessage{}}
	for pair := range slices.Chunk(pairs, 2) {
		claims.Additional[pair[0]] = json.RawMessage(pair[1])
	}
	token, err := t.Cluster.Signer.SignToken(claims)
	requireNoError(t.b, err)
	return token
}

func (t guestTestbed) logResult(format string, arguments ...any) {
	result, err := browser.Evaluate[string](t.Page, fmt.Sprintf(format, arguments...))
	requireNoError(t.b, err)
	t.b.Log(result)
}

// BenchmarkBrowserConversation measures a host, a guest and a viewer in Chromium. Run it with -benchtime 1x.
func BenchmarkBrowserConversation(b *testing.B) {
	for _, deadlineMs := range []int{0, 400, 2000} {
		b.Run(fmt.Sprint("deadline=", deadlineMs), func(b *testing.B) {
			testbed := startGuestTestbed(b, 30*time.Millisecond)
			relays := testbed.Cluster.ListNodes(config.RoleRelay, "")
			origin := relays[slices.IndexFunc(relays, func(node *localcluster.Node) bool { return node.Config.Relay.OriginOnly })]
			originAddress, err := testbed.Bridge.Listen(origin.Config.Relay.Listen.AddrPort)
			requireNoError(b, err)
			testbed.logResult("measureDelays({ demo: %q, guest: %q, viewer: %q }, %d, %d)",
				testbed.signToken(browser.Show, auth.RolePublisher, "presentation_delay_ms", strconv.Itoa(deadlineMs)),
				testbed.signToken("guest", auth.RolePublisher, "parent", strconv.Quote(browser.Show)),
				testbed.signToken(browser.Show, auth.RoleViewer), originAddress.Port(), deadlineMs)
		})
	}
}

// BenchmarkBrowserLinkSharing plays the demo's renditions as a host and as each guest, over one link with a queue of 200 ms.
func BenchmarkBrowserLinkSharing(b *testing.B) {
	for _, kbps := range []int{1000, 2000, 10_000} {
		for _, guestCount := range []int{0, 1, 4} {
			b.Run(fmt.Sprintf("kbps=%d/guests=%d", kbps, guestCount), func(b *testing.B) {
				testbed := startGuestTestbed(b, 50*time.Millisecond)
				testbed.Bridge.ShareDownlink(kbps, 200*time.Millisecond)
				publish := func(show string, pairs ...string) {
					token := testbed.signToken(show, auth.RolePublisher, pairs...)
					go func() { _ = testbed.PublishLayers(b.Context(), show, token, source.NewDemoLayers()) }() // A failure shows as missing frames.
				}
				publish(browser.Show)
				for index := range guestCount {
					time.Sleep(330 * time.Millisecond) // Real publishers' keyframes do not coincide.
					publish(fmt.Sprint("guest-", index), "parent", strconv.Quote(browser.Show))
				}
				time.Sleep(3 * time.Second)
				testbed.logResult("measureSharing(%q, 30_000)", testbed.signToken(browser.Show, auth.RoleViewer))
			})
		}
	}
}
