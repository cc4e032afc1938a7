package bridge

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"github.com/liverelay/liverelay/internal/media/source"
)

const (
	// A process's clock starts at firstProcessTime, and the process is replaced after maxProcessDuration. So its
	// timestamps are never negative, and never reach the 26.5 hours at which those of MPEG-TS wrap.
	firstProcessTime   = 2 * maxReorderDelay
	maxProcessDuration = 12 * time.Hour
	// inputQueueLength holds maxLead and maxVideoDelay at 60 fps.
	inputQueueLength = 512
	maxLogSize       = 1000
)

// encodedFrame is one Opus packet, or one access unit of a rendition.
type encodedFrame struct {
	renditionIndex int
	pts            time.Duration
	isKeyframe     bool
	data           []byte
}

// process is one run of ffmpeg, which transcodes a part of one track that has one format.
type process struct {
	// timeOffset converts the show's timeline to ffmpeg's clock.
	timeOffset time.Duration
	stream     *stream
	input      chan packet
	// endTime is the time.Duration from which the output is the successor's.
	endTime       atomic.Int64
	isInputClosed atomic.Bool
	kill          context.CancelFunc
	// done is closed once this process and all its predecessors have ended. err is set before.
	done chan struct{}
	err  error
}

func newProcess(first packet) *process {
	p := &process{
		timeOffset: firstProcessTime - first.dts,
		stream:     first.stream,
		input:      make(chan packet, inputQueueLength),
		done:       make(chan struct{}),
	}
	p.endTime.Store(math.MaxInt64)
	return p
}

func (p *process) hasExpired(dts time.Duration) bool { return dts+p.timeOffset > maxProcessDuration }

func (p *process) writePacket(next packet) {
	select {
	case p.input <- next:
	case <-p.done:
	}
}

func (p *process) hasExited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// closeInput makes ffmpeg write the frames that it holds, and exit.
func (p *process) closeInput() {
	if p != nil && !p.isInputClosed.Swap(true) {
		close(p.input)
	}
}

func (p *process) waitForExit() {
	if p != nil {
		<-p.done
	}
}

// runFFmpeg returns when ffmpeg has exited. The goroutine that writes to it ends with closeInput.
func (p *process) runFFmpeg(ctx context.Context, ffmpegPath, arguments string, onFrame func(encodedFrame)) error {
	var log logTail
	command := exec.CommandContext(ctx, ffmpegPath, strings.Fields(p.stream.container.inputArguments+" "+arguments+" "+outputArguments)...)
	command.Stderr = &log
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	go func() {
		defer input.Close()
		_ = p.stream.container.writePackets(input, p.stream, p.timeOffset, p.input) // ffmpeg's exit has the reason.
	}()
	readErr := readEncodedFrames(output, func(frame encodedFrame) {
		if frame.pts -= p.timeOffset; frame.pts < time.Duration(p.endTime.Load()) {
			onFrame(frame)
		}
	})
	output.Close()
	if err := cmp.Or(command.Wait(), readErr); !errors.Is(err, io.EOF) || !p.isInputClosed.Load() {
		return fmt.Errorf("ffmpeg: %w: %s", err, bytes.TrimSpace(log))
	}
	return nil
}

// readEncodedFrames returns io.EOF at the end of ffmpeg's output.
func readEncodedFrames(output io.Reader, onFrame func(encodedFrame)) error {
	reader := &mpegts.Reader{R: bufio.NewReader(output)}
	err := reader.Initialize()
	for index, track := range reader.Tracks() {
		if _, isAudio := track.Codec.(*tscodecs.Opus); isAudio {
			reader.OnDataOpus(track, func(pts int64, packets [][]byte) error {
				for packetIndex, data := range packets {
					offset := time.Duration(packetIndex) * source.AudioPacketDuration
					onFrame(encodedFrame{pts: convertFromTicks(pts) + offset, isKeyframe: true, data: data})
				}
				return nil
			})
			continue
		}
		reader.OnDataH264(track, func(pts, _ int64, units [][]byte) error {
			data, err := h264.AnnexB(units).Marshal()
			onFrame(encodedFrame{index, convertFromTicks(pts), h264.IsRandomAccess(units), data})
			return err
		})
	}
	for err == nil {
		err = reader.Read()
	}
	return err
}

// processChain runs the successive processes of one track, at most three at a time, and keeps their output in order.
type processChain struct {
	ffmpegPath string
	// onFrame is called by one goroutine at a time.
	onFrame func(encodedFrame)
	// onFailure receives the error of a process that has ended before its input.
	onFailure func(error)
	// previous still gets input during a handover, and oldest may not have exited yet.
	current, previous, oldest *process
}

// startProcess makes next the current process. Its output waits until the previous one has ended.
func (c *processChain) startProcess(ctx context.Context, next *process, arguments string) {
	c.previous.closeInput()
	c.oldest.waitForExit()
	previous := c.current
	c.oldest, c.previous, c.current = c.previous, previous, next
	ctx, next.kill = context.WithCancel(ctx)
	go func() {
		defer close(next.done)
		defer next.kill()
		next.err = next.runFFmpeg(ctx, c.ffmpegPath, arguments, func(frame encodedFrame) {
			previous.waitForExit()
			c.onFrame(frame)
		})
		if !next.isInputClosed.Load() && ctx.Err() == nil {
			c.onFailure(next.err)
		}
		previous.waitForExit()
	}()
}

// finishProcesses waits for the remaining output, and returns the last process's error.
func (c *processChain) finishProcesses() error {
	if c.current == nil {
		return nil
	}
	c.previous.closeInput()
	c.current.closeInput()
	c.current.waitForExit()
	return c.current.err
}

// logTail keeps the last maxLogSize bytes that were written.
type logTail []byte

func (l *logTail) Write(data []byte) (int, error) {
	*l = append(*l, data...)
	*l = (*l)[max(0, len(*l)-maxLogSize):]
	return len(data), nil
}
