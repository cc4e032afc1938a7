// Package phoneencoder models a phone's encoders for tests of a publisher, and scores what arrives of their frames.
package phoneencoder

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
	"github.com/liverelay/liverelay/internal/media/source"
)

const (
	frameInterval = time.Second / 30
	gopFrameCount = 60
	// A keyframe has keyframeGain mean frames, and the sizes of frames vary by sizeSigma.
	keyframeGain = 6
	sizeSigma    = 0.2
	// The bitrate follows its target with the time constant reactionTime, and repays an excess over repaymentFrameCount.
	reactionTime        = 300 * time.Millisecond
	repaymentFrameCount = 30
	// audioPacketSize is 48 kbit/s.
	audioPacketSize = 120
	labelFormat     = "%01x %08x %016x."
	labelSize       = 28
)

// Label is the end of each frame. Layer is 0 for audio.
type Label struct {
	Layer, Number int
	CaptureTime   time.Time
}

// ReadLabel returns the label of a frame of an Encoder.
func ReadLabel(data []byte) (label Label, err error) {
	var micros int64
	_, err = fmt.Sscanf(string(data[max(len(data)-labelSize, 0):]), labelFormat, &label.Layer, &label.Number, &micros)
	label.CaptureTime = time.UnixMicro(micros)
	return label, err
}

func buildFrame(header []byte, size int, label Label) []byte {
	padding := bytes.Repeat([]byte{0xaa}, max(size-len(header)-labelSize, 0))
	return fmt.Appendf(slices.Concat(header, padding), labelFormat, label.Layer, label.Number, label.CaptureTime.UnixMicro())
}

// getHeaders returns the demo's keyframe and its next frame, each up to the end of the first slice's header.
var getHeaders = sync.OnceValue(func() map[bool][]byte {
	headers, demo := map[bool][]byte{}, source.NewDemo()
	for demo.Restart(time.Time{}); len(headers) < 2; {
		frame, _ := demo.ReadFrame(time.Now())
		for unit := range h264.SplitNALUnits(frame.Data) {
			if nalType := h264.GetNALType(unit); frame.Track.IsVideo() && nalType.IsSlice() {
				headers[frame.Keyframe] = h264.AppendNALUnit(headers[frame.Keyframe], unit[:min(len(unit), 16)])
				break
			} else if frame.Track.IsVideo() && (nalType == h264.NALSPS || nalType == h264.NALPPS) {
				headers[frame.Keyframe] = h264.AppendNALUnit(headers[frame.Keyframe], unit)
			}
		}
	}
	return headers
})

type layer struct {
	target, bitrate, excessSize float64
	frameCount, gopIndex        int
}

// Encoder produces frames whose headers are H.264 and Opus, and whose content is padding. It is safe for concurrent use.
type Encoder struct {
	mutex                sync.Mutex
	random               *rand.Rand
	layers               []layer
	videoTime, audioTime time.Time
	audioCount           int
}

// New returns an Encoder whose layers are paused.
func New(now time.Time, layerCount int, seed uint64) *Encoder {
	return &Encoder{random: rand.New(rand.NewPCG(seed, 0)), layers: make([]layer, layerCount), videoTime: now, audioTime: now}
}

// SetBitrate takes bits per second. 0 pauses the layer.
func (e *Encoder) SetBitrate(layer, bitrate int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.layers[layer].target == 0 {
		e.layers[layer].bitrate = float64(bitrate)
	}
	e.layers[layer].target = float64(bitrate)
}

// RequestKeyframe makes the layer's next frame a keyframe.
func (e *Encoder) RequestKeyframe(layer int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.layers[layer].gopIndex = 0
}

// EncodeFrames passes the frames that are due to write. Their ArrivalTime is the capture time.
func (e *Encoder) EncodeFrames(now time.Time, write func(layer int, frame *media.Frame)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for ; !e.audioTime.After(now); e.audioTime, e.audioCount = e.audioTime.Add(source.AudioPacketDuration), e.audioCount+1 {
		const celtHeader = 0xf8 // One frame of 20 ms.
		write(0, source.NewFrame(media.AudioTrack, e.audioTime, true, buildFrame([]byte{celtHeader}, audioPacketSize, Label{0, e.audioCount, e.audioTime})))
	}
	for ; !e.videoTime.After(now); e.videoTime = e.videoTime.Add(frameInterval) {
		for index := range e.layers {
			if l := &e.layers[index]; l.target > 0 {
				isKeyframe := l.gopIndex == 0
				data := buildFrame(getHeaders()[isKeyframe], l.drawFrameSize(e.random), Label{index, l.frameCount, e.videoTime})
				l.frameCount, l.gopIndex = l.frameCount+1, (l.gopIndex+1)%gopFrameCount
				write(index, source.NewFrame(media.FirstVideoTrack, e.videoTime, isKeyframe, data))
			}
		}
	}
}

func (l *layer) drawFrameSize(random *rand.Rand) int {
	l.bitrate += (l.target - l.bitrate) * float64(frameInterval) / float64(reactionTime)
	meanSize := l.bitrate / 8 * frameInterval.Seconds()
	size := max(meanSize-l.excessSize/repaymentFrameCount, meanSize/4)
	if l.gopIndex == 0 {
		size = keyframeGain * meanSize
	}
	size *= math.Exp(sizeSigma * random.NormFloat64())
	l.excessSize += size - meanSize
	return int(size)
}
