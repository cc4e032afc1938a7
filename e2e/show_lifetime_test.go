package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func TestEndedShowSendsNoCachedFrame(t *testing.T) {
	t.Parallel()
	c, endpointURL := startSingleRelay(t, nil)
	first := c.playAsSubject("first")
	c.callAdmin(http.MethodPost, "/v1/shows/"+sdkShow+"/end", nil)
	first.waitForError(client.ErrShowEnded)
	time.Sleep(time.Second) // The end covers the tokens of its whole second.

	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	viewer := c.runViewer(token)
	waitUntil(t, func() error {
		if statistics := viewer.GetStatistics(); statistics.TicketCount == 0 {
			return fmt.Errorf("statistics = %+v, expected tickets", statistics)
		}
		return nil
	})
	if receivesFrame(t, postViewerOffer(t, endpointURL, token), time.Second) {
		t.Error("a WHEP viewer got a frame of the ended show")
	}
	if statistics := viewer.GetStatistics(); statistics.VideoFrameCount > 0 {
		t.Errorf("an SDK viewer got frames of the ended show: %+v", statistics)
	}
	c.startClient("publish", auth.RolePublisher)
	viewer.waitForFrames()
}

// Each host connection raises the positions by 2 s, so short ones take them ahead of every clock.
func TestViewerPlaysOnAfterAllRelaysForgetItsPositions(t *testing.T) {
	t.Parallel()
	const connectionCount = 20
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}}
	c := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	relay := c.GetNode("relay-1")
	var generation media.Generation
	for range connectionCount {
		url, token := mediaShow{t, c.Cluster, sdkShow}.getEndpoint(signaling.WHIP)
		ctx, stop := context.WithCancel(t.Context())
		result := make(chan error, 1)
		options := publisher.Options{URL: url, Token: token, Sources: []source.Source{source.NewDemo()}}
		go func() { result <- publisher.Publish(ctx, options) }()
		waitUntil(t, func() error {
			var show struct{ Feeds []cascade.ShowStatus }
			body, err := relay.CallAdmin(t.Context(), http.MethodGet, "/v1/shows/"+sdkShow, nil)
			if err := errors.Join(err, json.Unmarshal(body, &show)); err != nil {
				return err
			}
			if show.Feeds[0].Generation == generation {
				return errors.New("the host has not started a generation")
			}
			generation = show.Feeds[0].Generation
			return nil
		})
		stop()
		requireNoError(t, <-result)
	}
	c.startClient("publish", auth.RolePublisher)
	viewer := c.playAsSubject("user")
	relay.Kill()
	time.Sleep(2 * time.Second) // The viewer's buffer runs empty.
	requireNoError(t, relay.Start())
	viewer.waitForFrames()
}
