package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

const sdkShowPath = "/v1/shows/" + sdkShow

// postCue repeats the request after a 503, as a backend must. It is safe for concurrent use.
func (c sdkCluster) postCue(node *localcluster.Node, id, data string, ttlSeconds int) (status int, text string) {
	body := fmt.Sprintf(`{"id":%q,"data":%s,"ttl_seconds":%d}`, id, data, ttlSeconds)
	for ctx := newContext(c.t); ; {
		url := node.GetAdminURL() + sdkShowPath + "/cues"
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+c.AdminToken)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, err.Error()
		}
		content, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != http.StatusServiceUnavailable {
			return response.StatusCode, string(content)
		}
	}
}

func (c sdkCluster) requireCueStored(node *localcluster.Node, id, data string, ttlSeconds int) (text string) {
	c.t.Helper()
	status, text := c.postCue(node, id, data, ttlSeconds)
	if status/100 != 2 {
		c.t.Fatalf("cue %s has status %d, expected 2xx: %s", id, status, text)
	}
	return text
}

// recordCueIDs starts a viewer, and returns the sorted IDs of the cues that it has fired.
func (c sdkCluster) recordCueIDs() textSource {
	var log eventLog
	viewer, err := client.New(client.Options{
		Bootstrap: c.fetchBootstrap(), Region: c.getFirstRegion(), Show: sdkShow, Token: signToken(c.t, c.Cluster, sdkShow, auth.RoleViewer),
		OnVideo: func(client.VideoFrame) {}, OnCue: func(cue client.Cue) { log.addEvent(cue.ID) },
	})
	requireNoError(c.t, err)
	go func() { _ = viewer.Run(c.t.Context()) }() // A failure shows as a missing cue.
	return func() string { return strings.Join(slices.Sorted(strings.SplitSeq(log.String(), ",")), ",") }
}

// replaceNodes restarts one node after the other, each with an empty state directory.
func (c sdkCluster) replaceNodes(nodes []*localcluster.Node) {
	for _, node := range nodes {
		node.Kill()
		var err error
		node.Config.Node.StateDirectory, err = os.MkdirTemp(node.Directory, "state")
		requireNoError(c.t, err)
		requireNoError(c.t, node.Start())
		requireNoError(c.t, node.WaitUntilReady(newContext(c.t)))
	}
}

func TestEventsSurviveTheReplacementOfAllGateways(t *testing.T) {
	t.Parallel()
	cluster, webhooks := startShoppingCluster(t)
	cluster.startClient("publish", auth.RolePublisher)
	waitForPattern(t, "show.live", webhooks)
	webhooks.isDown.Store(true)
	gateways := cluster.ListNodes(config.RoleGateway, "eu")
	endURL := gateways[0].GetAdminURL() + sdkShowPath + "/end"
	requireResponse(t, http.StatusNoContent, http.MethodPost, endURL, cluster.AdminToken, "")
	waitForPattern(t, ".*show.ended.*", &webhooks.attemptedTypes)
	cluster.replaceNodes(cluster.ListNodes(config.RoleGateway, ""))
	webhooks.isDown.Store(false)
	waitForPattern(t, "show.live,show.ended", webhooks)
}

func TestShowEndsAfterItsRegionHasDied(t *testing.T) {
	t.Parallel()
	cluster, webhooks := startShoppingCluster(t, localcluster.Region{Name: "asia", RelayCount: 1, GatewayCount: 1})
	webhooks.isDown.Store(true)
	cluster.startClient("publish", auth.RolePublisher)
	remote := cluster.GetNode("us-gateway-1")
	requireNoError(t, remote.WaitForMetric(newContext(t), "liverelay_gateway_pending_webhooks", 1))
	for _, node := range cluster.Nodes {
		if node.Config.Node.Region == "eu" {
			node.Kill()
		}
	}
	webhooks.isDown.Store(false)
	endURL := remote.GetAdminURL() + sdkShowPath + "/end"
	requireResponse(t, http.StatusNoContent, http.MethodPost, endURL, cluster.AdminToken, "")
	waitForPattern(t, ".*show.ended", webhooks)
}

func TestAcknowledgedCuesFireAfterAllRelaysHaveRestarted(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	relays := cluster.ListNodes(config.RoleRelay, "")
	var ids []string
	var posts sync.WaitGroup
	for index := range 12 {
		id := fmt.Sprintf("item-%02d", index)
		ids = append(ids, id)
		posts.Go(func() {
			if status, text := cluster.postCue(relays[index%len(relays)], id, "19", 600); status/100 != 2 {
				t.Errorf("cue %s has status %d, expected 2xx: %s", id, status, text)
			}
		})
	}
	posts.Wait()
	if status, text := cluster.postCue(relays[0], ids[11], "9", 600); status != http.StatusConflict {
		t.Errorf("another price has status %d, expected 409: %s", status, text)
	}
	for index := 0; ; index++ {
		id := fmt.Sprintf("large-%02d", index)
		status, text := cluster.postCue(relays[0], id, strings.Repeat("1", 512), 600)
		if status == http.StatusTooManyRequests {
			break
		}
		if status/100 != 2 || index == 12 {
			t.Fatalf("cue %s has status %d, expected 429 at the limit: %s", id, status, text)
		}
		ids = append(ids, id)
	}
	cluster.replaceNodes(relays)
	cluster.restartNodes(nil, nil)
	requireNoError(t, cluster.Start(newContext(t)))
	cluster.startClient("publish", auth.RolePublisher)
	waitForPattern(t, strings.Join(ids, ","), cluster.recordCueIDs())
}

func TestJoinerGetsEveryUnexpiredCueAfterTheOriginsDeath(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	gateway := cluster.GetNode("gateway-1")
	cluster.startClient("publish", auth.RolePublisher)
	playing := cluster.recordCueIDs()
	cluster.requireCueStored(gateway, "sale", "19", 300)
	waitForPattern(t, "sale", playing)
	origin := cluster.GetNode(cluster.callAdmin(http.MethodGet, sdkShowPath, nil).Origin)
	cluster.requireCueStored(gateway, "greeting", "0", 1)
	time.Sleep(time.Second) // The later cue expires.
	cluster.requireCueStored(gateway, "stock", "3", 200)
	origin.Kill()
	waitUntil(t, func() error {
		if shows := cluster.callAdmin(http.MethodGet, "/v1/shows", nil).Shows; len(shows) == 0 ||
			shows[0].Origin == "" || shows[0].Origin == origin.Name {
			return fmt.Errorf("shows = %+v, expected a new origin", shows)
		}
		return nil
	})
	waitForPattern(t, "(greeting,)?sale,stock", playing)
	waitForPattern(t, "sale,stock", cluster.recordCueIDs())
}

func TestWritesWithoutAStoreQuorumReportAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	cluster.GetNode("store-1").Kill()
	cluster.GetNode("store-2").Kill()
	for path, body := range map[string]string{"/end": "", "/cues": `{"id":"sale"}`} {
		url := cluster.GetNode("gateway-1").GetAdminURL() + sdkShowPath + path
		_, text := requireResponse(t, http.StatusServiceUnavailable, http.MethodPost, url, cluster.AdminToken, body)
		requireContains(t, text, "the outcome is unknown")
	}
}

func TestAnswersNameASilentRegion(t *testing.T) {
	t.Parallel()
	cluster, _ := startShoppingCluster(t)
	gateway, peers := cluster.GetNode("us-gateway-1"), cluster.ListNodes(config.RoleRelay, "eu")
	cluster.startClient("publish", auth.RolePublisher)
	waitForPattern(t, `.*"state":"live".*\n`, cluster.watchAdmin(gateway, sdkShowPath+"/audience"))
	for _, peer := range peers {
		requireNoError(t, peer.Pause())
	}
	receipt := cluster.requireCueStored(gateway, "sale", "19", 300)
	if !regexp.MustCompile(`"unconfirmed_regions":.*"region":"eu"`).MatchString(receipt) {
		t.Errorf("the answer is %q, expected eu among unconfirmed_regions", receipt)
	}
	time.Sleep(2 * time.Second) // A count may be that old.
	body, err := gateway.CallAdmin(newContext(t), http.MethodGet, sdkShowPath+"/audience", nil)
	requireNoError(t, err)
	var audience struct {
		Regions map[string]struct{ Unreachable []any }
	}
	if requireNoError(t, json.Unmarshal(body, &audience)); len(audience.Regions["eu"].Unreachable) == 0 {
		t.Errorf("the audience is %s, expected unreachable nodes in eu", body)
	}
	for _, peer := range peers {
		requireNoError(t, peer.Resume())
	}
	waitForPattern(t, "sale", cluster.recordCueIDs())
}
