package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/ingest/timeline"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

const (
	// outputTimeout lets both tracks pause for a short phone call.
	outputTimeout = 30 * time.Second
	// maxLead slows a host that sends faster than real time, such as ffmpeg without -re. A clock that is fast by
	// less than one part in clockErrorDivisor is never slowed.
	maxLead           = 5 * time.Second
	clockErrorDivisor = 1000
	// maxReorderDelay bounds the difference between a frame's presentation and decoding times.
	maxReorderDelay = 5 * time.Second
)

var (
	errNoOutput       = fmt.Errorf("the host has sent no decodable media for %v", outputTimeout)
	errMalformedMedia = errors.New("the host's media is malformed")
)

type transcodeOptions struct {
	ffmpegPath string
	renditions Renditions
	// onOverload is called when video is skipped for lack of CPU, with the new index in effortLevels.
	onOverload func(effortIndex int)
	// onWarning is called, possibly often and concurrently, while the audio is unusable.
	onWarning func(error)
	// staleSilence is the silence of the input after which its end discards what ffmpeg still holds.
	staleSilence time.Duration
}

// transcode passes a host's media through ffmpeg into queues. Each track has its own processes, so that neither
// waits for the other. It returns nil if the host has simply left.
func transcode(ctx context.Context, options transcodeOptions, host hostConnection, queues renditionQueues) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	watchdog := time.AfterFunc(outputTimeout, func() { stop(errNoOutput) })
	defer watchdog.Stop()
	startTime := time.Now()
	var isOutputStale atomic.Bool
	emitFrame := func(track media.Track, frame encodedFrame) {
		if isOutputStale.Load() {
			return
		}
		watchdog.Reset(outputTimeout)
		captureTime := startTime.Add(frame.pts)
		queues[frame.renditionIndex].addFrame(source.NewFrame(track, captureTime, frame.isKeyframe, frame.data))
	}
	audio := newAudioTranscoder(options.ffmpegPath, emitFrame, options.onWarning)
	video := newVideoTranscoder(options, emitFrame, stop)

	// A wait for ffmpeg must neither delay the other track nor distort the arrival times.
	var tracks sync.WaitGroup
	var audioErr, videoErr error
	startTrack := func(processes *processChain, result *error, addPacket func(packet)) chan<- packet {
		packets := make(chan packet, inputQueueLength)
		tracks.Go(func() {
			for next := range packets {
				if err := catchPanic(func() error { addPacket(next); return nil }); err != nil {
					stop(err)
				}
			}
			*result = processes.finishProcesses()
		})
		return packets
	}
	audioPackets := startTrack(&audio.processChain, &audioErr, func(next packet) { audio.addPacket(ctx, next) })
	videoPackets := startTrack(&video.processChain, &videoErr, func(next packet) {
		if next.stream == nil { // routePacket marks the end of a frame with an empty packet.
			video.terminateFrame()
		} else {
			video.addPacket(ctx, time.Since(startTime), next)
		}
	})

	var showTimeline timeline.Timeline
	var frameEnd frameEndDetector
	// silenceEndTime is when a packet last ended a silence of options.staleSilence, or 0.
	var lastPacketTime, silenceEndTime time.Duration
	routePacket := func(next packet) error {
		now := time.Since(startTime)
		if lastPacketTime > 0 && now-lastPacketTime >= options.staleSilence {
			silenceEndTime = now
		}
		lastPacketTime = now
		hasFrameEnded := next.isFlushed
		if next = mapPacket(&showTimeline, now, next); next.stream.isVideo {
			videoPackets <- next
			frameEnd = frameEndDetector{hasOpenFrame: !hasFrameEnded}
		} else if !next.isStale {
			audioPackets <- next
			hasFrameEnded = frameEnd.recordAudio(next.dts)
		}
		if hasFrameEnded {
			videoPackets <- packet{}
		}
		select {
		case <-ctx.Done():
		case <-time.After(next.dts - next.dts/clockErrorDivisor - maxLead - now):
		}
		return ctx.Err()
	}
	if err := catchPanic(func() error { return host.readMedia(ctx, routePacket, options.onWarning) }); err != nil && !errors.Is(err, io.EOF) {
		stop(err)
	}
	// The frames that were held during a final silence would take the show back from a standby.
	endTime := time.Since(startTime)
	isOutputStale.Store(endTime-lastPacketTime >= options.staleSilence || silenceEndTime > 0 && endTime-silenceEndTime < maxReplayAge)
	close(audioPackets)
	close(videoPackets)
	tracks.Wait()
	if video.current == nil {
		return cmp.Or(context.Cause(ctx), audioErr)
	}
	return cmp.Or(context.Cause(ctx), videoErr)
}

func mapPacket(showTimeline *timeline.Timeline, now time.Duration, next packet) packet {
	reorderDelay := next.pts - next.dts
	if reorderDelay.Abs() > maxReorderDelay {
		reorderDelay = 0
	}
	next.dts, next.isStale = showTimeline.MapPacket(timeline.Packet{
		IsVideo: next.stream.isVideo, Timestamp: next.dts, Duration: next.computeDuration(),
		ArrivalTime: now - next.demuxerDelay, IsUnbuffered: next.stream.isUnbuffered,
	})
	next.pts = next.dts + reorderDelay
	return next
}

// catchPanic converts a parsing library's panic to an error. One host's input must not end the other shows.
func catchPanic(parse func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%w: %v", errMalformedMedia, value)
		}
	}()
	return parse()
}
