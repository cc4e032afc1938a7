package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func TestHostKeepsItsSessionWithALongRoundTrip(t *testing.T) {
	t.Parallel()
	show := startMediaShow(t)
	listFrames := show.startViewer()
	_, token := show.getEndpoint(signaling.WHIP)
	gatewayURL := hostLink{parameters: link.Parameters{RTT: 1200 * time.Millisecond}}.startGatewayProxy(t, show.cluster.GetGatewayURL())
	ctx, sessions := newContext(t), make(chan struct{}, 100)
	go func() {
		_ = publisher.Publish(ctx, publisher.Options{ // The missing frames show a failure.
			URL: signaling.BuildEndpointURL(gatewayURL, show.name, signaling.WHIP), Token: token,
			Sources: []source.Source{source.NewDemo()}, OnAccepted: func(*signaling.Session) { sessions <- struct{}{} },
		})
	}()
	waitForFrames(t, listFrames, media.FirstVideoTrack, 60)
	if len(sessions) != 1 {
		t.Errorf("the host has had %d sessions, expected 1", len(sessions))
	}
}

func TestHostRetriesItsRelayBeforeItSharesTheStandbys(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 2, GatewayCount: 1}}
	url, token := mediaShow{t, startCluster(t, localcluster.Options{Regions: regions}), "media"}.getEndpoint(signaling.WHIP)
	postOffer := func(query string) string {
		header, _ := requireResponse(t, http.StatusCreated, http.MethodPost, url+query, token, buildOffer(signaling.WHIP))
		return parseSessionRelay(header)
	}
	first, standby := postOffer(""), postOffer("?standby=true")
	if second := postOffer("?avoid=" + first); second == standby {
		t.Errorf("the host is at the standby's relay %s after one failure, expected %s", standby, first)
	}
	if third := postOffer("?avoid=" + first + "&avoid=" + first); third != standby {
		t.Errorf("the host is at %s after two failures, expected the standby's relay %s", third, standby)
	}
}

func TestReplacedTokenStillWaitsAfterAllRelaysRestart(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}}
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	relay, ctx := cluster.GetNode("relay-1"), newContext(t)
	startHost := func(token string) <-chan error {
		result := make(chan error, 1)
		go func() {
			result <- publisher.Publish(ctx, publisher.Options{
				URL:   signaling.BuildEndpointURL(cluster.GetGatewayURL(), sdkShow, signaling.WHIP),
				Token: token, Sources: []source.Source{source.NewDemo()},
			})
		}()
		return result
	}
	firstToken := signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher)
	firstResult := startHost(firstToken)
	cluster.waitForOrigin("")
	leaderResult := startHost(signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher))
	requireContains(t, <-firstResult, "a later host has replaced this one")
	startHost(firstToken)
	waitForLogTail(t, relay, 30, "a replaced host has reconnected")
	relay.Kill()
	requireNoError(t, relay.Start())
	cluster.waitForOrigin("")
	select {
	case err := <-leaderResult:
		t.Errorf("Publish of the leader = %v, expected it to continue", err)
	case <-time.After(8 * time.Second): // Both hosts retry at least every 2 s.
	}
}
