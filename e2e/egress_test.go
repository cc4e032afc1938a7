package e2e

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/egress"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const egressShow = "shoes"

// egressCluster has egress servers in two zones, and a backend that collects the webhook recording.ready.
type egressCluster struct {
	*localcluster.Cluster
	t           *testing.T
	viewerToken string
	// readyEvents maps each webhook-id to its readyEvent.
	readyEvents sync.Map
}

type readyEvent struct {
	Show            string
	RecordingID     string  `json:"recording_id"`
	DurationSeconds float64 `json:"duration_seconds"`
	Gaps            []recording.GapDescription
}

// startEgressCluster applies configure, unless it is nil, to each egress server.
func startEgressCluster(t *testing.T, serverCount int, configure func(*config.Egress)) *egressCluster {
	testtool.FindProgram(t, "ffmpeg")
	c := &egressCluster{t: t}
	backend := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event struct {
			Type string
			Data readyEvent
		}
		if json.NewDecoder(request.Body).Decode(&event) == nil && event.Type == "recording.ready" {
			c.readyEvents.Store(request.Header.Get("Webhook-Id"), event.Data)
		}
	}))
	t.Cleanup(backend.Close)
	secretPath := filepath.Join(t.TempDir(), "webhook.secret")
	requireNoError(t, os.WriteFile(secretPath, []byte("whsec_"+base64.StdEncoding.EncodeToString(make([]byte, 32))), 0o600))
	c.Cluster = startCluster(t, localcluster.Options{
		Regions: []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 3, GatewayCount: 1, EgressCount: serverCount, ZoneCount: 2}},
		Configure: func(node *localcluster.Node) {
			node.Config.Gateway.WebhookURL, node.Config.Gateway.WebhookSecretFile = backend.URL, secretPath
			if configure != nil {
				configure(&node.Config.Egress)
			}
		},
	})
	c.viewerToken = signToken(t, c.Cluster, egressShow, auth.RoleViewer)
	return c
}

// publish runs until the test ends. A busy machine does not make it reconnect, which would lose frames.
func (c *egressCluster) publish(show string, hasRecord bool, sources ...source.Source) {
	token, err := c.Signer.SignToken(auth.Claims{
		Show: show, Role: auth.RolePublisher, Additional: map[string]json.RawMessage{"record": fmt.Append(nil, hasRecord)},
	})
	requireNoError(c.t, err)
	var task sync.WaitGroup
	c.t.Cleanup(task.Wait)
	task.Go(func() {
		_ = publisher.Publish(c.t.Context(), publisher.Options{ // A failure leaves the test without frames.
			URL: signaling.BuildEndpointURL(c.GetGatewayURL(), show, signaling.WHIP), Token: token, Sources: sources,
			SilenceTimeout: 5 * time.Second, Logger: slog.New(slog.DiscardHandler),
		})
	})
}

func (c *egressCluster) callAdmin(method, path string, request any) []byte {
	c.t.Helper()
	body, err := c.GetNode("gateway-1").CallAdmin(newContext(c.t), method, "/v1/shows/"+egressShow+path, request)
	requireNoError(c.t, err)
	return body
}

// getURL returns the URL of the show's path on the last server that runs, with the viewer's token.
func (c *egressCluster) getURL(path string) (url string) {
	for _, server := range c.ListNodes(config.RoleEgress, "") {
		if server.IsRunning() {
			url = server.GetEgressURL() + "/v1/shows/" + egressShow + path
		}
	}
	if strings.Contains(path, "?") {
		return url + "&token=" + c.viewerToken
	}
	return url + "?token=" + c.viewerToken
}

func fetchURL(ctx context.Context, url string) ([]byte, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status %d: %s", response.StatusCode, body)
	}
	return body, err
}

// waitForBody repeats the request until it succeeds.
func (c *egressCluster) waitForBody(path string) (body []byte) {
	c.t.Helper()
	waitUntil(c.t, func() (err error) {
		body, err = fetchURL(newContext(c.t), c.getURL(path))
		return err
	})
	return body
}

// waitForRecording returns the path of the show's only recording, once that has minSeconds.
func (c *egressCluster) waitForRecording(minSeconds float64) (path string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		var list egress.RecordingList
		requireNoError(c.t, json.Unmarshal(c.waitForBody("/recordings"), &list))
		if len(list.Recordings) != 1 || list.Recordings[0].EndTime.Sub(list.Recordings[0].StartTime).Seconds() < minSeconds {
			return fmt.Errorf("recordings = %+v, expected one of %v s", list.Recordings, minSeconds)
		}
		path = "/recordings/" + list.Recordings[0].ID
		return nil
	})
	return path
}

// endShow returns the only webhook, and replaces the viewer's token, which the end has revoked.
func (c *egressCluster) endShow() readyEvent {
	c.t.Helper()
	c.callAdmin(http.MethodPost, "/end", nil)
	var events []readyEvent
	waitUntil(c.t, func() error {
		for _, event := range c.readyEvents.Range {
			events = append(events, event.(readyEvent))
		}
		if len(events) == 0 {
			return errors.New("no webhook recording.ready")
		}
		return nil
	})
	if len(events) != 1 || events[0].Show != egressShow {
		c.t.Fatalf("webhooks = %+v, expected one", events)
	}
	requireResponse(c.t, http.StatusForbidden, http.MethodGet, c.getURL("/recordings"), "", "")
	c.viewerToken = signToken(c.t, c.Cluster, egressShow, auth.RoleViewer)
	return events[0]
}

func (c *egressCluster) sumMetric(role config.Role, name string) (sum float64) {
	for _, node := range c.ListNodes(role, "") {
		if node.IsRunning() {
			value, err := node.GetMetric(newContext(c.t), name)
			requireNoError(c.t, err)
			sum += value
		}
	}
	return sum
}

func TestRecordingFromItsSettingToItsDeletion(t *testing.T) {
	t.Parallel()
	c := startEgressCluster(t, 2, nil)
	c.publish(egressShow, false, source.NewDemo())
	c.waitForBody("/thumbnail.jpg?width=320")
	c.waitForBody("/hls/index.m3u8")
	if list := c.waitForBody("/recordings"); !strings.Contains(string(list), "[]") {
		t.Fatalf("a show without the setting has the recordings %s", list)
	}
	c.callAdmin(http.MethodPatch, "", map[string]bool{"record": true})
	path := c.waitForRecording(4)
	if count := c.sumMetric(config.RoleRelay, "liverelay_viewers"); count != 0 {
		t.Errorf("the egress servers count as %v viewers", count)
	}

	var show struct{ Origin string }
	requireNoError(t, json.Unmarshal(c.callAdmin(http.MethodGet, "", nil), &show))
	c.GetNode(show.Origin).Kill()
	waitUntil(t, func() error {
		if description := c.waitForBody(path); !strings.Contains(string(description), recording.ReasonPublisherAbsent) {
			return fmt.Errorf("the recording has not continued with another origin: %s", description)
		}
		return nil
	})

	c.callAdmin(http.MethodGet, "/thumbnail.jpg?width=64", nil)
	_, err := c.GetNode("gateway-1").CallAdmin(newContext(t), http.MethodPost, "/v1/revocations", map[string]string{"token": c.viewerToken})
	requireNoError(t, err)
	for _, refused := range []string{"/thumbnail.jpg", "/hls/1.m3u8", path + "/clip.mp4"} {
		requireResponse(t, http.StatusForbidden, http.MethodGet, c.getURL(refused), "", "")
	}
	c.viewerToken = signToken(t, c.Cluster, egressShow, auth.RoleViewer)
	c.waitForBody(path)

	if event := c.endShow(); path != "/recordings/"+event.RecordingID || event.DurationSeconds < 4 {
		t.Errorf("the webhook for %s is %+v", path, event)
	}
	requireResponse(t, http.StatusNotFound, http.MethodGet, c.getURL("/hls/index.m3u8"), "", "")
	runFFmpeg(t, nil, "-err_detect explode -i "+c.getURL(path+"/clip.mp4")+" -fps_mode passthrough -enc_time_base demux -f null")
	waitUntil(t, func() error { // The recording is ready just after its webhook is posted.
		_, err := c.GetNode("gateway-1").CallAdmin(newContext(t), http.MethodDelete, "/v1/shows/"+egressShow+path, nil)
		return err
	})
	requireResponse(t, http.StatusNotFound, http.MethodGet, c.getURL(path+"/index.m3u8"), "", "")
	if files, _ := filepath.Glob(filepath.Join(c.GetNode("egress-1").Config.Egress.Directory, "v1", "media", "*")); len(files) > 0 {
		t.Errorf("after the deletion, the storage has %v", files)
	}
}
