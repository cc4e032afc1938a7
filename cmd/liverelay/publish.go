package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

type publishCommand struct {
	Gateway     []string      `required:"" sep:"none" placeholder:"URL" help:"Gateway to publish to. Repeat it to name fallbacks, in order of preference."`
	Show        string        `required:"" placeholder:"NAME" help:"Show to publish."`
	Token       string        `required:"" placeholder:"JWT" help:"Publisher token for the show."`
	Duration    time.Duration `placeholder:"10s" help:"Stop after this time. The default is to run until interrupted."`
	Standby     bool          `help:"Publish a standby feed, which takes over when the show's host fails."`
	PacketBytes int           `default:"1200" help:"Largest RTP packet before encryption."`

	Synthetic               bool          `group:"Synthetic stream" help:"Publish verifiable noise instead of the demo clip. The other flags of this group imply it."`
	Kbps                    []float64     `group:"Synthetic stream" placeholder:"2000" help:"Mean bitrate. Up to 4 values give simulcast layers."`
	FPS                     float64       `group:"Synthetic stream" placeholder:"30" help:"Frames per second."`
	GOP                     time.Duration `group:"Synthetic stream" placeholder:"2s" help:"Keyframe interval."`
	KeyframeKB              int           `group:"Synthetic stream" placeholder:"N" help:"Keyframe size in kB. The default is 7 mean frames."`
	AnswersKeyframeRequests bool          `group:"Synthetic stream" help:"Answer PLI with at most one extra keyframe a second."`
}

func (c publishCommand) Run(ctx context.Context) error {
	if err := ids.ValidateShowName(c.Show); err != nil {
		return err
	}
	if err := validateGatewayFlags(c.Gateway); err != nil {
		return err
	}
	if c.Duration < 0 {
		return fmt.Errorf("--duration is %s, expected a positive time", c.Duration)
	}
	sources, err := c.createSources()
	if err != nil {
		return err
	}
	if c.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.Duration)
		defer cancel()
	}
	logger, closeLog, err := node.StartLogger(ctx, config.New().Log)
	if err != nil {
		return err
	}
	defer closeLog()
	slog.SetDefault(logger)
	return publishSources(ctx, sources, client.PublisherOptions{
		Gateways: c.Gateway, Show: c.Show, Token: c.Token, IsStandby: c.Standby, MaxPacketSize: c.PacketBytes, Logger: logger,
	})
}

// publishSources runs sources as an app runs its encoders. Their bitrates are fixed.
func publishSources(ctx context.Context, sources []source.Source, options client.PublisherOptions) error {
	encoders := &encoderSet{sources: sources, sessionStarts: make(chan struct{}, 1)}
	options.Layers, options.HasAudio = make([]client.Layer, len(sources)), sources[0].HasAudio()
	options.OnKeyframeRequest = func(layer int) { encoders.keyframeRequests[layer].Store(true) }
	options.OnStateChange = func(state client.PublisherState, _ error) {
		if state == client.PublisherLive && len(encoders.sessionStarts) == 0 {
			encoders.sessionStarts <- struct{}{}
		}
	}
	publisher, err := client.NewPublisher(options)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return publisher.Run(ctx) })
	group.Go(func() error { return encoders.writeFrames(ctx, publisher) })
	return group.Wait()
}

// encoderSet restarts its sources for each session, because a recorded clip cannot answer a keyframe request.
type encoderSet struct {
	sources          []source.Source
	keyframeRequests [media.TrackCount]atomic.Bool
	sessionStarts    chan struct{}
}

func (e *encoderSet) writeFrames(ctx context.Context, publisher *client.Publisher) error {
	var timer <-chan time.Time
	for startTime, deadline := time.Now(), (time.Time{}); ; timer = time.After(time.Until(deadline)) {
		needsRestart := true
		select {
		case <-ctx.Done():
			return nil
		case <-e.sessionStarts:
		case <-timer:
			needsRestart = time.Since(deadline) > rtpmedia.MaxHostBacklog // This process was paused.
		}
		now := time.Now()
		deadline = time.Time{}
		for layer, encoder := range e.sources {
			if needsRestart {
				encoder.Restart(now)
			}
			if e.keyframeRequests[layer].Swap(false) {
				encoder.RequestKeyframe()
			}
			frame, next := encoder.ReadFrame(now)
			for ; frame != nil; frame, next = encoder.ReadFrame(now) {
				var err error
				if captureTime := frame.ArrivalTime.Sub(startTime); frame.Track.IsVideo() {
					err = publisher.WriteVideo(layer, frame.Data, captureTime)
				} else {
					err = publisher.WriteAudio(frame.Data, captureTime)
				}
				if err != nil {
					return err
				}
			}
			deadline = transport.PickEarlier(deadline, next)
		}
	}
}

// validateGatewayFlags finds a mistyped fallback before it is needed.
func validateGatewayFlags(gatewayURLs []string) error {
	for _, gatewayURL := range gatewayURLs {
		parsed, err := url.Parse(gatewayURL)
		if err != nil {
			return fmt.Errorf("--gateway is invalid, expected an http or https URL: %w", errors.Unwrap(err))
		}
		if parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
			return fmt.Errorf("--gateway is %q, expected an http or https URL", parsed.Redacted())
		}
	}
	return nil
}

func (c publishCommand) createSources() (sources []source.Source, err error) {
	if !c.Synthetic && len(c.Kbps) == 0 && c.FPS == 0 && c.GOP == 0 && c.KeyframeKB == 0 && !c.AnswersKeyframeRequests {
		return []source.Source{source.NewDemo()}, nil
	}
	if len(c.Kbps) == 0 {
		c.Kbps = []float64{0}
	}
	for _, kbps := range c.Kbps {
		layer, err := source.NewSynthetic(source.SyntheticOptions{
			Show: c.Show, Kbps: kbps, FPS: c.FPS, GOP: c.GOP, MinKeyframeBytes: 1000 * c.KeyframeKB, AnswersKeyframeRequests: c.AnswersKeyframeRequests,
		})
		if err != nil {
			return nil, err
		}
		sources = append(sources, layer)
	}
	return sources, nil
}
