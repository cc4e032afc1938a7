package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/mobile"
)

func TestSDKFullRelayRefusesWithRetryAfter(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, func(node *localcluster.Node) { node.Config.Relay.Capacity = 1 })
	requireNoError(t, cluster.GetNode("relay-2").Stop(newContext(t)))
	requireNoError(t, cluster.GetNode("relay-3").Stop(newContext(t)))
	occupant, _ := cluster.startClient("watch", auth.RoleViewer)
	requireNoError(t, cluster.GetNode("relay-1").WaitForMetric(newContext(t), "liverelay_viewers", 1))

	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	var retryAfter time.Duration
	viewer, err := client.New(client.Options{
		Bootstrap: cluster.fetchBootstrap(), Show: sdkShow, Token: signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer),
		OnFrame: func(client.Frame) { cancel() },
		OnEvent: func(event client.Event) {
			if event.Kind == client.EventRefusal && event.Reason == "retry_after" && retryAfter == 0 {
				retryAfter = event.RetryAfter
				requireNoError(t, occupant.Process.Signal(os.Interrupt))
			}
		},
	})
	requireNoError(t, err)
	requireNoError(t, viewer.Run(ctx))
	if retryAfter <= 0 || !errors.Is(ctx.Err(), context.Canceled) {
		t.Errorf("retry-after = %v, %v; expected a refusal, then a frame once the slot is free", retryAfter, ctx.Err())
	}
}

// mobileApp records which kinds of callback it has received.
type mobileApp struct {
	callbacks        sync.Map
	token, bootstrap string
	fetchCount       atomic.Int32
}

func (a *mobileApp) OnVideoFrame([]byte, int64, bool) { a.callbacks.Store("video", true) }
func (a *mobileApp) OnAudioFrame([]byte, int64)       { a.callbacks.Store("audio", true) }
func (a *mobileApp) OnEvent(kind, _ string, _ int64)  { a.callbacks.Store(kind, true) }
func (a *mobileApp) OnStop(reason, _ string)          { a.callbacks.Store(reason, true) }

func (a *mobileApp) FetchToken() (string, error) {
	if a.fetchCount.Add(1) == 1 {
		return "", errors.New("the backend is unavailable")
	}
	return a.token, nil
}

func (a *mobileApp) FetchBootstrap() (string, error) { return a.bootstrap, nil }

func (a *mobileApp) waitForCallback(t *testing.T, name string) {
	t.Helper()
	waitUntil(t, func() error {
		if _, ok := a.callbacks.Load(name); !ok {
			return fmt.Errorf("no %s callback", name)
		}
		return nil
	})
}

func TestMobilePlayer(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	app := &mobileApp{token: signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)}
	expiredToken, err := cluster.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, IssuedAt: time.Now().Add(-2 * time.Hour)})
	requireNoError(t, err)
	options := &mobile.Options{
		Bootstrap: strings.ReplaceAll(string(cluster.fetchBootstrap()), "127.0.0.1", "localhost"),
		Show:      sdkShow, Token: expiredToken, TokenSource: app,
	}
	player, err := mobile.StartPlayer(options, app)
	requireNoError(t, err)
	defer player.Stop()
	app.waitForCallback(t, "video")
	app.waitForCallback(t, "audio")
	player.NotifyNetworkChange()
	app.waitForCallback(t, "restart")
	player.Stop()
	app.waitForCallback(t, mobile.StopRequested)
	if statistics := player.GetStatistics(); statistics.JoinCount != 1 || statistics.VideoFrameCount == 0 || app.fetchCount.Load() != 2 {
		t.Errorf("statistics = %+v after %d token fetches", statistics, app.fetchCount.Load())
	}

	// The app has a document from before a rotation of the root key.
	outdated, err := control.ParseBootstrap(cluster.fetchBootstrap())
	requireNoError(t, err)
	outdated.RootKeys = authtest.New(t).Keyring.GetRootKeys()
	document, err := json.Marshal(outdated)
	requireNoError(t, err)
	app.bootstrap = options.Bootstrap
	app.callbacks.Delete("video")
	player, err = mobile.StartPlayer(&mobile.Options{
		Bootstrap: string(document), BootstrapSource: app, Show: sdkShow, Token: app.token,
	}, app)
	requireNoError(t, err)
	defer player.Stop()
	app.waitForCallback(t, "video")

	options.Token = "not a JWT"
	_, err = mobile.StartPlayer(options, app)
	requireNoError(t, err)
	app.waitForCallback(t, mobile.StopUnauthorized)
}
