package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const treeShow = "tree"

// treeCluster is a cluster with one show, and one viewer on each relay that takes viewers.
type treeCluster struct {
	*localcluster.Cluster
	t       *testing.T
	trust   *viewer.Trust
	viewers map[*localcluster.Node]*pinnedViewer
	// maxCopyCount is the number of feeds of a region that may have a parent in another.
	maxCopyCount int
}

func startTreeCluster(t *testing.T, fanOut int, regions ...localcluster.Region) *treeCluster {
	t.Helper()
	cluster := startCluster(t, localcluster.Options{Regions: regions, Configure: func(node *localcluster.Node) {
		node.Config.Relay.FanOut, node.Config.Relay.ShardCount = fanOut, 1
		node.Environment = append(node.Environment, "GOMAXPROCS=2")
	}})
	keyring, err := auth.LoadKeyring(cluster.Nodes[0].Config.Node.KeyFile)
	requireNoError(t, err)
	trust, err := viewer.NewTrust(keyring.GetRootKeys())
	requireNoError(t, err)
	return &treeCluster{cluster, t, trust, map[*localcluster.Node]*pinnedViewer{}, 2}
}

// startHost publishes in the first region. The frames carry label in place of the show's name.
func (c *treeCluster) startHost(label, query string) (stop func()) {
	frames, err := source.NewSynthetic(source.SyntheticOptions{Show: label})
	requireNoError(c.t, err)
	options := publisher.Options{
		URL:   signaling.BuildEndpointURL(c.GetGatewayURL(), treeShow, signaling.WHIP) + query,
		Token: signToken(c.t, c.Cluster, treeShow, auth.RolePublisher), Sources: []source.Source{frames},
	}
	ctx, stop := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	c.t.Cleanup(running.Wait)
	running.Go(func() {
		if err := publisher.Publish(ctx, options); err != nil {
			c.t.Errorf("host %s: %v", label, err)
		}
	})
	return stop
}

// pinnedViewer is an SDK viewer that skips placement, and verifies every frame.
type pinnedViewer struct {
	token  string
	result chan error

	mutex                         sync.Mutex
	latest                        source.FrameInfo
	renderTime                    time.Time
	longestGap                    time.Duration
	missingCount, connectionCount int
	frameErr                      error
	// eventLog has a line for each event, which a failed test prints.
	eventLog []byte
}

func (c *treeCluster) startViewer(ctx context.Context, relay *localcluster.Node) *pinnedViewer {
	v := &pinnedViewer{token: signToken(c.t, c.Cluster, treeShow, auth.RoleViewer), result: make(chan error, 1)}
	engine := viewer.New(time.Now(), viewer.Config{
		Regions: [][]netip.AddrPort{{relay.Config.Relay.Listen.AddrPort}}, SkipPlacement: true,
		Trust: c.trust, Show: treeShow, Token: v.token, OnFrame: v.handleFrame, OnEvent: v.handleEvent,
	})
	c.t.Cleanup(func() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if c.t.Failed() {
			c.t.Logf("events of the viewer at %s:\n%s", relay.Name, v.eventLog)
		}
	})
	conn, err := udpio.Listen(udpio.Options{})
	requireNoError(c.t, err)
	go func() {
		defer conn.Close()
		v.result <- udpio.Drive(ctx, conn, engine)
		engine.Leave(time.Now(), conn)
		conn.Flush()
	}()
	return v
}

func (c *treeCluster) startViewers() {
	for _, relay := range c.ListNodes(config.RoleRelay, "") {
		if !relay.Config.Relay.OriginOnly {
			c.viewers[relay] = c.startViewer(c.t.Context(), relay)
		}
	}
}

func (v *pinnedViewer) handleFrame(now time.Time, frame *media.Frame) {
	info, err := source.VerifyFrame(frame.Data)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err != nil {
		v.frameErr = err
	} else if info.Show == v.latest.Show {
		v.missingCount += int(info.FrameNumber - v.latest.FrameNumber - 1)
	}
	if !v.renderTime.IsZero() {
		v.longestGap = max(v.longestGap, now.Sub(v.renderTime))
	}
	v.latest, v.renderTime = info, now
}

func (v *pinnedViewer) handleEvent(event viewer.Event) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.eventLog = fmt.Appendf(v.eventLog, "%s %s request=%v relay=%v status=%v cause=%s\n",
		event.Time.Format(time.StampMilli), event.Kind, event.Request, event.Path.Remote, event.Status, event.Cause)
	if event.Kind == viewer.EventConnected && event.Request != control.KindRestart {
		v.connectionCount++
	}
}

// playbackSummary covers all viewers since the previous waitForPlayback.
type playbackSummary struct {
	longestGap                    time.Duration
	missingCount, connectionCount int
}

// waitForPlayback waits until every viewer has rendered a frame that the labelled host captured at least
// a second after the call.
func (c *treeCluster) waitForPlayback(label string) (summary playbackSummary) {
	c.t.Helper()
	captureTime := time.Now().Add(time.Second)
	for relay, v := range c.viewers {
		waitUntil(c.t, func() error {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			requireNoError(c.t, v.frameErr)
			if v.latest.Show != label || v.latest.CaptureTime.Before(captureTime) {
				return fmt.Errorf("the latest frame at %s is %+v, expected a new one from %s", relay.Name, v.latest, label)
			}
			summary = playbackSummary{max(summary.longestGap, v.longestGap), summary.missingCount + v.missingCount, summary.connectionCount + v.connectionCount}
			v.longestGap, v.missingCount, v.connectionCount = 0, 0, 0
			return nil
		})
	}
	return summary
}

// checkContinuity requires that no viewer has missed a frame, resumed or joined again.
func (c *treeCluster) checkContinuity(phase string) {
	c.t.Helper()
	summary := c.waitForPlayback("host")
	c.t.Logf("%s: longest gap between rendered frames %v", phase, summary.longestGap.Round(time.Millisecond))
	if summary.missingCount != 0 || summary.connectionCount != 0 {
		c.t.Errorf("%s: %d missing frames and %d reconnections, expected none", phase, summary.missingCount, summary.connectionCount)
	}
}

// waitForTree waits until every feed of region has a parent and at most fanOut children, and at most
// maxCopyCount have a parent in another region. It returns the child of the origin with the most children.
func (c *treeCluster) waitForTree(region string) (root *localcluster.Node) {
	c.t.Helper()
	gateway := c.ListNodes(config.RoleGateway, region)[0]
	waitUntil(c.t, func() error {
		var show struct {
			Feeds []struct {
				Node string
				cascade.ShowStatus
			}
		}
		body, err := gateway.CallAdmin(c.t.Context(), http.MethodGet, "/v1/shows/"+treeShow, nil)
		if err := errors.Join(err, json.Unmarshal(body, &show)); err != nil {
			return err
		}
		copyCount, mostChildren := 0, 0
		for _, feed := range show.Feeds {
			if feed.IsOrigin {
				continue
			}
			if feed.ParentRegion != region {
				copyCount++
			}
			if feed.ParentName == "" || feed.ChildCount > gateway.Config.Relay.FanOut || copyCount > c.maxCopyCount {
				return fmt.Errorf("the tree has not converged at %s: %s", feed.Node, body)
			}
			if feed.ParentName == feed.OriginName && feed.ChildCount > mostChildren {
				root, mostChildren = c.GetNode(feed.Node), feed.ChildCount
			}
		}
		if mostChildren == 0 {
			return fmt.Errorf("no root has a child: %s", body)
		}
		return nil
	})
	return root
}

func (c *treeCluster) killRoot(region string) *localcluster.Node {
	c.t.Helper()
	root := c.waitForTree(region)
	delete(c.viewers, root)
	root.Kill()
	return root
}

func TestSubtreeSurvivesPausedKilledAndDrainedParent(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, 2, localcluster.Region{Name: "east", RelayCount: 8, OriginCount: 1, GatewayCount: 1})
	c.startViewers()
	c.startHost("host", "")
	c.waitForPlayback("host")

	root := c.waitForTree("east")
	delete(c.viewers, root)
	requireNoError(t, root.Pause())
	c.checkContinuity("parent paused")
	requireNoError(t, root.Resume())
	c.checkContinuity("parent resumed")

	root = c.killRoot("east")
	c.checkContinuity("parent killed")
	requireNoError(t, c.Start(newContext(t)))
	c.checkContinuity("parent restarted")

	root = c.waitForTree(root.Region)
	delete(c.viewers, root)
	requireNoError(t, root.Stop(newContext(t)))
	c.checkContinuity("parent drained")
}

// startRemoteShow plays a show of the region "east" at 5 relays of the region "west".
func startRemoteShow(t *testing.T, fanOut int) *treeCluster {
	c := startTreeCluster(t, fanOut,
		localcluster.Region{Name: "east", RelayCount: 1, OriginCount: 1, GatewayCount: 1},
		localcluster.Region{Name: "west", RelayCount: 5, GatewayCount: 1})
	c.startHost("host", "")
	c.startViewers()
	c.waitForPlayback("host")
	return c
}

func TestSmallShowSurvivesItsOnlyRemoteRoot(t *testing.T) {
	t.Parallel()
	c := startRemoteShow(t, cascade.DefaultFanOut)
	c.maxCopyCount = 1
	c.killRoot("west")
	c.checkContinuity("remote root killed")
	c.waitForTree("west")
}

func TestShowAndRevocationCrossRegions(t *testing.T) {
	t.Parallel()
	c := startRemoteShow(t, 2)
	for range 7 { // With 40 viewers, the show is large.
		for _, relay := range c.ListNodes(config.RoleRelay, "west") {
			c.startViewer(t.Context(), relay)
		}
	}
	root := c.killRoot("west")
	c.checkContinuity("remote root killed")

	var revoked *pinnedViewer
	for relay, v := range c.viewers {
		if relay.Region == "west" && revoked == nil {
			revoked = v
			delete(c.viewers, relay)
		}
	}
	_, err := c.GetNode("east-gateway-1").CallAdmin(newContext(t), http.MethodPost, "/v1/revocations", map[string]string{"token": revoked.token})
	requireNoError(t, err)
	select {
	case err := <-revoked.result:
		if !errors.Is(err, viewer.StatusError{Status: control.StatusRevoked}) {
			t.Errorf("the revoked viewer ended with %v", err)
		}
	case <-time.After(waitTimeout):
		t.Fatal("the revoked viewer still plays in the other region")
	}
	c.checkContinuity("another viewer revoked")

	// With every process gone, only the disks of the west's stores can tell the restarted relay.
	stores := c.ListNodes(config.RoleStore, "west")
	requireNoError(t, stores[0].WaitForMetric(newContext(t), "liverelay_revocations", 1))
	for _, node := range c.Nodes {
		node.Kill()
	}
	for _, node := range append(stores, root) {
		requireNoError(t, node.Start())
	}
	requireNoError(t, root.WaitForMetric(newContext(t), "liverelay_revocations", 1))
}

func TestStandbyReplacesKilledOrigin(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, 2, localcluster.Region{Name: "east", RelayCount: 3, OriginCount: 2, GatewayCount: 1})
	c.startViewers()
	stopHost := c.startHost("host", "")
	c.waitForPlayback("host")
	primary, secondary := c.GetNode("origin-1"), c.GetNode("origin-2")
	if sessionCount, _ := primary.GetMetric(newContext(t), "liverelay_sessions"); sessionCount == 0 {
		primary, secondary = secondary, primary
	}
	c.startHost("standby", "?standby=true")
	requireNoError(t, secondary.WaitForMetric(newContext(t), "liverelay_sessions", 1))
	c.checkContinuity("standby connected")

	primary.Kill()
	stopHost()
	for _, label := range []string{"standby", "returned"} {
		if label == "returned" {
			c.startHost(label, "")
		}
		summary := c.waitForPlayback(label)
		t.Logf("%s host: longest gap between rendered frames %v", label, summary.longestGap.Round(time.Millisecond))
		if summary.connectionCount != 0 {
			t.Errorf("%s host: %d reconnections, expected none", label, summary.connectionCount)
		}
	}
}
