package e2e

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// isolateRelay pauses all other nodes, which the relay cannot distinguish from a partition.
func (c sdkCluster) isolateRelay(relay *localcluster.Node) (repair func()) {
	signalOthers := func(signal func(*localcluster.Node) error) {
		for _, node := range c.Nodes {
			if node != relay {
				requireNoError(c.t, signal(node))
			}
		}
	}
	signalOthers((*localcluster.Node).Pause)
	requireNoError(c.t, relay.WaitForMetric(newContext(c.t), "liverelay_ready", 0))
	_, err := relay.CallAdmin(newContext(c.t), http.MethodGet, "/readyz", nil)
	requireContains(c.t, err, "isolated")
	return func() {
		signalOthers((*localcluster.Node).Resume)
		requireNoError(c.t, c.WaitUntilReady(newContext(c.t)))
	}
}

// watchForEvent runs an SDK viewer at relay. Each call of the result waits for one more event that matches.
func (c sdkCluster) watchForEvent(relay *localcluster.Node) func(matches func(viewer.Event) bool) {
	keyring, err := auth.LoadKeyring(relay.Config.Node.KeyFile)
	requireNoError(c.t, err)
	trust, trustErr := viewer.NewTrust(keyring.GetRootKeys())
	conn, err := udpio.Listen(udpio.Options{})
	requireNoError(c.t, errors.Join(trustErr, err))
	events := make(chan viewer.Event, 1<<14)
	engine := viewer.New(time.Now(), viewer.Config{
		Regions: [][]netip.AddrPort{{relay.Config.Relay.Listen.AddrPort}}, SkipPlacement: true, Trust: trust,
		Show: sdkShow, Token: signToken(c.t, c.Cluster, sdkShow, auth.RoleViewer),
		OnEvent: func(event viewer.Event) { events <- event },
	})
	ctx := newContext(c.t)
	go func() {
		defer conn.Close()
		_ = udpio.Drive(ctx, conn, engine)
	}()
	return func(matches func(viewer.Event) bool) {
		c.t.Helper()
		for {
			select {
			case event := <-events:
				if matches(event) {
					return
				}
			case <-ctx.Done():
				c.t.Fatalf("no expected event: %v", context.Cause(ctx))
			}
		}
	}
}

func TestIsolatedRelayReleasesItsClientsAndReturns(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 2, GatewayCount: 1}}
	c := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	c.startClient("publish", auth.RolePublisher)
	sdkViewer := c.playAsSubject("user")
	origin := c.GetNode(c.callAdmin(http.MethodGet, "/v1/shows/"+sdkShow, nil).Origin)
	relay := c.GetNode("relay-1")
	if relay == origin {
		relay = c.GetNode("relay-2")
	}
	endpointURL := signaling.BuildEndpointURL(c.GetGatewayURL(), sdkShow, signaling.WHEP)
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	startPionViewer(t, endpointURL, token, webrtc.NetworkTypeUDP4).waitForFrames()
	requireNoError(t, relay.WaitForMetric(newContext(t), `liverelay_sessions{kind="whep"}`, 1))
	waitForEvent := c.watchForEvent(relay)
	waitForEvent(func(event viewer.Event) bool { return event.Kind == viewer.EventConnected })

	repair := c.isolateRelay(relay)
	waitForEvent(func(event viewer.Event) bool { return event.Cause == viewer.CauseDrain })
	requireNoError(t, relay.WaitForMetric(newContext(t), `liverelay_sessions{kind="whep"}`, 0))
	c.watchForEvent(relay)(func(event viewer.Event) bool { return event.Status == control.StatusRetryAfter })
	repair()
	sdkViewer.waitForFrames()

	repair = c.isolateRelay(origin)
	requireNoError(t, origin.WaitForMetric(newContext(t), `liverelay_sessions{kind="whip"}`, 0))
	repair()
	sdkViewer.waitForFrames() // The host has connected again.
}
