package e2e

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// startExampleBackend returns the URL at which examples/backend answers for the show.
func (c sdkCluster) startExampleBackend() string {
	program := filepath.Join(c.t.TempDir(), "backend")
	requireNoError(c.t, exec.CommandContext(c.t.Context(), "go", "build", "-o", program, "../examples/backend").Run())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(c.t, err)
	requireNoError(c.t, listener.Close())
	startProcess(c.t, program, listener.Addr().String(), c.GetGatewayURL(), c.Keys.GetTokenKeyPath())
	return "http://" + listener.Addr().String() + "/shows/" + sdkShow + "/watch"
}

// TestFirstFrameTakesOneRoundTrip needs no clock: the socket sends one flight, and nothing after it.
func TestFirstFrameTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	url := cluster.startExampleBackend()
	cluster.newViewer("relay-1").playFrames(false) // The relay now has the show.
	var answer struct{ Token, Pass string }
	waitUntil(t, func() error {
		response, err := http.Post(url, "", nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		requireNoError(t, json.NewDecoder(response.Body).Decode(&answer))
		if answer.Pass == "" {
			return errors.New("the backend got no pass in time")
		}
		return nil
	})
	pass, err := control.ParsePassDocument([]byte(answer.Pass))
	requireNoError(t, err)
	pass.Relays = nil
	v := cluster.newViewer("relay-1", func(config *viewer.Config) {
		config.Token = answer.Token
		config.Pass = pass
	})
	v.sendFlight()
	v.blocksUDP = true
	v.receiveUntil(func() bool { return v.hasEvent(viewer.EventConnected, control.KindJoin, 0) }, sendNothing)
	v.receiveUntil(func() bool { return v.GetStatistics().FirstFrameTime > 0 }, v.sendFlight)
	if v.mediaPath.TCP {
		t.Fatal("the first frame needed another join")
	}
	v.blocksUDP = false
	v.playFrames(true)
}

func TestWatchJoinsWithAPass(t *testing.T) {
	t.Parallel()
	region := localcluster.Region{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: []localcluster.Region{region}}), t}
	cluster.startClient("watch", auth.RoleViewer)
	const metric = `liverelay_passes_total{result="accepted"}`
	requireNoError(t, cluster.GetNode("relay-1").WaitForMetric(newContext(t), metric, 1))
}
