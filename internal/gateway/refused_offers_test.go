package gateway

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func TestJoinsRefusedAlertCountsOnlyOffersThatNoRelayAdmits(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/monitoring/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	expression := regexp.MustCompile(`LiverelayJoinsRefused\n.*`).FindString(string(rules))
	for status, test := range map[int]struct {
		lastRelayErr  error
		expectedCount float64
	}{
		http.StatusServiceUnavailable: {errRegionFull, 1},
		http.StatusCreated:            {nil, 0},
		http.StatusGone:               {rpc.NewError(http.StatusGone, "ended"), 0},
	} {
		g := newTestGateway(t)
		g.addRelay("draining", func() error { return errRegionFull })
		g.addRelay("last", func() error { return test.lastRelayErr })
		g.sendRequest("POST", whipPath, testOffer)
		response := g.sendRequest("POST", "/v1/shows/demo/whep", signaling.BuildOffer(signaling.WHEP, testTransport, signaling.NewOfferParameters()),
			"Authorization", "Bearer "+g.SignToken("demo", auth.RoleViewer))
		families, err := g.metrics.Gather()
		var count float64
		for _, family := range families {
			if strings.Contains(expression, family.GetName()+"[") {
				count += family.GetMetric()[0].GetCounter().GetValue()
			}
		}
		if response.Code != status || count != test.expectedCount || err != nil {
			t.Errorf("status = %d, count = %v and err = %v, expected %d and %v", response.Code, count, err, status, test.expectedCount)
		}
	}
}
