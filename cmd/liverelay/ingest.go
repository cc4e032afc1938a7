package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os/exec"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/ingest/bridge"
	"github.com/liverelay/liverelay/internal/node"
	"github.com/liverelay/liverelay/internal/node/config"
)

// coresPerShow leaves room for a 1080p host. See docs/ingest.md.
const coresPerShow = 2

type ingestCommand struct {
	Gateway            []string         `required:"" sep:"none" placeholder:"URL" help:"Gateway to publish to. Repeat it to name fallbacks, in order of preference."`
	RTMP               string           `placeholder:":1935" help:"TCP address for RTMP, which sends tokens in clear text."`
	RTMPS              string           `placeholder:":443" help:"TCP address for RTMP over TLS."`
	TLSCertificateFile string           `placeholder:"FILE" help:"PEM certificate chain for RTMPS and --whips."`
	TLSKeyFile         string           `placeholder:"FILE" help:"PEM private key for RTMPS and --whips."`
	SRT                string           `placeholder:":8890" help:"UDP address for SRT, which sends tokens in clear text."`
	SRTPassphrase      string           `env:"SRT_PASSPHRASE" placeholder:"TEXT" help:"Passphrase that SRT hosts must encrypt with."`
	WHIP               string           `name:"whip" placeholder:"127.0.0.1:8889" help:"TCP address for WHIP over HTTP, which sends tokens in clear text."`
	WHIPS              string           `name:"whips" env:"WHIPS" placeholder:":8443" help:"TCP address for WHIP over HTTPS."`
	Media              netip.AddrPort   `default:"[::]:8189" help:"UDP and TCP address for WHIP's media."`
	MediaAdvertise     []netip.AddrPort `env:"MEDIA_ADVERTISE" placeholder:"IP:PORT" help:"Addresses at which hosts reach --media. Required unless that names one IP address."`
	MaxShows           uint16           `placeholder:"N" help:"Refuse further shows. The default is one for every two cores."`
	Admin              string           `placeholder:"127.0.0.1:7842" help:"TCP address for /metrics and /readyz."`
	FFmpeg             string           `name:"ffmpeg" default:"ffmpeg" help:"ffmpeg 5.1 or later, with libx264 and libopus."`

	Renditions   bridge.Renditions `placeholder:"1280:1750,854:700,426:250" help:"Longer side:kbit/s[:baseline] of each rendition."`
	DrainTimeout time.Duration     `default:"30s" help:"How long shows may continue after SIGTERM."`
}

func (c ingestCommand) Run(signalContext context.Context) error {
	if err := validateGatewayFlags(c.Gateway); err != nil {
		return err
	}
	if c.RTMP == "" && c.RTMPS == "" && c.SRT == "" && !c.hasWHIP() {
		return errors.New("give at least one of --rtmp, --rtmps, --srt, --whip and --whips")
	}
	if c.hasWHIP() && len(c.MediaAdvertise) == 0 && c.Media.Addr().IsUnspecified() {
		return fmt.Errorf("--media is %s, so WHIP needs --media-advertise with this server's public IP:PORT", c.Media)
	}
	for _, address := range c.MediaAdvertise {
		if address.Addr().IsUnspecified() || address.Port() == 0 {
			return fmt.Errorf("--media-advertise is %s, expected an IP address and a port that hosts can reach", address)
		}
	}
	if c.DrainTimeout < 0 {
		return fmt.Errorf("--drain-timeout is %v, expected at least 0s", c.DrainTimeout)
	}
	if err := bridge.ValidateSRTPassphrase(c.SRTPassphrase); err != nil {
		return fmt.Errorf("--srt-passphrase: %w", err)
	}
	ffmpegPath, err := exec.LookPath(c.FFmpeg)
	if err != nil {
		return fmt.Errorf("install ffmpeg, or name it with --ffmpeg: %w", err)
	}
	if err := bridge.CheckFFmpeg(signalContext, ffmpegPath); err != nil {
		return fmt.Errorf("--ffmpeg: %w", err)
	}
	logger, closeLog, err := node.StartLogger(signalContext, config.New().Log)
	if err != nil {
		return err
	}
	defer closeLog()
	slog.SetDefault(logger)
	options := bridge.Options{
		GatewayURLs:  c.Gateway,
		FFmpegPath:   ffmpegPath,
		MaxShowCount: cmp.Or(int(c.MaxShows), runtime.GOMAXPROCS(0)/coresPerShow, 1),
		Renditions:   c.Renditions,
		Registerer:   prometheus.DefaultRegisterer,
		Logger:       logger,
	}
	server := bridge.NewServer(options)
	ctx, stopServing := context.WithCancel(context.WithoutCancel(signalContext))
	defer stopServing()
	defer context.AfterFunc(signalContext, func() {
		drainContext, cancel := context.WithTimeout(ctx, c.DrainTimeout)
		defer cancel()
		server.Drain(drainContext)
		stopServing()
	})()
	options.Logger.Info("ingest starts", "rtmp", c.RTMP, "rtmps", c.RTMPS, "srt", c.SRT, "whip", c.WHIP, "whips", c.WHIPS,
		"max_shows", options.MaxShowCount)
	return c.serveListeners(ctx, server, options.Logger)
}

func (c ingestCommand) hasWHIP() bool { return c.WHIP != "" || c.WHIPS != "" }

func (c ingestCommand) serveListeners(ctx context.Context, server *bridge.Server, logger *slog.Logger) error {
	checkReadiness, tlsConfig := server.CheckReadiness, &tls.Config{}
	if c.RTMPS != "" || c.WHIPS != "" {
		certificate, err := node.LoadIngestCertificate(c.TLSCertificateFile, c.TLSKeyFile, logger)
		if err != nil {
			return fmt.Errorf("--rtmps and --whips need --tls-certificate-file and --tls-key-file: %w", err)
		}
		tlsConfig.GetCertificate = certificate.GetCertificate
		checkReadiness = func() error { return cmp.Or(server.CheckReadiness(), certificate.CheckValidity()) }
		prometheus.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "liverelay_ingest_certificate_expiry_timestamp_seconds", Help: "Expiry of the TLS certificate, in Unix time.",
		}, certificate.GetExpiry))
	}
	group, ctx := errgroup.WithContext(ctx)
	serveTCP := func(flag, address string, serve func(net.Listener) error) {
		if address == "" {
			return
		}
		group.Go(func() error {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("%s: %w", flag, err)
			}
			return serve(listener)
		})
	}
	if c.hasWHIP() {
		whip, err := server.ListenWHIP(c.Media, c.MediaAdvertise)
		if err != nil {
			return fmt.Errorf("--media: %w", err)
		}
		group.Go(func() error { return whip.ServeMedia(ctx) })
		serveTCP("--whip", c.WHIP, func(listener net.Listener) error { return whip.ServeSignaling(ctx, listener) })
		serveTCP("--whips", c.WHIPS, func(listener net.Listener) error {
			return whip.ServeSignaling(ctx, tls.NewListener(listener, tlsConfig))
		})
	}
	serveTCP("--rtmp", c.RTMP, func(listener net.Listener) error { return server.ServeRTMP(ctx, listener) })
	serveTCP("--rtmps", c.RTMPS, func(listener net.Listener) error {
		return server.ServeRTMP(ctx, tls.NewListener(listener, tlsConfig))
	})
	serveTCP("--admin", c.Admin, func(listener net.Listener) error { return serveIngestAdmin(ctx, listener, checkReadiness) })
	if c.SRT != "" {
		group.Go(func() error { return server.ServeSRT(ctx, c.SRT, c.SRTPassphrase) })
	}
	return group.Wait()
}

func serveIngestAdmin(ctx context.Context, listener net.Listener, checkReadiness func() error) error {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := checkReadiness(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})
	admin := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { admin.Close() })
	if err := admin.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
