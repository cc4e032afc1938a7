package dev

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func (e *environment) getWHIPURL(show show) string {
	return signaling.BuildEndpointURL(e.cluster.GetGatewayURL(), show.name, signaling.WHIP)
}

func (e *environment) publishDemo(ctx context.Context) error {
	return publisher.Publish(ctx, publisher.Options{
		URL: e.getWHIPURL(e.demo), Token: e.demo.publisherToken, Sources: source.NewDemoLayers(), Logger: e.Logger,
	})
}

// waitForDemoFrame watches the demo until its first video frame, and then waits until the relays
// have stopped counting that viewer.
func (e *environment) waitForDemoFrame(ctx context.Context) error {
	bootstrap, err := client.FetchBootstrap(ctx, http.DefaultClient, e.cluster.GetGatewayURL())
	if err != nil {
		return err
	}
	watchContext, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	viewer, err := client.New(client.Options{Bootstrap: bootstrap, Show: e.demo.name, Token: e.demo.viewerToken, OnFrame: func(frame client.Frame) {
		if frame.IsVideo {
			stopWatching()
		}
	}})
	if err != nil {
		return err
	}
	if err := errors.Join(viewer.Run(watchContext), context.Cause(ctx)); err != nil {
		return fmt.Errorf("the demo show does not play: %w", err)
	}
	for _, relay := range e.cluster.ListNodes(config.RoleRelay, "") {
		if err := relay.WaitForMetric(ctx, "liverelay_viewers", 0); err != nil {
			return err
		}
	}
	return nil
}
