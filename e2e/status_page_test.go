package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/node/admin"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/web"
)

func clickButton(t *testing.T, page *browser.Page, value string) {
	t.Helper()
	waitUntil(t, func() error {
		return page.Run(fmt.Sprintf(`document.querySelector('button[value=%q]').click()`, value))
	})
}

func TestDevStatusPageKillsAndRestartsNodes(t *testing.T) {
	dev := startDev(t, t.TempDir())
	requireContains(t, dev.output, dev.StatusURL)
	requireResponse(t, http.StatusUnauthorized, "POST", regexp.MustCompile("/status/.*").ReplaceAllString(dev.StatusURL, "/v1/dev/nodes/relay-1/kill"), "", "")
	page := openPage(t, dev.StatusURL)
	waitForMovingVideo(t, page)
	waitForPageText(t, page, `(?s)Viewers\s+1\s.*Yes, 3 of 3.*Tree of demo.*relay-\d · origin · 0\s+relay-\d · [01]`)
	relay, err := browser.Evaluate[string](page, `document.body.innerText.match(/(relay-\d)\s+sends this video/)[1]`)
	requireNoError(t, err)

	names := []string{"store-1", "store-2", relay}
	for _, name := range names {
		clickButton(t, page, name+"/kill")
	}
	waitForPageText(t, page, `(?s)`+relay+`\s+stopped.*Lost, 1 of 3`)
	waitForPageText(t, page, `(?s)Video still plays.*3 nodes down: `+relay+`, store-1, store-2.*`+relay+`\s+down since`)
	dev.watchShow("demo")
	waitForPageText(t, page, `(?s)First frame, p99 \d+ ms.*Stalled watch time [\d.]+%.*Delay from capture, mean \d+ ms`)
	waitForPageText(t, page, `sends this video`)
	waitForMovingVideo(t, page)
	checkLayout(t, page, "status-dev")
	for _, name := range names {
		clickButton(t, page, name+"/start")
	}
	clickButton(t, page, "gateway-1/kill")
	waitForPageText(t, page, `(?s)No gateway is running.*1 node down: gateway-1.*gateway-1\s+stopped.*`+
		`Ready relays\s+3.*Yes, 3 of 3`)
}

func TestStatusPageNeedsTheTokenAndShowsOtherRegions(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Regions: []localcluster.Region{{Name: "east", RelayCount: 1}, {Name: "west", RelayCount: 1}}})
	adminURL := cluster.GetNode("east-relay-1").GetAdminURL()
	requireResponse(t, http.StatusNotFound, "POST", adminURL+"/v1/dev/nodes/east-relay-1/kill", cluster.AdminToken, "")
	page := openPage(t, adminURL)
	waitForPageText(t, page, `Status\s+Admin token\s+Sign in\s*$`)
	requireNoError(t, page.Navigate(adminURL+"/#token=wrong"))
	waitForPageText(t, page, `(?s)admin\.token_file.*Sign in\s*$`)
	requireNoError(t, page.Run(fmt.Sprintf(`document.getElementById("token").value = %q; document.forms[0].requestSubmit()`, cluster.AdminToken)))
	waitForPageText(t, page, `east-relay-1\s+ready`)
	clickButton(t, page, "west")
	waitForPageText(t, page, `west-relay-1\s+ready`)
	cluster.GetNode("west-relay-1").Kill()
	waitForPageText(t, page, `(?s)no peer of the region answers.*west\s+unreachable`)
}

const markupName = `<img src=x><b>name</b>`

// buildLargeOverview describes 400 relays, each of which gains 12 joins and 1 resume a second.
func buildLargeOverview(region, show string, second int64) any {
	type object = map[string]any
	var nodes []admin.NodeStatus
	var shows, feeds []object
	for index := range 400 {
		node := admin.NodeStatus{
			Name: fmt.Sprint("relay-", index), Role: "relay", Time: time.Unix(second, 0), Ready: true,
			ViewerCount: 2500, Capacity: 6000, JoinCount: uint64(12 * second), ResumeCount: uint64(second),
		}
		if index == 399 {
			node.Name, node.Ready, node.NotReadyReason = markupName, false, "draining"
		}
		feed := object{"node": node.Name, "show": show, "is_origin": index == 0, "viewer_count": 2000}
		if index > 0 {
			feed["parent"], feed["parent_region"] = nodes[(index-1)/20].Name, region
		}
		nodes, feeds = append(nodes, node), append(feeds, feed)
		shows = append(shows, object{"show": fmt.Sprint("show-", index), "live": true, "origin": node.Name, "viewer_count": 800_000 / (index + 1), "feed_count": 400, "bitrate": 2e6})
	}
	return object{"nodes": nodes, "shows": shows, "feeds": feeds, "unreachable": []object{{"node": "store@10.0.0.1:7831"}}}
}

func TestStatusPageShows400Relays(t *testing.T) {
	var second atomic.Int64
	mux := http.NewServeMux()
	web.RegisterStatusPage(mux, "")
	mux.HandleFunc("GET /v1/regions", func(writer http.ResponseWriter, _ *http.Request) {
		rpc.WriteJSON(writer, http.StatusOK, map[string]any{"regions": []string{"east", "west", markupName}})
	})
	mux.HandleFunc("GET /v1/regions/{name}", func(writer http.ResponseWriter, request *http.Request) {
		rpc.WriteJSON(writer, http.StatusOK, buildLargeOverview(request.PathValue("name"), request.FormValue("show"), second.Add(1)))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	page := openPage(t, server.URL)
	waitForPageText(t, page, `(?s)`+markupName+`.*Viewers\s+1,000,000\s+Joins/s\s+4,800\s+Resumes/s\s+400\s.*301 more.*`+markupName+`\s+draining.*relay-0\s+ready`)
	clickButton(t, page, "show-7")
	waitForPageText(t, page, `(?s)Tree of show-7.*relay-0 · origin.*relay-19 · 2,000\s+`+markupName+`.*relay-398 `)
	checkLayout(t, page, "status-400")
	requireNoError(t, page.Run(`const filter = document.getElementById("node-filter"); filter.value = "Y-398"; filter.dispatchEvent(new Event("input", {bubbles: true}))`))
	waitForPageText(t, page, `Resumes/s\s+relay-398\s+ready\s+2,500 of 6,000\s+12\s+1\s+Shows`)
}

func TestStatusPageSaysWhatEachLossMeansForViewers(t *testing.T) {
	cluster := startMediaShow(t).cluster
	page := openPage(t, cluster.GetNode("gateway-1").GetAdminURL()+"/#token="+cluster.AdminToken)
	const severities = `[...document.querySelectorAll("#alerts li")].map((item) => item.className)`
	cluster.GetNode("store-1").Kill()
	waitForPageText(t, page, `Status\s+1 node down: .*Viewers do not notice`)
	waitForValue(t, page, severities, "minor")
	// The two origins keep running, and serve no viewers.
	cluster.GetNode("store-2").Kill()
	cluster.GetNode("relay-1").Kill()
	waitForPageText(t, page, `(?s)Status\s+Outage: no relay serves viewers.*no quorum\. You cannot revoke.*no leader.*You cannot post cues`)
	waitForValue(t, page, severities, "outage,degraded,degraded,minor")
	checkLayout(t, page, "status-outage")
}
