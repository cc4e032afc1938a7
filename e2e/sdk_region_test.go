package e2e

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// getFirstRegion names a home region. On loopback, any region could be the nearest.
func (c sdkCluster) getFirstRegion() string { return c.Nodes[0].Config.Node.Region }

// failoverViewer has all regions' gateways and entries.
type failoverViewer struct {
	regionalViewer
	passRegion string
	// wrongFrameCount counts the frames that are corrupt, repeated or undecodable.
	wrongFrameCount, silenceCount atomic.Int64
}

func (c sdkCluster) startFailoverViewer(gateways *client.Gateways, home string) *failoverViewer {
	token := signToken(c.t, c.Cluster, sdkShow, auth.RoleViewer)
	bootstrap, err := gateways.FetchBootstrap(newContext(c.t))
	requireNoError(c.t, err)
	pass, err := gateways.FetchPass(newContext(c.t), sdkShow, token)
	requireNoError(c.t, err)
	document, err := control.ParsePassDocument(pass)
	requireNoError(c.t, err)
	v := &failoverViewer{passRegion: document.Region}
	v.name = sdkShow + " in " + home
	v.captureTime.Store(&time.Time{})
	var previous *source.FrameInfo
	v.Viewer, err = client.New(client.Options{
		Bootstrap: bootstrap, Pass: pass, Region: home, Show: sdkShow, Token: token,
		OnEvent: func(event client.Event) {
			if event.Kind == client.EventInterrupt && event.Reason == "silence" {
				v.silenceCount.Add(1)
			}
		},
		OnVideo: func(frame client.VideoFrame) {
			info, err := source.VerifyFrame(frame.Data)
			isNext := previous != nil && info.FrameNumber == previous.FrameNumber+1
			isLaterKeyframe := info.Keyframe && (previous == nil || info.FrameNumber > previous.FrameNumber)
			if err != nil || !isNext && !isLaterKeyframe {
				v.wrongFrameCount.Add(1)
			}
			previous = &info
			v.captureTime.Store(&info.CaptureTime)
		},
	})
	requireNoError(c.t, err)
	go func() { _ = v.Run(c.t.Context()) }() // A failure shows as missing frames.
	return v
}

// waitForViewerIn starts viewers until one has a pass of region and plays there. A gateway or relay that a busy machine
// delays loses a viewer to another region.
func (c sdkCluster) waitForViewerIn(gateways *client.Gateways, home, region string) (v *failoverViewer) {
	waitUntil(c.t, func() error {
		v = c.startFailoverViewer(gateways, home)
		waitForNewFrames(c.t, &v.regionalViewer)
		if actual := v.GetStatistics().Region; actual != region || v.passRegion != region {
			v.Pause()
			return fmt.Errorf("the viewer plays in %q with a pass of %q, expected %q", actual, v.passRegion, region)
		}
		return nil
	})
	return v
}

func TestSDKViewerSurvivesItsRegionsDeathAndReturn(t *testing.T) {
	t.Parallel()
	c := sdkCluster{startCluster(t, localcluster.Options{Regions: []localcluster.Region{
		{Name: "survivor", RelayCount: 1, GatewayCount: 1}, {Name: "home", RelayCount: 2, GatewayCount: 1},
	}}), t}
	c.startPublisher(c.preparePublisher("survivor", sdkShow, 10))
	homeURL := c.ListNodes(config.RoleGateway, "home")[0].GetGatewayURL()
	gateways, err := client.NewGateways(http.DefaultClient, homeURL, c.GetGatewayURL())
	requireNoError(t, err)
	var homeNodes []*localcluster.Node
	for _, node := range c.Nodes {
		if node.Config.Node.Region == "home" {
			homeNodes = append(homeNodes, node)
		}
	}
	viewer := c.waitForViewerIn(gateways, "home", "home")

	// A stopped process sends neither a reset nor an ICMP error, like a machine without power.
	for _, node := range homeNodes {
		requireNoError(t, node.Pause())
	}
	waitForNewFrames(t, &viewer.regionalViewer)
	newViewer := c.waitForViewerIn(gateways, "home", "survivor")
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	_, readLog := startProcess(t, getBinaryPath("liverelay"),
		"watch", "--gateway", homeURL, "--gateway", c.GetGatewayURL(), "--region", "home", "--show", sdkShow, "--token", token)
	waitForLogCount(t, readLog, "first_frame", 1)

	silenceCount, before := viewer.silenceCount.Load(), viewer.GetStatistics()
	if before.Region != "survivor" || before.JoinCount < 2 {
		t.Fatalf("statistics = %+v, expected a second join in the other region", before)
	}

	c.replaceRegion(homeNodes)
	c.waitForViewerIn(gateways, "home", "home")
	waitForNewFrames(t, &viewer.regionalViewer, &newViewer.regionalViewer)
	// Only a pause of its own relay on a busy machine is a reason to move again.
	if after := viewer.GetStatistics(); after.JoinCount != before.JoinCount && viewer.silenceCount.Load() == silenceCount {
		t.Errorf("statistics = %+v, expected no join at the region's return", after)
	}
	if count := viewer.wrongFrameCount.Load(); count != 0 {
		t.Errorf("the viewer got %d corrupt, repeated or undecodable frames, expected none", count)
	}
}

func (c sdkCluster) replaceRegion(nodes []*localcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		requireNoError(c.t, node.Start())
	}
	requireNoError(c.t, c.WaitUntilReady(newContext(c.t)))
}
