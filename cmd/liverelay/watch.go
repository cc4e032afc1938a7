package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/native/playout"
)

const (
	bootstrapTimeout = 10 * time.Second
	// passTimeout is short, because the connection is open and the join needs no pass.
	passTimeout = time.Second
)

type watchCommand struct {
	Gateway  []string      `required:"" sep:"none" placeholder:"URL" help:"Gateway that serves the bootstrap document and the pass. Repeat it for other regions, the nearest first."`
	Show     string        `required:"" placeholder:"NAME" help:"Show to watch."`
	Token    string        `required:"" placeholder:"JWT" help:"Viewer token for the show."`
	Region   string        `placeholder:"NAME" help:"Home region. The default is that of the gateway that issues the pass."`
	Duration time.Duration `placeholder:"10s" help:"Stop after this time. The default is to run until interrupted."`
	Output   string        `placeholder:"FILE" help:"Write the show to this file; - is standard output."`
	Format   *string       `enum:"mpegts,h264" placeholder:"mpegts|h264" help:"Write both tracks as MPEG-TS, or the video as Annex B H.264. The default is mpegts for FILE.ts, and otherwise h264."`
}

func (watchCommand) Help() string {
	return "Logs each join, restart and resume, and the show's guests, to standard error. SIGUSR1 moves the session to a new socket, as a network change does. " +
		"To pipe picture and sound, use --output - --format mpegts."
}

func (c watchCommand) isMPEGTS() bool {
	if c.Format != nil {
		return *c.Format == "mpegts"
	}
	return strings.EqualFold(filepath.Ext(c.Output), ".ts")
}

func (c watchCommand) Run(ctx context.Context) (err error) {
	if c.Duration < 0 {
		return fmt.Errorf("--duration is %s, expected a positive time", c.Duration)
	}
	if c.Format != nil && c.Output == "" {
		return errors.New("--format requires --output; use --output - for standard output")
	}
	gateways, err := client.NewGateways(&http.Client{Timeout: bootstrapTimeout}, c.Gateway...)
	if err != nil {
		return err
	}
	bootstrap, err := gateways.FetchBootstrap(ctx)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	passCtx, cancelPass := context.WithTimeout(ctx, passTimeout)
	pass, err := gateways.FetchPass(passCtx, c.Show, c.Token)
	cancelPass()
	if err != nil {
		logger.Info("no_pass", "reason", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sink := &watchSink{logger: logger, cancel: cancel, startTime: time.Now()}
	isRecording := c.isMPEGTS()
	var targetDelay time.Duration
	if isRecording {
		targetDelay = playout.MaxTargetDelay // A recording must not drop audio to get closer to live.
	}
	viewer, err := client.New(client.Options{
		Bootstrap: bootstrap, RefreshBootstrap: gateways.FetchBootstrap, Region: c.Region, Show: c.Show, Token: c.Token,
		Pass: pass, TargetDelay: targetDelay, OnFrame: sink.writeFrame, OnEvent: sink.logEvent, OnGuestsChange: sink.logGuests,
	})
	if err != nil {
		return err
	}
	output := io.Discard
	if c.Output == "-" {
		output = os.Stdout
	} else if c.Output != "" {
		file, createErr := os.Create(c.Output)
		if createErr != nil {
			return createErr
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		output = file
	}
	sink.write = func(frame client.Frame) error { return writeAnnexB(output, frame) }
	if isRecording {
		recording, err := newRecording(output)
		if err != nil {
			return err
		}
		sink.write = recording.writeFrame
	}
	if c.Duration > 0 {
		time.AfterFunc(c.Duration, cancel)
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	go func() {
		for range signals {
			viewer.NotifyNetworkChange()
		}
	}()

	runErr := viewer.Run(ctx)
	if errors.Is(runErr, client.ErrShowEnded) && sink.hasFrame {
		logger.Info("show_ended")
		runErr = nil
	}
	if err := errors.Join(runErr, sink.writeErr); err != nil {
		return err
	}
	return sink.logSummary(c.Show, viewer.GetStatistics())
}

// watchSink writes a viewer's frames and logs its events.
type watchSink struct {
	logger             *slog.Logger
	write              func(client.Frame) error
	cancel             context.CancelFunc
	startTime          time.Time
	hasFrame, hasVideo bool
	writeErr           error
}

func (s *watchSink) writeFrame(frame client.Frame) {
	s.hasFrame = true
	if frame.IsVideo && !s.hasVideo {
		s.hasVideo = true
		s.logger.Info("first_frame", "duration", time.Since(s.startTime).Round(time.Microsecond))
	}
	if s.writeErr == nil {
		s.writeErr = s.write(frame)
	}
	if s.writeErr != nil {
		s.cancel()
	}
}

func writeAnnexB(output io.Writer, frame client.Frame) (err error) {
	if frame.IsVideo {
		_, err = output.Write(frame.Data)
	}
	return err
}

func (s *watchSink) logEvent(event client.Event) {
	var attributes []any
	if event.Relay.IsValid() {
		attributes = append(attributes, "relay", event.Relay, "tcp", event.TCP, "epoch", event.Epoch)
	}
	if event.Reason != "" {
		attributes = append(attributes, "reason", event.Reason)
	}
	if event.Duration > 0 {
		attributes = append(attributes, "duration", event.Duration.Round(time.Microsecond))
	}
	if event.RetryAfter > 0 {
		attributes = append(attributes, "retry_after", event.RetryAfter)
	}
	s.logger.Info(string(event.Kind), attributes...)
}

func (s *watchSink) logGuests(guests []client.Guest) {
	attributes := []any{"count", len(guests)}
	for _, guest := range guests {
		attributes = append(attributes, "guest", guest.Show, "subject", guest.Subject)
	}
	s.logger.Info("guests", attributes...)
}

// logSummary returns an error if nothing played.
func (s *watchSink) logSummary(show string, statistics client.Statistics) error {
	if statistics.JoinCount == 0 {
		return errors.New("no relay admitted the viewer: the relays are full or unreachable")
	}
	if !s.hasFrame {
		return fmt.Errorf("joined, but no frame arrived: is show %q live?", show)
	}
	s.logger.Info("summary", "video_frames", statistics.VideoFrameCount, "freezes", statistics.FreezeCount,
		"freeze_time", statistics.FreezeTime.Round(time.Millisecond), "lost_packets", statistics.LostPacketCount)
	return nil
}
