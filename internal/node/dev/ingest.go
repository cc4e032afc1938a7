package dev

import (
	"context"
	"net"
	"os/exec"
	"runtime"
	"sync"

	"github.com/liverelay/liverelay/internal/ingest/bridge"
)

// startIngest accepts RTMP on loopback if ffmpeg is on PATH.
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
	tasks.Go(func() {
		if err := server.ServeRTMP(ctx, listener); err != nil {
			e.Logger.Error("RTMP ingest has stopped", "error", err)
		}
	})
	return nil
}

func (e *environment) describeIngest() string {
	if e.rtmpURL == "" {
		return "Install ffmpeg, and start this command again."
	}
	return "Server:     " + e.rtmpURL + "\n  Stream key: " + e.live.name + "?token=" + e.live.publisherToken
}
