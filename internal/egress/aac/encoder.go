// Package aac converts any interval of a show's Opus audio to AAC-LC.
//
// AAC frames lie on one grid that starts at the Unix epoch, and each interval is encoded with some audio from before
// and after it. So the results for adjacent intervals join without a click, also if different servers encode them.
package aac

import (
	"context"
	"errors"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/audio"
)

const (
	// FrameSize is the number of samples in an AAC frame.
	FrameSize = mpeg4audio.SamplesPerAccessUnit
	// Bitrate is that of the best Opus that shows usually have. At 128 kbit/s, a pure tone takes three times as long.
	Bitrate = 96_000
	// overlapFrameCount frames are encoded on each side of an interval: one for the MDCT, and one for the choice of its window.
	overlapFrameCount = 2

	// LeadTime is the audio that Encode needs before an interval: the overlap, the 80 ms in which an Opus decoder
	// converges (RFC 7845, section 4.6), and the longest packet.
	LeadTime = 250 * sample.Millisecond
	// TrailTime is the audio that Encode needs after an interval: the rest of the last frame, and the overlap.
	TrailTime = 70 * sample.Millisecond

	// queueTimeout is how long a call waits for a process. A live player has no more in its buffer.
	queueTimeout = 3 * time.Second
)

// ErrBusy means that all processes have been in use for queueTimeout.
var ErrBusy = errors.New("this server has no capacity for further audio")

// Codec describes the output.
var Codec = &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{
	Type: mpeg4audio.ObjectTypeAACLC, SampleRate: audio.SampleRate, ChannelConfig: audio.ChannelCount,
}}

// FindFrameIndex returns the index of the first frame that starts at or after captureTime.
func FindFrameIndex(captureTime int64) int64 {
	return (media.AudioTrack.ConvertToTicks(captureTime) + FrameSize - 1) / FrameSize
}

// Encoder shares a few ffmpeg processes among all shows. It is safe for concurrent use.
type Encoder struct {
	ffmpegPath string
	// slots has an element for each running call. idle has the processes that no call uses.
	slots chan struct{}
	idle  chan *process
}

// NewEncoder starts its processes on demand. With one process, the same calls in the same order give the same bytes.
func NewEncoder(ffmpegPath string, processCount int) *Encoder {
	return &Encoder{ffmpegPath: ffmpegPath, slots: make(chan struct{}, processCount), idle: make(chan *process, processCount)}
}

// Encode returns the frames from FindFrameIndex(startTime) up to FindFrameIndex(endTime). packets are in order.
func (e *Encoder) Encode(ctx context.Context, packets []sample.Sample, startTime, endTime int64) (frames [][]byte, err error) {
	select {
	case e.slots <- struct{}{}:
		defer func() { <-e.slots }()
	case <-time.After(queueTimeout):
		return nil, ErrBusy
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var worker *process
	select {
	case worker = <-e.idle:
	default:
	}
	firstIndex := FindFrameIndex(startTime) - overlapFrameCount
	pcm := renderPCM(packets, firstIndex*FrameSize, int(FindFrameIndex(endTime)+overlapFrameCount-firstIndex)*FrameSize)
	for range 2 { // An idle process may have died.
		if worker == nil {
			if worker, err = startProcess(e.ffmpegPath); err != nil {
				return nil, err
			}
		}
		if frames, err = worker.encodeFrames(pcm); err == nil {
			e.idle <- worker
			return frames[overlapFrameCount : len(frames)-overlapFrameCount], nil
		}
		worker = nil
	}
	return nil, err
}

// Close waits for the running calls of Encode, and ends the processes. Later calls fail.
func (e *Encoder) Close() {
	for range cap(e.slots) {
		e.slots <- struct{}{}
	}
	for len(e.idle) > 0 {
		(<-e.idle).stop()
	}
}

// CheckFFmpeg returns an error unless the program at ffmpegPath encodes AAC.
func CheckFFmpeg(ctx context.Context, ffmpegPath string) error {
	encoder := NewEncoder(ffmpegPath, 1)
	defer encoder.Close()
	_, err := encoder.Encode(ctx, nil, sample.Second, sample.Second+100*sample.Millisecond)
	return err
}
