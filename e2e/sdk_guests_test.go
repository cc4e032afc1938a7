package e2e

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/mobile"
)

var sdkInterfaces = map[string]bool{"client": false, "mobile": true}

func startTwoRelayCluster(t *testing.T, configure func(*localcluster.Node)) sdkCluster {
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 2, OriginCount: 1, GatewayCount: 1}}
	return sdkCluster{startCluster(t, localcluster.Options{Regions: regions, Configure: configure}), t}
}

// startParticipant publishes the host of sdkShow, or else a guest of it.
func (c sdkCluster) startParticipant(show string, options sellerOptions) *sellerApp {
	if options.show = show; show != sdkShow {
		options.parent = sdkShow
	}
	if options.gatewayURL == "" {
		options.gatewayURL = c.GetGatewayURL()
	}
	if options.maxBitrates == nil {
		options.maxBitrates = []int{150_000}
	}
	return c.startSeller(options)
}

// killBusiestRelay kills the relay that has the most sessions of viewers.
func (c sdkCluster) killBusiestRelay() {
	var busiest *localcluster.Node
	maxCount := 0.0
	for _, name := range []string{"relay-1", "relay-2"} {
		if count, _ := c.GetNode(name).GetMetric(c.t.Context(), "liverelay_viewers"); busiest == nil || count > maxCount {
			busiest, maxCount = c.GetNode(name), count
		}
	}
	busiest.Kill()
}

func TestSDKViewerPlaysGuestsThroughFaults(t *testing.T) {
	t.Parallel()
	for name, usesMobile := range sdkInterfaces {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTwoRelayCluster(t, nil)
			guestSound := encodeBeeps(t, guestChannel)
			c.startParticipant(sdkShow, sellerOptions{sound: encodeBeeps(t, hostChannel)})
			// The first token expires during the session, before the guests need it.
			var expiry atomic.Pointer[time.Time]
			signViewer := func(lifetime time.Duration) (string, error) {
				expiry.Store(new(time.Now().Add(lifetime)))
				return c.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, ExpiresAt: *expiry.Load()})
			}
			var lifetime atomic.Int64
			lifetime.Store(int64(3 * time.Second))
			fetchToken := func() (string, error) { return signViewer(time.Duration(lifetime.Load())) }
			token, err := fetchToken()
			requireNoError(t, err)
			app := c.startGuestViewer(usesMobile, true, token, fetchToken)
			app.waitForMedia(hostChannel, sdkShow)
			lifetime.Store(int64(time.Hour))
			time.Sleep(min(time.Until(*expiry.Load()), 3*time.Second))
			if beeps := app.listBeeps(guestChannel, time.Time{}); len(beeps) > 0 {
				t.Fatalf("got %d beeps of guests, expected none before the first guest", len(beeps))
			}

			c.startParticipant("ann", sellerOptions{sound: guestSound})
			app.waitForGuests("ann=user-ann")
			c.startParticipant("bob", sellerOptions{sound: guestSound})
			app.waitForGuests("ann=user-ann bob=user-bob")
			app.waitForMedia(guestChannel, sdkShow, "ann", "bob")
			for _, applyFault := range []func(){
				app.player.NotifyNetworkChange, c.killBusiestRelay,
				func() { app.player.Pause(); c.waitForSessionCount(0); app.player.Resume() },
			} {
				applyFault()
				app.waitForMedia(guestChannel, sdkShow, "ann", "bob")
			}

			c.callAdmin(http.MethodPost, "/v1/shows/ann/end", map[string]string{"reason": "revoked"})
			app.waitForGuests("bob=user-bob")
			app.waitForMedia(guestChannel, sdkShow, "bob")
			c.waitForSessionCount(2)
		})
	}
}

// waitForSessionCount counts the playing sessions of the relays that are alive.
func (c sdkCluster) waitForSessionCount(expected float64) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		sum := 0.0
		for _, relay := range c.ListNodes(config.RoleRelay, "") {
			count, _ := relay.GetMetric(c.t.Context(), "liverelay_viewers")
			sum += count
		}
		if sum != expected {
			return fmt.Errorf("the relays have %v sessions, expected %v", sum, expected)
		}
		return nil
	})
}

func TestSDKViewerWithoutAGuestSinkGetsOnlyTheSound(t *testing.T) {
	t.Parallel()
	c := startTwoRelayCluster(t, nil)
	c.startParticipant(sdkShow, sellerOptions{sound: encodeBeeps(t, hostChannel)})
	c.startParticipant("ann", sellerOptions{sound: encodeBeeps(t, guestChannel)})
	_, readLog := c.startClient("watch", auth.RoleViewer)
	waitForPattern(t, `(?s).*msg=guests count=1 guest=ann subject=user-ann.*`, textSource(func() string { return string(readLog()) }))
	app := c.startGuestViewer(false, false, "", nil)
	waitUntil(t, func() error {
		if statistics, _ := app.viewer.GetGuestStatistics("ann"); statistics.ReceivedPacketCount < 150 {
			return fmt.Errorf("the guest's statistics are %+v, expected the packets of a whole GOP", statistics)
		}
		return nil
	})
	app.waitForMedia(guestChannel, sdkShow)
	if statistics, _ := app.viewer.GetGuestStatistics("ann"); statistics.VideoFrameCount > 0 || !statistics.IsVideoSuspended {
		t.Errorf("the guest's statistics are %+v, expected no video", statistics)
	}
}

func TestSDKPublishersPlayEachOtherThroughFaults(t *testing.T) {
	t.Parallel()
	for name, usesMobile := range sdkInterfaces {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTwoRelayCluster(t, nil)
			hostScreen, guestScreen := newGuestScreen(t), newGuestScreen(t)
			host := c.startParticipant(sdkShow, sellerOptions{usesMobile: usesMobile, sound: encodeBeeps(t, hostChannel), earpiece: hostScreen})
			guest := c.startParticipant("ann", sellerOptions{usesMobile: usesMobile, sound: encodeBeeps(t, guestChannel), earpiece: guestScreen})
			hostScreen.waitForGuests("ann=user-ann")
			guestScreen.waitForGuests(sdkShow + "=")
			for _, applyFault := range []func(){
				func() {}, func() { host.notifyNetworkChange(); guest.notifyNetworkChange() }, c.killBusiestRelay,
			} {
				applyFault()
				hostScreen.waitForMedia(guestChannel, "ann")
				guestScreen.waitForMedia(hostChannel, sdkShow)
			}
			nested := c.startSeller(sellerOptions{usesMobile: true, gatewayURL: c.GetGatewayURL(), show: "bob", parent: "ann", maxBitrates: []int{100_000}})
			nested.waitForEvent("stop:" + mobile.StopGuestRefused)
			guest.stop()
			hostScreen.waitForGuests("")
			if count := len(hostScreen.listBeeps(hostChannel, time.Time{})) + len(guestScreen.listBeeps(guestChannel, time.Time{})); count > 0 {
				t.Errorf("the participants have heard %d of their own beeps, expected none", count)
			}
		})
	}
}
