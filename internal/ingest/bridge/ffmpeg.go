package bridge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"
)

// renditions gives the longer side in pixels, so that portrait and landscape get the same quality.
var renditions = [...]struct{ longSide, kbps int }{{1280, 2000}, {854, 800}, {426, 250}}

const (
	// The probe reads 0.5 s instead of 5 s. Frame threads would add a frame of delay each. 4K has 8.3 million pixels.
	inputArguments = "-v error -protocol_whitelist pipe -f mpegts -analyzeduration 500000 -thread_type slice " +
		"-max_pixels 9000000 -i pipe:0"
	// Equal keyframe times let viewers change rendition. One second is also the most that a reconnection repeats.
	videoArguments = "-c:v libx264 -preset veryfast -tune zerolatency -profile:v baseline -threads 2 " +
		"-force_key_frames expr:gte(t,n_forced) -sc_threshold 0"
	audioArguments  = "-map 0:a:0? -af aresample=48000:async=1 -ac 2 -c:a libopus -b:a 96k"
	outputArguments = "-f mpegts -muxdelay 0 -pes_payload_size 0 -omit_video_pes_length 0 " +
		"-max_interleave_delta 1 -flush_packets 1 pipe:1"

	// outputTimeout covers the probe and a wait for the host's next keyframe.
	outputTimeout = 2 * hostTimeout
	maxLogSize    = 1000
)

var errNoOutput = fmt.Errorf("the host has sent no decodable media for %v", outputTimeout)

func buildFFmpegArguments() []string {
	filters := "[0:v:0]fps='if(between(source_fps,10,30),source_fps,30)'"
	var outputs string
	for index, rendition := range renditions {
		// Each rendition is scaled from the previous one, and never enlarged.
		filters += fmt.Sprintf(",scale='min(iw,%d)':'min(ih,%[1]d)':force_original_aspect_ratio=decrease:"+
			"force_divisible_by=2,format=yuv420p", rendition.longSide)
		if index < len(renditions)-1 {
			filters += ",split"
		}
		filters += fmt.Sprintf("[v%d]", index)
		outputs += fmt.Sprintf(" -map [v%d] -b:v:%[1]d %[2]dk -maxrate:v:%[1]d %[2]dk -bufsize:v:%[1]d %[3]dk",
			index, rendition.kbps, rendition.kbps/2)
	}
	groups := []string{inputArguments, "-filter_complex", filters, outputs, videoArguments, audioArguments, outputArguments}
	return strings.Fields(strings.Join(groups, " "))
}

// transcode passes a host's media through ffmpeg into queues. It returns nil if the host has simply left.
func transcode(ctx context.Context, ffmpegPath string, host hostConnection, queues *renditionQueues) error {
	var copying sync.WaitGroup
	defer copying.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)

	var log logTail
	command := exec.CommandContext(ctx, ffmpegPath, buildFFmpegArguments()...)
	command.Stderr = &log
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	copying.Go(func() {
		defer input.Close()
		err := host.copyMedia(ctx, input)
		// After EPIPE, ffmpeg's exit has the reason.
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EPIPE) {
			stop(err)
		}
	})
	watchdog := time.AfterFunc(outputTimeout, func() { stop(errNoOutput) })
	defer watchdog.Stop()
	readErr := queues.readTransportStream(ctx, output, func() { watchdog.Reset(outputTimeout) })
	output.Close()
	if err := command.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		return fmt.Errorf("ffmpeg: %w: %s", err, bytes.TrimSpace(log))
	}
	return readErr
}

// logTail keeps the last maxLogSize bytes that were written.
type logTail []byte

func (l *logTail) Write(data []byte) (int, error) {
	*l = append(*l, data...)
	*l = (*l)[max(0, len(*l)-maxLogSize):]
	return len(data), nil
}
