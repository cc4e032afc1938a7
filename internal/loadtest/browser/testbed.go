package browser

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	_ "embed"
	"errors"
	"fmt"
	"net/http"
	"os"
	"syscall"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// Show is the name of a Testbed's show.
const Show = "demo"

//go:embed probe.js
var probeScript string

// Testbed is a cluster with an HTTPS gateway, and a page that reaches it through Bridge. The page has
// the global object of probe.js.
type Testbed struct {
	Cluster *localcluster.Cluster
	Bridge  *Bridge
	Page    *Page

	chromium, pageURL string
}

// StartTestbed starts a gateway, an origin and three relays in directory. It takes the paths of the
// liverelay and chromium programs. The caller must end ctx and call Close.
func StartTestbed(ctx context.Context, liverelay, chromium, directory string) (t *Testbed, err error) {
	t = &Testbed{chromium: chromium}
	defer func() {
		if err != nil {
			t.Close()
		}
	}()
	if t.Bridge, err = StartBridge(ctx); err != nil {
		return t, err
	}
	var listenErr error
	listen := func(target config.Address) config.Address {
		address, err := t.Bridge.Listen(target.AddrPort)
		listenErr = errors.Join(listenErr, err)
		return config.Address{AddrPort: address}
	}
	t.Cluster, err = localcluster.New(localcluster.Options{
		Executable: liverelay, Directory: directory,
		Regions: []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 3, OriginCount: 1, GatewayCount: 1}},
		Configure: func(node *localcluster.Node) {
			if relay := &node.Config.Relay; node.Role == config.RoleRelay && !relay.OriginOnly {
				relay.Advertise = []config.Address{listen(relay.Listen)}
			} else if node.Role == config.RoleGateway {
				t.pageURL = "https://" + listen(node.Config.Gateway.Listen).String() + "/player/"
			}
		},
	})
	if err = errors.Join(err, listenErr); err != nil {
		return t, err
	}
	if _, err = t.Cluster.EnableGatewayTLS(); err != nil {
		return t, err
	}
	if err = t.Cluster.Start(ctx); err != nil {
		return t, err
	}
	if t.Page, err = Launch(ctx, chromium); err != nil {
		return t, err
	}
	return t, errors.Join(t.Page.Navigate(t.pageURL), t.Page.Run(probeScript))
}

// Close ends the browser and the cluster.
func (t *Testbed) Close() {
	if t.Page != nil {
		t.Page.Close()
	}
	if t.Cluster != nil {
		t.Cluster.Close()
	}
}

// PublishDemo publishes the demo clip, without shaping, until ctx ends.
func (t *Testbed) PublishDemo(ctx context.Context) error { return t.PublishClip(ctx, source.NewDemo()) }

// PublishClip is PublishDemo for any clip.
func (t *Testbed) PublishClip(ctx context.Context, clip source.Source) error {
	token, err := t.Cluster.Signer.SignToken(auth.Claims{Show: Show, Role: auth.RolePublisher})
	if err != nil {
		return err
	}
	return t.PublishLayers(ctx, Show, token, []source.Source{clip})
}

// PublishLayers is PublishDemo for any show and any renditions.
func (t *Testbed) PublishLayers(ctx context.Context, show, token string, layers []source.Source) error {
	httpClient, err := t.newHTTPClient()
	if err != nil {
		return err
	}
	return publisher.Publish(ctx, publisher.Options{
		URL: signaling.BuildEndpointURL(t.Cluster.GetGatewayURL(), show, signaling.WHIP), Token: token,
		Sources: layers, HTTPClient: httpClient,
	})
}

// newHTTPClient returns a client that trusts the gateway's certificate.
func (t *Testbed) newHTTPClient() (*http.Client, error) {
	certificate, err := os.ReadFile(t.Cluster.GetNode("gateway-1").Config.Gateway.TLSCertificateFile)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}, err
}

// CreatePlayer replaces probe.player with one that has not started.
func (t *Testbed) CreatePlayer(preparesRecovery bool) error {
	token, err := t.Cluster.Signer.SignToken(auth.Claims{Show: Show, Role: auth.RoleViewer})
	if err != nil {
		return err
	}
	return t.Page.Run(fmt.Sprintf("probe.createPlayer({show: %q, token: %q, prepareRecovery: %t})", Show, token, preparesRecovery))
}

// FindPlayerRelay returns the relay of the player's current session.
func (t *Testbed) FindPlayerRelay() (*localcluster.Node, error) {
	port, err := Evaluate[uint16](t.Page, `Number(probe.player.peerConnection.remoteDescription.sdp.match(/(\d+) typ host/)[1])`)
	if err != nil {
		return nil, err
	}
	for _, node := range t.Cluster.ListNodes(config.RoleRelay, localcluster.DefaultRegion) {
		if addresses := node.Config.Relay.Advertise; len(addresses) > 0 && addresses[0].Port() == port {
			return node, nil
		}
	}
	return nil, fmt.Errorf("no relay advertises port %d", port)
}

// MeasureFreeze waits for steady playback, calls injectFault, and returns the longest time without a new frame in
// milliseconds. With needsPass, it also waits until the player has one.
func (t *Testbed) MeasureFreeze(needsPass bool, injectFault func() error) (float64, error) {
	if err := t.Page.Run(fmt.Sprintf("probe.markFault(%t)", needsPass)); err != nil {
		return 0, err
	}
	if err := injectFault(); err != nil {
		return 0, err
	}
	return Evaluate[float64](t.Page, "probe.measureFreeze()")
}

// SignalPlayerRelay sends signal to the player's relay, waits until the player has another session, and then makes
// sure that the relay has exited.
func (t *Testbed) SignalPlayerRelay(signal syscall.Signal) error {
	relay, err := t.FindPlayerRelay()
	if err != nil {
		return err
	}
	defer relay.Kill()
	return errors.Join(relay.Signal(signal), t.Page.Run("probe.waitForNewSession()"))
}

// ChangeNetwork cuts off the browser's sockets, and notifies the player.
func (t *Testbed) ChangeNetwork(parameters link.Parameters, seed uint64) error {
	t.Bridge.SwitchNetwork(parameters, seed)
	return t.Page.Run("probe.player.notifyNetworkChange()")
}
