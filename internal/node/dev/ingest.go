package dev

import (
	"context"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"sync"

	"github.com/liverelay/liverelay/internal/ingest/bridge"
)

// startIngest accepts RTMP and WHIP on loopback if ffmpeg is on PATH.
func (e *environment) startIngest(ctx context.Context, tasks *sync.WaitGroup) error {
	ffmpegPath, err := exec.LookPath("ffmpeg")
	if err != nil {
		return nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	e.rtmpURL = "rtmp://" + listener.Addr().String() + "/live"
	server := bridge.NewServer(bridge.Options{
		GatewayURLs: []string{e.cluster.GetGatewayURL()}, FFmpegPath: ffmpegPath, MaxShowCount: runtime.NumCPU(), Logger: e.Logger,
	})
	startTask := func(serve func() error) {
		tasks.Go(func() {
			if err := serve(); err != nil {
				e.Logger.Error("ingest has stopped", "error", err)
			}
		})
	}
	startTask(func() error { return server.ServeRTMP(ctx, listener) })
	whip, err := server.ListenWHIP(netip.MustParseAddrPort("127.0.0.1:0"), nil)
	if err != nil {
		return err
	}
	startTask(func() error { return whip.ServeMedia(ctx) })
	whipListener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	e.ingestURL = "http://" + whipListener.Addr().String()
	startTask(func() error { return whip.ServeSignaling(ctx, whipListener) })
	return nil
}

func (e *environment) describeIngest() string {
	if e.rtmpURL == "" {
		return "Install ffmpeg, and start this command again."
	}
	return "Server:     " + e.rtmpURL + "\n  Stream key: " + e.live.name + "?token=" + e.live.publisherToken +
		"\n  To transcode WHIP or the camera page too, use " + e.ingestURL + " in place of the gateway."
}
