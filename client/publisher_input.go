package client

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
)

const (
	// maxAudioPacketSize fits a datagram. It is 460 kbit/s at 20 ms.
	maxAudioPacketSize = 1150
	// A capture time that advances by maxClockJump more than the real time is an outlier, until the next one confirms it.
	maxClockJump = 2 * time.Second
	// A lag that lasts for over maxLateFrameCount frames is the capture clock's, and not that of frames that have waited.
	maxLateFrameCount = 10
)

// trackClock checks the capture times of one track. mutex also keeps the track's frames in that order.
type trackClock struct {
	mutex      sync.Mutex
	frameCount int
	// latest was accepted. outlier is the previous frame if that was refused for its jump, and otherwise zero.
	latest, outlier clockReading
	// reference precedes the latest lateFrameCount frames, which may have waited in a pause.
	reference      clockReading
	lateFrameCount int
}

type clockReading struct {
	captureTime time.Duration
	writeTime   time.Time
}

// measureJump returns how much more than the real time the capture time has advanced since earlier.
func (r clockReading) measureJump(earlier clockReading) time.Duration {
	return r.captureTime - earlier.captureTime - r.writeTime.Sub(earlier.writeTime)
}

// advance requires mutex.
func (c *trackClock) advance(captureTime time.Duration) error {
	reading, outlier := clockReading{captureTime, time.Now()}, c.outlier
	c.outlier = clockReading{}
	switch jump := reading.measureJump(c.reference); {
	case c.frameCount == 0,
		c.frameCount == 1 && jump < -maxClockJump && captureTime < c.latest.captureTime: // The first frame was the outlier.
		c.reference, c.lateFrameCount = reading, 0
	case captureTime <= c.latest.captureTime:
		return fmt.Errorf("captureTime is %v, expected more than the previous %v", captureTime, c.latest.captureTime)
	case jump > maxClockJump && (outlier.writeTime.IsZero() || reading.measureJump(outlier).Abs() > maxClockJump):
		c.outlier = reading
		return fmt.Errorf("captureTime is %v, which has jumped ahead by %v, expected at most %v", captureTime, jump, maxClockJump)
	case jump > -maxClockJump || c.lateFrameCount == maxLateFrameCount:
		c.reference, c.lateFrameCount = reading, 0
	default:
		c.lateFrameCount++
	}
	c.frameCount, c.latest = c.frameCount+1, reading
	return nil
}

type layerInput struct {
	trackClock
	inspector h264.Inspector
	queue     *publisher.FrameQueue
}

func newClockOrigin() func(now time.Time, captureTime time.Duration) time.Time {
	var once sync.Once
	var origin time.Time
	return func(now time.Time, captureTime time.Duration) time.Time {
		once.Do(func() { origin = now.Add(-captureTime) })
		return origin
	}
}

// WriteVideo sends one H.264 access unit in Annex B. It copies data, and never waits for the network. captureTime is on
// any one clock for all layers and the audio. The SPS and PPS may come with each keyframe, or in a call of their own.
// An error means that the arguments are wrong. The layer then continues at its next keyframe.
func (p *Publisher) WriteVideo(layer int, data []byte, captureTime time.Duration) error {
	if layer < 0 || layer >= len(p.options.Layers) {
		return fmt.Errorf("layer is %d, expected an index of the %d layers", layer, len(p.options.Layers))
	}
	input := p.layers[layer]
	input.mutex.Lock()
	defer input.mutex.Unlock()
	unit, err := input.inspectFrame(data)
	if err == nil && !unit.HasPicture {
		return nil
	}
	if err == nil {
		err = input.advance(captureTime)
	}
	if err != nil {
		input.queue.MarkGap()
		return fmt.Errorf("layer %d: %w", layer, err)
	}
	p.writeFrame(input.queue, media.FirstVideoTrack, captureTime, unit.IsIDR, unit.Data)
	return nil
}

func (l *layerInput) inspectFrame(data []byte) (unit h264.AccessUnit, err error) {
	if len(data) > media.MaxFrameSize {
		return unit, fmt.Errorf("the frame has %d bytes, limit %d", len(data), media.MaxFrameSize)
	}
	if !bytes.HasPrefix(data, []byte{0, 0, 1}) && !bytes.HasPrefix(data, []byte{0, 0, 0, 1}) {
		return unit, errors.New("the frame has no start code, expected Annex B instead of length prefixes")
	}
	switch unit = l.inspector.InspectAccessUnit(bytes.Clone(data)); {
	case unit.HasBSlice:
		err = errors.New("the frame is a B-frame, expected an encoder without them")
	case unit.IsIDR && unit.LacksParameterSets:
		err = errors.New("the keyframe has no SPS and PPS, expected them in it or in an earlier call")
	}
	return unit, err
}

// WriteAudio sends one 48 kHz Opus packet, as WriteVideo sends a frame.
func (p *Publisher) WriteAudio(data []byte, captureTime time.Duration) error {
	if !p.options.HasAudio {
		return errors.New("got an audio packet, but HasAudio is false")
	}
	if len(data) == 0 || len(data) > maxAudioPacketSize {
		return fmt.Errorf("the Opus packet has %d bytes, expected 1 to %d", len(data), maxAudioPacketSize)
	}
	p.audio.mutex.Lock()
	defer p.audio.mutex.Unlock()
	if err := p.audio.advance(captureTime); err != nil {
		return fmt.Errorf("audio: %w", err)
	}
	p.writeFrame(p.layers[0].queue, media.AudioTrack, captureTime, true, bytes.Clone(data))
	return nil
}

func (p *Publisher) writeFrame(queue *publisher.FrameQueue, track media.Track, captureTime time.Duration, isKeyframe bool, data []byte) {
	now := time.Now()
	frame := source.NewFrame(track, p.getClockOrigin(now, captureTime).Add(captureTime), isKeyframe, data)
	frame.ArrivalTime = now
	queue.WriteFrame(frame)
	p.inner.Wake()
}
