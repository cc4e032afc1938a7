package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const auctionDelay = 400 * time.Millisecond

// auctionHost publishes the demo clip with a deadline, and can turn its camera off.
type auctionHost struct {
	source.Source
	token       string
	isCameraOff atomic.Bool
	sessionURL  atomic.Pointer[string]
}

func (h *auctionHost) ReadFrame(now time.Time) (*media.Frame, time.Time) {
	for {
		if frame, next := h.Source.ReadFrame(now); frame == nil || !frame.Track.IsVideo() || !h.isCameraOff.Load() {
			return frame, next
		}
	}
}

func (h *auctionHost) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusCreated {
		location, _ := response.Location() // A missing header fails the publisher.
		h.sessionURL.Store(new(location.String()))
	}
	return response, err
}

func (c sdkCluster) startAuctionHost() *auctionHost {
	token, err := c.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RolePublisher, Additional: map[string]json.RawMessage{
		"presentation_delay_ms": json.RawMessage(fmt.Sprint(auctionDelay.Milliseconds())),
	}})
	requireNoError(c.t, err)
	host := &auctionHost{Source: source.NewDemo(), token: token}
	options := publisher.Options{
		URL: c.GetGatewayURL() + sdkShowPath + "/whip", Token: token, Sources: []source.Source{host},
		HTTPClient: &http.Client{Transport: host},
	}
	go func() { _ = publisher.Publish(c.t.Context(), options) }() // A failure shows as missing frames.
	return host
}

func (c sdkCluster) startDeadlineViewer(onCue func(client.Cue)) *client.Viewer {
	viewer, err := client.New(client.Options{
		Bootstrap: c.fetchBootstrap(), Show: sdkShow, Token: signToken(c.t, c.Cluster, sdkShow, auth.RoleViewer),
		TargetDelay: 2 * time.Second, OnVideo: func(client.VideoFrame) {}, OnCue: onCue,
	})
	requireNoError(c.t, err)
	go func() { _ = viewer.Run(c.t.Context()) }() // A failure shows as a missing delay or cue.
	return viewer
}

func TestCueOfTheFirstPictureWaitsForTheDeadline(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	cluster.requireCueStored(cluster.GetNode("gateway-1"), "opening", "1", 300)
	var delay atomic.Int64
	cluster.startDeadlineViewer(func(cue client.Cue) { delay.Store(int64(cue.PresentationTime.Sub(cue.CaptureTime))) })
	cluster.startAuctionHost()
	waitUntil(t, func() error {
		if fired := time.Duration(delay.Load()); fired < auctionDelay-50*time.Millisecond {
			return fmt.Errorf("the cue fired %v after its frame's capture, expected at least %v", fired, auctionDelay)
		}
		return nil
	})
}

func TestSDKFollowsTheDeadlineAndGetsCuesWithoutVideo(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	gateway, host := cluster.GetNode("gateway-1"), cluster.startAuctionHost()
	cues := make(chan client.Cue, 8)
	viewer := cluster.startDeadlineViewer(func(cue client.Cue) { cues <- cue })
	waitUntil(t, func() error {
		statistics := viewer.GetStatistics()
		serverTime, _ := viewer.GetServerTime()
		if statistics.PresentationDelay != auctionDelay || (statistics.Delay-auctionDelay).Abs() > 50*time.Millisecond ||
			(time.Since(statistics.CaptureTime)-auctionDelay).Abs() > 120*time.Millisecond || time.Since(serverTime).Abs() > 50*time.Millisecond {
			return fmt.Errorf("server time is %v and statistics are %+v, expected a delay of %v", serverTime, statistics, auctionDelay)
		}
		return nil
	})
	for index, id := range []string{"with-video", "without-video"} {
		host.isCameraOff.Store(index > 0)
		postTime := time.Now().Truncate(time.Millisecond)
		cluster.requireCueStored(gateway, id, "1", 300)
		select {
		case cue := <-cues:
			if age := cue.PresentationTime.Sub(cue.PostTime); cue.ID != id || cue.PostTime.Before(postTime) ||
				cue.Age < auctionDelay/2 || (cue.Age-age).Abs() > 100*time.Millisecond {
				t.Errorf("cue = %+v, expected %s, posted after %v, with an age of %v that includes the delay", cue, id, postTime, age)
			}
		case <-time.After(waitTimeout):
			t.Fatalf("the cue %s did not fire", id)
		}
		url := fmt.Sprintf("%s/cues?after=%d", *host.sessionURL.Load(), index)
		_, body := requireResponse(t, http.StatusOK, http.MethodGet, url, host.token, "")
		var list signaling.CueList
		if err := json.Unmarshal([]byte(body), &list); err != nil || list.NextIndex != index+1 || len(list.Cues) != 1 || list.Cues[0].ID != id {
			t.Errorf("the publisher got %s, expected only %s", body, id)
		}
	}
	lateViewer := cluster.startDeadlineViewer(func(client.Cue) {})
	waitUntil(t, func() error {
		if delay := lateViewer.GetStatistics().Delay; (delay - auctionDelay).Abs() > 50*time.Millisecond {
			return fmt.Errorf("a viewer who joins without video has a delay of %v, expected %v", delay, auctionDelay)
		}
		return nil
	})
	url := *host.sessionURL.Load() + "/cues"
	requireResponse(t, http.StatusForbidden, http.MethodGet, url, signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher), "")
	requireResponse(t, http.StatusBadRequest, http.MethodGet, url+"?after=-1", host.token, "")
}

func TestReleasedSDKPlaysAShowWithADeadline(t *testing.T) {
	t.Parallel()
	executable := buildRelease(t, "909628e")
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	cluster.startAuctionHost()
	outputPath := filepath.Join(t.TempDir(), "show.h264")
	startProcess(t, executable, "watch", "--gateway", cluster.GetGatewayURL(), "--show", sdkShow, "--output", outputPath,
		"--token", signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer))
	waitUntil(t, func() error {
		output, _ := os.ReadFile(outputPath)
		if _, frameCount := appendSlices(nil, output); frameCount < 120 {
			return fmt.Errorf("the released SDK wrote %d frames, expected 120", frameCount)
		}
		return nil
	})
}
