package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// preparePublisher returns the options of a publisher of a thin show at the first gateway of region.
func (c sdkCluster) preparePublisher(region, show string, framesPerSecond float64) publisher.Options {
	video, err := source.NewSynthetic(source.SyntheticOptions{Show: show, Kbps: 8 * framesPerSecond, FPS: framesPerSecond, GOP: time.Second})
	requireNoError(c.t, err)
	return publisher.Options{
		URL:   signaling.BuildEndpointURL(c.ListNodes(config.RoleGateway, region)[0].GetGatewayURL(), show, signaling.WHIP),
		Token: signToken(c.t, c.Cluster, show, auth.RolePublisher), Sources: []source.Source{video},
	}
}

// startPublisher publishes until the test ends or the result is called.
func (c sdkCluster) startPublisher(options publisher.Options) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := publisher.Publish(ctx, options); err != nil && ctx.Err() == nil {
			c.t.Errorf("the publisher at %s has stopped: %v", options.URL, err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	c.t.Cleanup(stop)
	return stop
}

// regionalViewer plays a synthetic show, and verifies each frame.
type regionalViewer struct {
	*client.Viewer
	stop        context.CancelFunc
	name        string
	captureTime atomic.Pointer[time.Time]
}

// startRegionalViewer joins with a pass and the bootstrap document from the gateway of region. It removes the other
// regions from the document, so that the viewer cannot play by leaving its own.
func (c sdkCluster) startRegionalViewer(region, show string) *regionalViewer {
	gatewayURL, token := c.ListNodes(config.RoleGateway, region)[0].GetGatewayURL(), signToken(c.t, c.Cluster, show, auth.RoleViewer)
	bootstrap, bootstrapErr := client.FetchBootstrap(newContext(c.t), http.DefaultClient, gatewayURL)
	pass, err := client.FetchPass(newContext(c.t), http.DefaultClient, gatewayURL, show, token)
	requireNoError(c.t, errors.Join(bootstrapErr, err))
	document, err := control.ParseBootstrap(bootstrap)
	requireNoError(c.t, err)
	document.Regions = slices.DeleteFunc(document.Regions, func(other control.Region) bool { return other.Name != region })
	bootstrap, err = json.Marshal(document)
	requireNoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	v := &regionalViewer{stop: cancel, name: show + " in " + region}
	v.captureTime.Store(&time.Time{})
	v.Viewer, err = client.New(client.Options{
		Bootstrap: bootstrap, Pass: pass, Region: region, Show: show, Token: token,
		OnVideo: func(frame client.VideoFrame) {
			if info, err := source.VerifyFrame(frame.Data); err == nil && info.Show == show {
				v.captureTime.Store(&info.CaptureTime)
			}
		},
	})
	requireNoError(c.t, err)
	go func() { _ = v.Run(ctx) }() // A failure shows as missing frames.
	return v
}

// waitForNewFrames waits until each viewer shows a frame that is captured after the call.
func waitForNewFrames(t *testing.T, viewers ...*regionalViewer) {
	t.Helper()
	startTime := time.Now()
	for _, v := range viewers {
		waitUntil(t, func() error {
			if v.captureTime.Load().Before(startTime) {
				return fmt.Errorf("the viewer of %s shows no new frame: %+v", v.name, v.GetStatistics())
			}
			return nil
		})
	}
}

func (c sdkCluster) findOrigin(region, show string) *localcluster.Node {
	body, err := c.ListNodes(config.RoleGateway, region)[0].CallAdmin(newContext(c.t), http.MethodGet, "/v1/shows/"+show, nil)
	requireNoError(c.t, err)
	var response adminResponse
	requireNoError(c.t, json.Unmarshal(body, &response))
	return c.GetNode(response.Origin)
}

func TestShowsStartAndPlayInEveryRegionWithoutAnyStore(t *testing.T) {
	t.Parallel()
	var regions []localcluster.Region
	for _, name := range []string{"eu", "us", "asia"} {
		regions = append(regions, localcluster.Region{Name: name, RelayCount: 3, GatewayCount: 1})
	}
	c := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	watchEverywhere := func(show string) (viewers []*regionalViewer) {
		for _, region := range regions {
			viewers = append(viewers, c.startRegionalViewer(region.Name, show))
		}
		waitForNewFrames(t, viewers...)
		return viewers
	}
	c.startPublisher(c.preparePublisher("eu", "earlier", 10))
	c.startPublisher(c.preparePublisher("asia", "unwatched", 10))
	viewers := watchEverywhere("earlier")

	for _, store := range c.ListNodes(config.RoleStore, "") {
		store.Kill()
	}
	waitForNewFrames(t, viewers...)
	for _, v := range viewers { // A swipe to a show that no relay of these regions carries.
		v.stop()
	}
	viewers = watchEverywhere("unwatched")

	options := c.preparePublisher("us", "later", 10)
	stop := c.startPublisher(options)
	viewers = append(viewers, watchEverywhere("later")...)

	c.findOrigin("us", "later").Kill() // The publisher reconnects.
	waitForNewFrames(t, viewers...)

	stop() // Another publisher of the show starts in another region.
	c.startPublisher(c.preparePublisher("asia", "later", 10))
	waitForNewFrames(t, viewers...)
	watchEverywhere("later")
	watchEverywhere("earlier")
}

var failureSuspicionPattern = regexp.MustCompile(`(?im)^.*(suspect|member left or failed|relay is isolated).*$`)

// The rate is that of the offers. A busy machine answers them later, which only lengthens the storm.
func TestStormOfStartsDisturbsNoFailureDetector(t *testing.T) {
	const startsPerSecond, showCount = 1000, 2000
	c := sdkCluster{startCluster(t, localcluster.Options{
		Regions: []localcluster.Region{{Name: "eu", RelayCount: 4, GatewayCount: 2}, {Name: "us", RelayCount: 2, GatewayCount: 1}},
		// The gossip library logs a suspicion at this level.
		Configure: func(node *localcluster.Node) { node.Config.Log.Level = "debug" },
	}), t}
	members := append(c.ListNodes(config.RoleRelay, ""), c.ListNodes(config.RoleGateway, "")...)
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: showCount}}
	defer httpClient.CloseIdleConnections()
	var publishers []publisher.Options
	for index := range showCount {
		options := c.preparePublisher([]string{"eu", "eu", "us"}[index%3], fmt.Sprint("show-", index), 1)
		options.HTTPClient, options.SilenceTimeout = httpClient, waitTimeout
		publishers = append(publishers, options)
	}

	startTime := time.Now()
	for index, options := range publishers {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / startsPerSecond)))
		c.startPublisher(options)
	}
	for _, node := range members {
		requireNoError(t, node.WaitForMetric(newContext(t), "liverelay_routes", showCount))
	}
	t.Logf("every node has the routes of %d shows after %s", showCount, time.Since(startTime))
	waitUntil(t, func() error {
		body, err := c.GetNode("us-gateway-1").CallAdmin(newContext(t), http.MethodGet, "/v1/shows?scope=global&limit=50000", nil)
		if count := bytes.Count(body, []byte(`"state":"live"`)); count != showCount {
			return errors.Join(err, fmt.Errorf("%d shows are live, expected %d", count, showCount))
		}
		return nil
	})
	waitForNewFrames(t, c.startRegionalViewer("us", "show-0"), c.startRegionalViewer("eu", "show-1997"))

	for _, node := range members {
		log, logErr := os.ReadFile(node.GetLogPath())
		droppedCount, err := node.GetMetric(newContext(t), "liverelay_gossip_dropped_messages_total")
		requireNoError(t, errors.Join(logErr, err))
		if line := failureSuspicionPattern.Find(log); line != nil || droppedCount != 0 {
			t.Errorf("%s has dropped %.0f gossip messages and logged %q, expected neither", node.Name, droppedCount, line)
		}
	}
}
