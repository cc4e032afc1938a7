package e2e

import (
	"net/http"
	"testing"

	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestStatusPageCountsOnlyReadyGateways(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 2}}
	cluster := startCluster(t, localcluster.Options{Regions: regions})
	relay := cluster.GetNode("relay-1")
	page := openPage(t, relay.GetAdminURL()+"/#token="+cluster.AdminToken)
	cluster.GetNode("gateway-2").Kill()
	waitForPageText(t, page, `The other gateways take new viewers`)
	_, err := relay.CallAdmin(newContext(t), http.MethodPost, "/v1/nodes/gateway-1/drain", nil)
	requireNoError(t, err)
	waitForPageText(t, page, `(?s)No gateway is ready.*1 node down: gateway-2\. Check`)
}

func TestDevStatusPageRecoversFromAFullOutageWithoutMovingItsButtons(t *testing.T) {
	t.Parallel()
	dev := startDev(t, t.TempDir())
	page := openPage(t, dev.StatusURL)
	waitForPageText(t, page, `Yes, 3 of 3`)
	const buttonPositions = `[...document.querySelectorAll("#processes button")].map((button) => button.offsetTop)`
	positions, err := browser.Evaluate[string](page, "String("+buttonPositions+")")
	requireNoError(t, err)
	requireSamePositions := func() {
		t.Helper()
		if actual, err := browser.Evaluate[string](page, "String("+buttonPositions+")"); actual != positions {
			t.Errorf("the buttons are at y = %s, expected %s: %v", actual, positions, err)
		}
	}
	clickButton(t, page, "store-1/kill")
	waitForPageText(t, page, `1 node down`)
	requireSamePositions()
	checkLayout(t, page, "status-dev-alert")

	for _, node := range dev.Nodes {
		if node.Name != "store-1" {
			clickButton(t, page, node.Name+"/kill")
		}
	}
	waitForValue(t, page, `document.querySelectorAll('button[value$="/kill"]').length`, "0")
	requireNoError(t, page.Navigate("about:blank"))
	requireNoError(t, page.Navigate(dev.StatusURL))
	waitForPageText(t, page, `No current status`)
	for _, node := range dev.Nodes {
		clickButton(t, page, node.Name+"/start")
	}
	waitForPageText(t, page, `Yes, 3 of 3`)
	waitForValue(t, page, `document.getElementById("error").textContent`, "")
}
