package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/admin"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// runningViewer is an SDK viewer that runs until it fails or the test ends.
type runningViewer struct {
	*client.Viewer
	t      *testing.T
	token  string
	result chan error
}

func (c sdkCluster) runViewer(token string) *runningViewer {
	viewer, err := client.New(client.Options{Bootstrap: c.fetchBootstrap(), Region: c.getFirstRegion(), Show: sdkShow, Token: token})
	requireNoError(c.t, err)
	running := &runningViewer{viewer, c.t, token, make(chan error, 1)}
	go func() { running.result <- viewer.Run(c.t.Context()) }()
	return running
}

func (c sdkCluster) playAsSubject(subject string) *runningViewer {
	token, err := c.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, Subject: subject, TokenID: "id-" + subject})
	requireNoError(c.t, err)
	viewer := c.runViewer(token)
	viewer.waitForFrames()
	return viewer
}

// waitForFrames waits until the viewer holds tickets and has played more frames than its buffer can hold.
func (v *runningViewer) waitForFrames() (statistics client.Statistics) {
	v.t.Helper()
	expectedCount := v.GetStatistics().VideoFrameCount + 20
	waitUntil(v.t, func() error {
		if len(v.result) > 0 {
			v.t.Fatalf("the viewer has stopped: %v", <-v.result)
		}
		if statistics = v.GetStatistics(); statistics.VideoFrameCount < expectedCount || statistics.TicketCount == 0 || !statistics.Relay.IsValid() {
			return fmt.Errorf("statistics = %+v, expected %d frames and tickets", statistics, expectedCount)
		}
		return nil
	})
	return statistics
}

func (v *runningViewer) waitForError(expected error) {
	v.t.Helper()
	select {
	case err := <-v.result:
		if !errors.Is(err, expected) {
			v.t.Fatalf("err = %v, expected %v", err, expected)
		}
	case <-time.After(waitTimeout):
		v.t.Fatalf("the viewer still runs, expected %v", expected)
	}
}

// adminResponse has the fields of all admin API responses that the tests read.
type adminResponse struct {
	Nodes       []admin.NodeStatus
	Sessions    []admin.Session
	TotalCount  int `json:"total_count"`
	Shows       []adminResponse
	Origin      string
	ViewerCount int `json:"viewer_count"`
	Feeds       []struct{ Node string }
	Unreachable []struct{ Node string }
}

func (c sdkCluster) callAdmin(method, path string, request any) (response adminResponse) {
	c.t.Helper()
	body, err := c.GetNode("gateway-1").CallAdmin(newContext(c.t), method, path, request)
	requireNoError(c.t, err)
	if method == http.MethodGet {
		requireNoError(c.t, json.Unmarshal(body, &response))
	}
	return response
}

func requireContains(t *testing.T, value any, expectedParts ...string) {
	t.Helper()
	for _, part := range expectedParts {
		if !strings.Contains(fmt.Sprint(value), part) {
			t.Fatalf("expected %q in:\n%v", part, value)
		}
	}
}

func TestAdminAPIDescribesTheRegion(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	cluster.playAsSubject("user-1")
	relay := cluster.findRelay(cluster.playAsSubject("user-2").waitForFrames().Relay)
	cluster.GetNode("store-3").Kill()
	for path, isExpected := range map[string]func(adminResponse) bool{
		"/v1/regions/local?show=" + sdkShow: func(r adminResponse) bool {
			return len(r.Feeds) >= 2 && slices.ContainsFunc(r.Nodes, func(node admin.NodeStatus) bool { return node.JoinCount > 0 })
		},
		"/v1/nodes":                   func(r adminResponse) bool { return len(r.Nodes) == 7 && len(r.Unreachable) == 1 },
		"/v1/nodes/origin-1/feeds":    func(r adminResponse) bool { return len(r.Feeds) == 1 && r.Feeds[0].Node == "origin-1" },
		"/v1/shows":                   func(r adminResponse) bool { return len(r.Shows) == 1 && r.Shows[0].ViewerCount == 2 },
		"/v1/shows/" + sdkShow:        func(r adminResponse) bool { return r.Origin == "origin-1" && len(r.Feeds) >= 2 },
		"/v1/sessions?subject=user-2": func(r adminResponse) bool { return r.TotalCount == 1 && r.Sessions[0].Node == relay.Name },
		"/v1/sessions?show=other":     func(r adminResponse) bool { return r.TotalCount == 0 && len(r.Unreachable) == 0 },
		"/v1/sessions?limit=1":        func(r adminResponse) bool { return r.TotalCount >= 4 && len(r.Sessions) == 1 },
	} {
		waitUntil(t, func() error {
			if response := cluster.callAdmin(http.MethodGet, path, nil); !isExpected(response) {
				return fmt.Errorf("unexpected response to %s: %+v", path, response)
			}
			return nil
		})
	}
	requireContains(t, relay.StepClock(t.Context(), time.Hour), "status 404") // The configuration has no testing section.
}

func TestAdminAPIRevokesAndEndsAShow(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	bystander := cluster.playAsSubject("bystander")
	var revokedTokens []string
	for _, key := range []string{"token", "token_id", "subject", "session"} {
		viewer := cluster.playAsSubject(key)
		if value, ok := map[string]string{"token": viewer.token, "token_id": "id-" + key, "subject": key}[key]; ok {
			cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{key: value})
		} else {
			session := cluster.callAdmin(http.MethodGet, "/v1/sessions?subject="+key, nil).Sessions[0]
			cluster.callAdmin(http.MethodDelete, "/v1/sessions/"+session.ID, nil)
		}
		viewer.waitForError(client.ErrRevoked)
		revokedTokens = append(revokedTokens, viewer.token)
	}
	bystander.waitForFrames()
	cluster.callAdmin(http.MethodPost, "/v1/shows/"+sdkShow+"/end", nil)
	bystander.waitForError(client.ErrShowEnded)
	waitUntil(t, func() error {
		if response := cluster.callAdmin(http.MethodGet, "/v1/sessions", nil); strings.Contains(fmt.Sprint(response), "whip") {
			return fmt.Errorf("the publisher of an ended show is still connected: %+v", response)
		}
		return nil
	})

	for _, node := range cluster.Nodes {
		node.Kill()
	}
	requireNoError(t, cluster.Start(newContext(t)))
	for _, token := range revokedTokens {
		cluster.runViewer(token).waitForError(client.ErrRevoked)
	}
	cluster.runViewer(bystander.token).waitForError(client.ErrShowEnded)
}

func TestRestartedRelayEnforcesRevocationsWithoutQuorum(t *testing.T) {
	t.Parallel()
	cluster, whepURL := startSingleRelay(t, nil)
	relay, revoked := cluster.GetNode("relay-1"), cluster.playAsSubject("revoked")
	cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"subject": "revoked"})
	token := signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)
	for _, name := range []string{"store-1", "store-2", "store-3", "relay-1"} {
		cluster.GetNode(name).Kill()
	}
	relay.Config.Gossip.Seeds = []string{cluster.GetNode("gateway-1").Config.Gossip.Advertise.String()}
	requireNoError(t, relay.Start())
	cluster.runViewer(revoked.token).waitForError(client.ErrRevoked)
	waitForMetricRange(t, relay, `liverelay_joins_total{kind="sdk"}`, 0, 0)
	viewer := cluster.runViewer(token)
	waitUntil(t, func() error {
		if viewer.GetStatistics().VideoFrameCount == 0 {
			return errors.New("a valid token does not play without the stores")
		}
		return nil
	})

	// Without any running node that has the revocations, nobody is admitted.
	for _, node := range cluster.Nodes {
		node.Kill()
		requireNoError(t, os.RemoveAll(filepath.Join(node.Directory, "revocations-"+node.Name)))
	}
	requireNoError(t, errors.Join(relay.Start(), cluster.GetNode("gateway-1").Start()))
	waitForMetricRange(t, cluster.GetNode("gateway-1"), "liverelay_members", 2, 2)
	refused := cluster.runViewer(revoked.token)
	requireResponse(t, http.StatusServiceUnavailable, "POST", whepURL, revoked.token, buildOffer(signaling.WHEP))
	waitForMetricRange(t, relay, `liverelay_responses_total{status="retry_after"}`, 4, math.Inf(1))
	waitForMetricRange(t, relay, "liverelay_joins_total", 0, 0)
	waitForMetricRange(t, relay, "liverelay_ready", 0, 0)
	requireNoError(t, cluster.Start(newContext(t)))
	refused.waitForError(client.ErrRevoked)
	viewer.waitForFrames()
}

func TestAdminAPIDrainsARelay(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	viewer := cluster.playAsSubject("user")
	relay := cluster.findRelay(viewer.waitForFrames().Relay)
	cluster.callAdmin(http.MethodPost, "/v1/nodes/"+relay.Name+"/drain", nil)
	_, err := relay.CallAdmin(t.Context(), http.MethodGet, "/readyz", nil)
	requireContains(t, err, "status 503", "draining")
	requireNoError(t, relay.WaitForMetric(newContext(t), "liverelay_viewers", 0))
	requireNoError(t, relay.Stop(newContext(t)))
	if statistics := viewer.waitForFrames(); statistics.ResumeCount == 0 || statistics.JoinCount != 1 {
		t.Errorf("statistics = %+v, expected a resume and no second join", statistics)
	}
	if nodes := cluster.callAdmin(http.MethodGet, "/v1/nodes", nil).Nodes; !slices.ContainsFunc(nodes, func(node admin.NodeStatus) bool { return node.ResumeCount > 0 }) {
		t.Errorf("nodes = %+v, expected one with a resume", nodes)
	}
}

func TestSessionLimitClosesTheOldestSession(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, func(node *localcluster.Node) {
		node.Config.Relay.MaxSessionsPerSubject = 1
		node.Config.Relay.Capacity = 1 // Puts each viewer on a different relay.
	})
	bystander, oldest := cluster.playAsSubject("bystander"), cluster.playAsSubject("user")
	time.Sleep(time.Second) // Session ages have a resolution of one second.
	newest := cluster.playAsSubject("user")
	oldest.waitForError(client.ErrSessionLimit)
	newest.waitForFrames()
	bystander.waitForFrames()
}
