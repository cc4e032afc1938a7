package e2e

import (
	"bytes"
	"errors"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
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

// offerRecorder loses each DELETE, and reports the relay of each session.
type offerRecorder struct{ relays chan string }

func (r offerRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodDelete {
		return nil, errors.New("the network is unreachable")
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusCreated {
		select {
		case r.relays <- parseSessionRelay(response.Header):
		default:
		}
	}
	return response, err
}

func parseSessionRelay(header http.Header) string {
	relay, _, _ := strings.Cut(path.Base(header.Get("Location")), "-")
	return relay
}

// startRecordedHost publishes over a link that drops the datagrams for which isLost is true.
func (s mediaShow) startRecordedHost(isLost func(link.Direction) bool) (relays <-chan string, result <-chan error) {
	uplink := hostLink{countCopies: func(direction link.Direction, _ []byte) int {
		if isLost(direction) {
			return 0
		}
		return 1
	}}
	_, token := s.getEndpoint(signaling.WHIP)
	recorder, results, ctx := offerRecorder{make(chan string, 16)}, make(chan error, 1), newContext(s.t)
	options := publisher.Options{
		URL:   signaling.BuildEndpointURL(uplink.startGatewayProxy(s.t, s.cluster.GetGatewayURL()), s.name, signaling.WHIP),
		Token: token, Sources: []source.Source{source.NewDemo()}, HTTPClient: &http.Client{Transport: recorder},
	}
	go func() {
		results <- publisher.Publish(ctx, options)
		close(recorder.relays)
	}()
	return recorder.relays, results
}

func TestHostLearnsOfItsReplacementWithoutTheNotice(t *testing.T) {
	t.Parallel()
	show := startMediaShow(t)
	var isCutOff atomic.Bool
	listFrames := show.startViewer()
	_, result := show.startRecordedHost(func(link.Direction) bool { return isCutOff.Load() })
	waitForFrames(t, listFrames, media.FirstVideoTrack, 1)
	isCutOff.Store(true)
	time.Sleep(2 * time.Second) // The origin no longer counts the host as sending.
	_, secondResult := show.startRecordedHost(func(link.Direction) bool { return false })
	waitForFrames(t, listFrames, media.FirstVideoTrack, len(listFrames(media.FirstVideoTrack))+15)
	isCutOff.Store(false)
	select {
	case err := <-result:
		requireContains(t, err, "a later host has replaced this one")
	case err := <-secondResult:
		t.Errorf("Publish of the later host = %v, expected the earlier one to end", err)
	}
}

func TestHostLeavesEachOriginThatDoesNotReceiveIt(t *testing.T) {
	t.Parallel()
	show := mediaShow{t, startCluster(t, localcluster.Options{}), "media"}
	var isBlocked atomic.Bool
	listFrames := show.startViewer()
	relays, _ := show.startRecordedHost(func(direction link.Direction) bool {
		return direction == link.Uplink && isBlocked.Load()
	})
	waitForFrames(t, listFrames, media.FirstVideoTrack, 1)
	first := <-relays
	for len(relays) > 0 {
		first = <-relays
	}
	isBlocked.Store(true)
	blockTime := time.Now()
	second := <-relays
	// The origin's keepalives end after 12 s.
	if elapsed := time.Since(blockTime); elapsed > 10*time.Second {
		t.Errorf("the host reconnected after %v, expected it not to wait for the last keepalive", elapsed)
	}
	if third := <-relays; first == second || second == third || third == first {
		t.Errorf("the sessions are at %s, %s and %s, expected three relays", first, second, third)
	}
}

func TestHostAndStandbyShareARelayOnlyIfThereIsNoOther(t *testing.T) {
	t.Parallel()
	url, token := mediaShow{t, startCluster(t, localcluster.Options{}), "media"}.getEndpoint(signaling.WHIP)
	postOffer := func(query string) string {
		header, _ := requireResponse(t, http.StatusCreated, http.MethodPost, url+query, token, buildOffer(signaling.WHIP))
		return parseSessionRelay(header)
	}
	first, standby := postOffer(""), postOffer("?standby=true")
	second := postOffer("?avoid=" + first)
	if first == standby || second == standby {
		t.Fatalf("the host is at %s and then %s, and the standby at %s", first, second, standby)
	}
	if third := postOffer("?avoid=" + second + "&avoid=" + first); third != standby {
		t.Errorf("the host is at %s after two failures, expected the standby's relay %s", third, standby)
	}
}

func TestHostReturnsToItsRelayAfterALongOutage(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 2, GatewayCount: 1}}
	show := mediaShow{t, startCluster(t, localcluster.Options{Regions: regions}), "media"}
	var isCutOff atomic.Bool
	listFrames := show.startViewer()
	relays, _ := show.startRecordedHost(func(link.Direction) bool { return isCutOff.Load() })
	waitForFrames(t, listFrames, media.FirstVideoTrack, 1)
	url, token := show.getEndpoint(signaling.WHIP)
	recorder, ctx := offerRecorder{make(chan string, 16)}, newContext(t)
	go func() {
		_ = publisher.Publish(ctx, publisher.Options{
			URL: url + "?standby=true", Token: token, Sources: []source.Source{source.NewDemo()},
			HTTPClient: &http.Client{Transport: recorder},
		})
		close(recorder.relays)
	}()
	standbyRelay := <-recorder.relays
	isCutOff.Store(true)
	for relay := range relays {
		if relay == standbyRelay {
			break
		}
	}
	isCutOff.Store(false)
	if relay, hasSession := <-relays; !hasSession || relay == standbyRelay {
		t.Errorf("the host stays at the standby's relay %s, expected a session at its own", standbyRelay)
	}
}

func TestSessionLifetimeDoesNotEndAHost(t *testing.T) {
	t.Parallel()
	const lifetime = 2 * time.Second
	cluster := startCluster(t, localcluster.Options{Configure: func(node *localcluster.Node) {
		node.Config.Relay.SessionLifetime = lifetime
	}})
	url, token := mediaShow{t, cluster, "media"}.getEndpoint(signaling.WHIP)
	header, _ := requireResponse(t, http.StatusCreated, http.MethodPost, url, token, buildOffer(signaling.WHIP))
	time.Sleep(2 * lifetime)
	requireResponse(t, http.StatusOK, http.MethodDelete, cluster.GetGatewayURL()+header.Get("Location"), token, "")
}

func TestReplacedEncoderWaitsAtTheSameIngestServer(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}}
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	ingest := cluster.startIngest()
	makeKey := func() string { return sdkShow + "?token=" + signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher) }
	firstKey := makeKey()
	ingest.startRTMPHost("rtmp", testPattern, firstKey)
	cluster.waitForOrigin("")
	ingest.startRTMPHost("rtmp", testPattern, makeKey())
	waitForLogCount(t, ingest.readLog, "host disconnected", 1)
	ingest.startRTMPHost("rtmp", testPattern, firstKey)
	waitForLogTail(t, cluster.GetNode("relay-1"), 30, "a replaced host has reconnected")
	if count := bytes.Count(ingest.readLog(), []byte("host disconnected")); count != 1 {
		t.Errorf("%d encoders were disconnected, expected only the first", count)
	}
}
