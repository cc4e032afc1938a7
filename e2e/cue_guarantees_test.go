package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestOnlyOneOfTwoRegionsConfirmsAContestedID(t *testing.T) {
	t.Parallel()
	cluster, _ := startShoppingCluster(t)
	gateways := []*localcluster.Node{cluster.GetNode("eu-gateway-1"), cluster.GetNode("us-gateway-1")}
	for index := range 20 {
		id, statuses := fmt.Sprint("sale-", index), make([]int, len(gateways))
		var posts sync.WaitGroup
		for price, gateway := range gateways {
			posts.Go(func() { statuses[price], _ = cluster.postCue(gateway, id, fmt.Sprint(price), 600) })
		}
		posts.Wait()
		if slices.Sort(statuses); statuses[0] != http.StatusNoContent || statuses[1] != http.StatusConflict {
			t.Errorf("%s has statuses %v, expected 204 and 409", id, statuses)
		}
	}
}

func TestCueFiresAlthoughTheEndFollowsAtOnce(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	gateway := cluster.GetNode("gateway-1")
	cluster.startClient("publish", auth.RolePublisher)
	playing := cluster.recordCueIDs()
	cluster.requireCueStored(gateway, "sale", "19", 300)
	waitForPattern(t, "sale", playing)
	cluster.requireCueStored(gateway, "winner", "7", 300)
	requireResponse(t, http.StatusNoContent, http.MethodPost, gateway.GetAdminURL()+sdkShowPath+"/end", cluster.AdminToken, "")
	waitForPattern(t, "sale,winner", playing)
}

func TestCueFiresAlthoughTheNamesPreviousShowHasJustEnded(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startSingleRelayCluster(t), t}
	gateway := cluster.GetNode("gateway-1")
	cluster.callAdmin(http.MethodPost, sdkShowPath+"/end", nil)
	time.Sleep(time.Second) // An end covers the tokens of its second.
	cluster.requireCueStored(gateway, "sale", "19", 300)
	cluster.startClient("publish", auth.RolePublisher)
	playing := cluster.recordCueIDs()
	waitForPattern(t, "sale", playing)
	postTime := time.Now()
	cluster.requireCueStored(gateway, "winner", "7", 300)
	cluster.callAdmin(http.MethodPost, sdkShowPath+"/end", nil)
	if delay := time.Since(postTime); delay < 2*time.Second { // Without the wait, a race decides whether the cue fires.
		t.Fatalf("the show ended %v after its last cue, expected at least 2s", delay)
	}
	waitForPattern(t, "sale,winner", playing)
}

func TestCuesSurviveAHostsReconnectionWithoutStores(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	cluster.requireCueStored(cluster.GetNode("gateway-1"), "sale", "19", 300)
	cluster.startClient("publish", auth.RolePublisher)
	waitForPattern(t, "sale", cluster.recordCueIDs())
	for _, store := range cluster.ListNodes(config.RoleStore, "") {
		store.Kill()
	}
	cluster.startClient("publish", auth.RolePublisher)
	time.Sleep(5 * time.Second) // The new host replaces the first, and with it the cached frames.
	waitForPattern(t, "sale", cluster.recordCueIDs())
}

func TestNewOriginPlaysWithoutCuesUntilAVoterAnswers(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	cluster.requireCueStored(cluster.GetNode("gateway-1"), "sale", "19", 300)
	stores := cluster.ListNodes(config.RoleStore, "")
	for _, store := range stores {
		store.Kill()
	}
	cluster.startClient("publish", auth.RolePublisher)
	var cueIDs eventLog
	var frameCount atomic.Int64
	viewer, err := client.New(client.Options{
		Bootstrap: cluster.fetchBootstrap(), Region: cluster.getFirstRegion(), Show: sdkShow,
		Token:   signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer),
		OnVideo: func(client.VideoFrame) { frameCount.Add(1) }, OnCue: func(cue client.Cue) { cueIDs.addEvent(cue.ID) },
	})
	requireNoError(t, err)
	go func() { _ = viewer.Run(t.Context()) }() // A failure shows as missing frames.
	const minFrameCount = 10
	waitUntil(t, func() error {
		if count := frameCount.Load(); count < minFrameCount {
			return fmt.Errorf("the viewer has %d frames, expected %d", count, minFrameCount)
		}
		return nil
	})
	var violation error
	if cueIDs.String() == "" {
		violation = errors.New("the viewer shows frames without the confirmed cue")
	}
	testtool.ExpectFailure(t, "new origin without a voter", violation)
	for _, store := range stores {
		requireNoError(t, store.Start())
	}
	waitForPattern(t, "sale", &cueIDs)
}
