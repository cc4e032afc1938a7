package e2e

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// stallingSource has no frames while isStalled is set.
type stallingSource struct {
	source.Source
	isStalled atomic.Bool
}

func (s *stallingSource) ReadFrame(now time.Time) (*media.Frame, time.Time) {
	if s.isStalled.Load() {
		return nil, now.Add(20 * time.Millisecond)
	}
	return s.Source.ReadFrame(now)
}

func TestPublisherEndsOnlyIfAnotherHostReplacesIt(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}}
	show := mediaShow{t, startCluster(t, localcluster.Options{Regions: regions}), "replaced"}
	url, token := show.getEndpoint(signaling.WHIP)
	relay := show.cluster.ListNodes(config.RoleRelay, "")[0]
	startHost := func(query string, frames source.Source) <-chan error {
		ctx, result := newContext(t), make(chan error, 1)
		options := publisher.Options{URL: url + query, Token: token, Sources: []source.Source{frames}, SilenceTimeout: waitTimeout}
		go func() { result <- publisher.Publish(ctx, options) }()
		return result
	}
	frames, listFrames := &stallingSource{Source: source.NewDemo()}, show.startViewer()
	waitForTakeover := func(message string) {
		waitForLogTail(t, relay, 1000, message)
		waitForFrames(t, listFrames, media.FirstVideoTrack, len(listFrames(media.FirstVideoTrack))+15)
	}
	firstResult := startHost("", frames)
	waitForFrames(t, listFrames, media.FirstVideoTrack, 1)
	startHost("?standby=true", source.NewDemo())
	frames.isStalled.Store(true)
	waitForTakeover("standby feed takes over")
	frames.isStalled.Store(false)
	waitForTakeover("a host takes the show from its standby") // The first host, on its connection.
	if len(firstResult) > 0 {
		t.Fatalf("Publish = %v after a standby's takeover, expected that it continues", <-firstResult)
	}

	show.startPublisher("")
	err := <-firstResult
	if refusal, ok := errors.AsType[*signaling.StatusError](err); !ok || refusal.Status != http.StatusGone {
		t.Fatalf("Publish of the replaced host = %v, expected HTTP 410", err)
	}
	requireContains(t, err.Error(), "a later host has replaced this one")
}

// A paused origin reads the first frame of an abandoned connection after its host has reconnected.
func TestPublisherSurvivesLateFirstFrameOfEarlierConnection(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}}
	show := mediaShow{t, startCluster(t, localcluster.Options{Regions: regions}), "late"}
	url, token := show.getEndpoint(signaling.WHIP)
	conn, err := udpio.Listen(udpio.Options{})
	requireNoError(t, err)
	defer conn.Close()
	ctx, listFrames := newContext(t), show.startViewer()
	earlier, err := publisher.Connect(ctx, publisher.Options{URL: url, Token: token, Sources: []source.Source{source.NewDemo()}, Wake: conn.Wake, SilenceTimeout: waitTimeout})
	requireNoError(t, err)
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		cancel(publisher.Publish(ctx, publisher.Options{URL: url, Token: token, Sources: []source.Source{source.NewDemo()}, SilenceTimeout: waitTimeout}))
	}()
	waitForFrames(t, listFrames, media.FirstVideoTrack, 1)

	// The relay closes the earlier connection once Publish has reconnected.
	if err := udpio.Drive(ctx, conn, earlier); !errors.Is(err, peer.ErrClosedByRemote) {
		t.Fatalf("earlier connection = %v, Publish = %v; expected Publish to replace it", err, context.Cause(ctx))
	}
	waitForFrames(t, listFrames, media.FirstVideoTrack, len(listFrames(media.FirstVideoTrack))+15)
}
