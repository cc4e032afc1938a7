package e2e

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

type guestEvent struct {
	Type string
	Data struct {
		Show, Guest, Subject, Reason string
		GuestSequence                uint64 `json:"guest_sequence"`
	}
}

// startGuestCluster starts a host of sdkShow. listEvents gives the webhooks of one guest in the order of their sequences.
func startGuestCluster(t *testing.T, region localcluster.Region) (c sdkCluster, listEvents func(guest string) textSource) {
	var eventsByID sync.Map
	backend := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event guestEvent
		if err := json.NewDecoder(request.Body).Decode(&event); err == nil && event.Data.Show != sdkShow {
			t.Errorf("webhook = %+v, expected only those of %s", event, sdkShow)
		}
		eventsByID.Store(request.Header.Get("Webhook-Id"), event)
	}))
	t.Cleanup(backend.Close)
	secretPath := filepath.Join(t.TempDir(), "webhook.secret")
	requireNoError(t, os.WriteFile(secretPath, []byte("whsec_"+base64.StdEncoding.EncodeToString(make([]byte, 32))), 0o600))
	region.Name, region.GatewayCount = localcluster.DefaultRegion, 1
	c = sdkCluster{startCluster(t, localcluster.Options{
		Regions: []localcluster.Region{region},
		Configure: func(node *localcluster.Node) {
			node.Config.Gateway.WebhookURL, node.Config.Gateway.WebhookSecretFile = backend.URL, secretPath
		},
	}), t}
	c.publishWithToken(sdkShow, c.signLinkedToken(sdkShow, ""))
	return c, func(guest string) textSource {
		return func() (text string) {
			var events []guestEvent
			for _, value := range eventsByID.Range {
				if event := value.(guestEvent); event.Data.Guest == guest && event.Data.Subject == "user-"+guest {
					events = append(events, event)
				}
			}
			slices.SortFunc(events, func(a, b guestEvent) int { return cmp.Compare(a.Data.GuestSequence, b.Data.GuestSequence) })
			for _, event := range events {
				text += strings.TrimSpace(event.Type+" "+event.Data.Reason) + ","
			}
			return text
		}
	}
}

func (c sdkCluster) requireOfferStatus(status int, show, token string) (message string) {
	c.t.Helper()
	_, message = requireResponse(c.t, status, "POST", c.getShowURL(show)+"/whip", token, buildOffer(signaling.WHIP))
	return message
}

// guestEventsPrefix allows for a machine that stalls a guest for 5 s.
const guestEventsPrefix = "(guest.joined,guest.left timeout,)*guest.joined,"

func TestBackendSeesLimitsAndRemovesGuests(t *testing.T) {
	t.Parallel()
	c, listEvents := startGuestCluster(t, localcluster.Region{RelayCount: 2})
	viewerToken := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	guestList, tokens := c.readInBandGuests(viewerToken), map[string]string{}
	for _, guest := range []string{"ann", "bob", "cyd", "dee"} {
		tokens[guest] = c.signLinkedToken(guest, sdkShow)
		c.publishWithToken(guest, tokens[guest])
		waitForPattern(t, guestEventsPrefix, listEvents(guest))
	}
	waitForPattern(t, `\[\{ann user-ann\} \{bob user-bob\} \{cyd user-cyd\} \{dee user-dee\}\]`, guestList)
	gateway := c.GetNode("gateway-1")
	for _, path := range []string{"/v1/shows", "/v1/shows?scope=global"} {
		waitForPattern(t, `\{"shows":\[\{"show":"`+sdkShow+`"[^{}]*"guests":\[(\{[^{}]*\},?){4}\]\}\].*\n`, textSource(func() string {
			body, _ := gateway.CallAdmin(t.Context(), "GET", path, nil)
			return string(body)
		}))
	}
	tokens["eve"] = c.signLinkedToken("eve", sdkShow)
	requireContains(t, c.requireOfferStatus(http.StatusConflict, "eve", tokens["eve"]), "4 guests")
	requireContains(t, c.requireOfferStatus(http.StatusConflict, "fay", c.signLinkedToken("fay", "ann")), "itself a guest")

	c.callAdmin("PATCH", sdkShowPath, map[string]int{"presentation_delay_ms": 700})
	viewer, listener := c.playShowWith("ann", viewerToken), c.playShowWith("bob", tokens["ann"])
	waitUntil(t, func() error {
		if delay := viewer.GetStatistics().PresentationDelay; delay.Milliseconds() != 700 {
			return fmt.Errorf("presentation delay of a guest = %v, expected the parent's", delay)
		}
		return nil
	})
	if delay := listener.waitForFrames().PresentationDelay; delay.Milliseconds() >= 250 {
		t.Errorf("presentation delay of a participant = %v, expected that of a conversation", delay)
	}

	if _, err := gateway.CallAdmin(newContext(t), "DELETE", "/v1/shows/other/guests/ann", nil); err == nil || !strings.Contains(err.Error(), "no guest") {
		t.Errorf("removal from another show: err = %v, expected a refusal", err)
	}
	c.callAdmin("DELETE", sdkShowPath+"/guests/ann", nil)
	viewer.waitForError(errGuestHasLeft)
	listener.waitForError(client.ErrShowEnded)
	waitForPattern(t, guestEventsPrefix+"guest.left removed,", listEvents("ann"))
	waitForPattern(t, `\[\{bob user-bob\} \{cyd user-cyd\} \{dee user-dee\}\]`, guestList)
	c.requireOfferStatus(http.StatusGone, "ann", tokens["ann"])

	viewer = c.playShowWith("bob", viewerToken)
	viewer.waitForFrames()
	c.callAdmin("POST", sdkShowPath+"/end", nil)
	if err := <-viewer.result; err == nil {
		t.Error("the guest's viewer has stopped without an error")
	}
	waitForPattern(t, guestEventsPrefix+"guest.left parent_ended,", listEvents("bob"), listEvents("cyd"), listEvents("dee"))
	c.requireOfferStatus(http.StatusGone, "eve", tokens["eve"])
}

func TestGuestSurvivesTheDeathsOfItsRelayAndItsOrigin(t *testing.T) {
	t.Parallel()
	c, listEvents := startGuestCluster(t, localcluster.Region{RelayCount: 3, OriginCount: 2})
	token, guestToken := signToken(t, c.Cluster, sdkShow, auth.RoleViewer), c.signLinkedToken("ann", sdkShow)
	guestList := c.readInBandGuests(token)
	c.publishWithToken("ann", guestToken)
	waitForPattern(t, `\[\{ann user-ann\}\]`, guestList)
	viewer, listener := c.playShowWith("ann", token), c.playShowWith(sdkShow, guestToken)
	listener.waitForFrames()

	c.findRelay(viewer.waitForFrames().Relay).Kill()
	waitUntil(t, func() error {
		if statistics := viewer.GetStatistics(); statistics.ResumeCount == 0 {
			return fmt.Errorf("statistics = %+v, expected a resume", statistics)
		}
		return nil
	})
	viewer.waitForFrames()

	origin := c.GetNode(c.callAdmin("GET", "/v1/shows/ann", nil).Origin)
	origin.Kill()
	waitUntil(t, func() error {
		if name := c.callAdmin("GET", "/v1/shows/ann", nil).Origin; name == origin.Name || name == "" {
			return fmt.Errorf("origin = %q, expected another", name)
		}
		return nil
	})
	viewer.waitForFrames()
	listener.waitForFrames()
	waitForPattern(t, `\[\{ann user-ann\}\]`, guestList)
	waitForPattern(t, guestEventsPrefix, listEvents("ann"))

	// The resumed session still belongs to the parent.
	c.callAdmin("DELETE", sdkShowPath+"/guests/ann", nil)
	viewer.waitForError(errGuestHasLeft)
	waitForPattern(t, `\[\]`, guestList)
}

func TestGuestJoinsAndLeavesWithoutTheRegistry(t *testing.T) {
	t.Parallel()
	c, listEvents := startGuestCluster(t, localcluster.Region{RelayCount: 2})
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	guestList, stores := c.readInBandGuests(token), c.ListNodes(config.RoleStore, "")[:2]
	for _, store := range stores {
		store.Kill()
	}
	publisher, _ := c.publishWithToken("ann", c.signLinkedToken("ann", sdkShow))
	waitForPattern(t, `\[\{ann user-ann\}\]`, guestList)
	viewer := c.playShowWith("ann", token)
	waitUntil(t, func() error {
		if count := viewer.GetStatistics().VideoFrameCount; count < 20 {
			return fmt.Errorf("the viewer has %d frames", count)
		}
		return nil
	})
	requireNoError(t, publisher.Process.Signal(os.Interrupt))
	viewer.waitForError(errGuestHasLeft)
	waitForPattern(t, `\[\]`, guestList)
	for _, store := range stores {
		requireNoError(t, store.Start())
	}
	waitForPattern(t, guestEventsPrefix+"guest.left disconnected,", listEvents("ann"))
}

func TestRTMPGuestWithAStreamKey(t *testing.T) {
	t.Parallel()
	c, listEvents := startGuestCluster(t, localcluster.Region{RelayCount: 1})
	ingest := c.startIngest()
	_, body := requireResponse(t, http.StatusOK, "POST", c.getShowURL("ann")+"/stream-keys", c.signLinkedToken("ann", sdkShow), "")
	var response map[string]string
	requireNoError(t, json.Unmarshal([]byte(body), &response))
	ingest.startRTMPHost("rtmp", testPattern, response["stream_key"])
	waitForPattern(t, guestEventsPrefix, listEvents("ann"))
	c.playShowWith("ann", signToken(t, c.Cluster, sdkShow, auth.RoleViewer)).waitForFrames()

	nestedToken := c.signLinkedToken("bob", "ann")
	ingest.requireRTMPRefusal("bob?token="+nestedToken, "itself a guest")
	_, stderr, _ := runCommand(t, "publish", "--gateway", c.GetGatewayURL(), "--show", "bob", "--token", nestedToken)
	requireContains(t, stderr, "liverelay: error", "itself a guest")
}
