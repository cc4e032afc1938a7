package e2e

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// runCueViewer passes each cue of the show to onCue.
func (c sdkCluster) runCueViewer(targetDelay time.Duration, onCue func(client.Cue)) {
	viewer, err := client.New(client.Options{
		Bootstrap: c.fetchBootstrap(), Show: sdkShow, Token: signToken(c.t, c.Cluster, sdkShow, auth.RoleViewer),
		TargetDelay: targetDelay, OnVideo: func(client.VideoFrame) {}, OnCue: onCue,
	})
	requireNoError(c.t, err)
	go func() { _ = viewer.Run(c.t.Context()) }() // A failure shows as a missing cue.
}

const cueAgeScript = `(async () => {
	const gateway = %q, show = %q, token = %q;
	const { Player } = await import(gateway + "/assets/player.js");
	const video = Object.assign(document.createElement("video"), { autoplay: true, muted: true });
	document.body.prepend(video);
	const getTrueTime = Date.now;
	Date.now = () => getTrueTime() + 45_000; // The device's clock is wrong.
	window.cues = [];
	const onCue = ({ id, ageMs }) => cues.push(id + " is old: " + (ageMs >= %d && ageMs < 45_000));
	new Player({ gateway, show, token, video, onCue }).start();
})()`

func TestJoinersGetTrueAgesAndNoExpiredCueFromASilentHostsFrames(t *testing.T) {
	t.Parallel()
	sdkCluster{startSingleRelayCluster(t), t}.requireTrueCueAges()
}

// The clocks of all other nodes step, because a step of the relay's would not reach its calls of time.Now.
func TestAgeAtARelayWithAWrongClock(t *testing.T) {
	t.Parallel()
	otherNames := []string{"store-1", "store-2", "store-3", "gateway-1"}
	cluster := sdkCluster{startCluster(t, localcluster.Options{
		Regions:   []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}},
		Configure: func(node *localcluster.Node) { node.Config.Testing = &config.Testing{} },
	}), t}
	for _, name := range otherNames {
		requireNoError(t, cluster.GetNode(name).StepClock(t.Context(), -time.Hour))
	}
	waitForMetricRange(t, cluster.GetNode("relay-1"), "liverelay_clock_offset_seconds", 3598, 3602)
	for _, name := range otherNames {
		waitForMetricRange(t, cluster.GetNode(name), "liverelay_clock_offset_seconds", -2, 2)
	}
	cluster.requireTrueCueAges()
}

// requireTrueCueAges checks a playing viewer, and two that join while the host is silent.
func (c sdkCluster) requireTrueCueAges() {
	const shortLifetime, minAge = 8 * time.Second, 7 * time.Second
	t := c.t
	page := openShopPage(t)
	gateway := c.GetNode("gateway-1")
	host, _ := c.startClient("publish", auth.RolePublisher)
	playing := c.recordCueIDs()
	c.requireCueStored(gateway, "first", "0", 300)
	waitForPattern(t, "first", playing)
	c.requireCueStored(gateway, "short", "1", int(shortLifetime.Seconds()))
	c.requireCueStored(gateway, "stock", "2", 300)
	postTime := time.Now()
	waitForPattern(t, "first,short,stock", playing)
	requireNoError(t, host.Process.Signal(syscall.SIGSTOP))
	time.Sleep(time.Until(postTime.Add(shortLifetime + time.Second)))

	var sdk eventLog
	c.runCueViewer(0, func(cue client.Cue) { sdk.addEvent(fmt.Sprint(cue.ID, " is old: ", cue.Age >= minAge)) })
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	requireNoError(t, page.Run(fmt.Sprintf(cueAgeScript, c.GetGatewayURL(), sdkShow, token, minAge.Milliseconds())))
	waitForPattern(t, "first is old: true,stock is old: true", &sdk, watchExpression(page, "cues"))
}

func TestViewerWithTheLongestDelayFiresACueBeforeTheEnd(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startSingleRelayCluster(t), t}
	gateway := cluster.GetNode("gateway-1")
	cluster.startClient("publish", auth.RolePublisher, "--gop", "4s")
	time.Sleep(3 * time.Second) // The backlog lets the viewer start near its delay.
	var cues eventLog
	var delay atomic.Int64
	cluster.runCueViewer(3*time.Second, func(cue client.Cue) {
		cues.addEvent(cue.ID)
		delay.Store(int64(cue.PresentationTime.Sub(cue.CaptureTime)))
	})
	for index := 0; time.Duration(delay.Load()) < 2700*time.Millisecond && index < 60; index++ {
		cluster.requireCueStored(gateway, fmt.Sprint(index), "0", 10)
		time.Sleep(time.Second)
	}
	cluster.requireCueStored(gateway, "winner", "7", 300)
	requireResponse(t, http.StatusNoContent, http.MethodPost, gateway.GetAdminURL()+sdkShowPath+"/end", cluster.AdminToken, "")
	waitForPattern(t, ".*,winner", &cues)
}

func startSingleRelayCluster(t *testing.T) *localcluster.Cluster {
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}}
	return startCluster(t, localcluster.Options{Regions: regions})
}
