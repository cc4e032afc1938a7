package source

import (
	"bytes"
	_ "embed"
	"fmt"
	"sync"
	"time"

	"github.com/pion/webrtc/v4/pkg/media/oggreader"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

//go:generate sh clip/generate.sh

var (
	//go:embed clip/demo.h264
	demoVideoFile []byte
	//go:embed clip/demo.ogg
	demoAudioFile []byte
)

// The settings of clip/generate.sh.
const (
	demoDuration      = 10 * time.Second
	demoFrameRate     = 30
	demoGOPFrameCount = 60
)

var loadDemo = sync.OnceValue(func() *Demo { return NewClip(demoVideoFile, demoAudioFile) })

// splitAccessUnits requires one slice in each access unit.
func splitAccessUnits(annexB []byte) (frames [][]byte) {
	var frame []byte
	for unit := range h264.SplitNALUnits(annexB) {
		if frame = h264.AppendNALUnit(frame, unit); h264.GetNALType(unit).IsSlice() {
			frames, frame = append(frames, frame), nil
		}
	}
	return frames
}

// splitOpusPackets requires one packet in each Ogg page.
func splitOpusPackets(ogg []byte) (packets [][]byte) {
	reader, _, err := oggreader.NewWith(bytes.NewReader(ogg))
	for err == nil && len(packets) < int(demoDuration/AudioPacketDuration) {
		var page []byte
		if page, _, err = reader.ParseNextPage(); !bytes.HasPrefix(page, []byte("OpusTags")) {
			packets = append(packets, page)
		}
	}
	if err != nil {
		panic(fmt.Errorf("source: Ogg file of a clip: %w", err))
	}
	return packets
}

// Demo loops the embedded clip: 720p30 Constrained Baseline H.264 with a 2 s GOP, and Opus.
type Demo struct {
	video, audio [][]byte
	// startTime is the capture time of index 0. The indexes keep counting across loops.
	startTime              time.Time
	videoIndex, audioIndex int
}

// NewDemo returns the demo clip at its first frame.
func NewDemo() *Demo { return new(*loadDemo()) }

// NewClip returns a Demo of other files, which must have the settings of clip/generate.sh.
func NewClip(annexB, ogg []byte) *Demo {
	return &Demo{video: splitAccessUnits(annexB), audio: splitOpusPackets(ogg)}
}

// Restart implements Source. It skips to the clip's next keyframe.
func (d *Demo) Restart(now time.Time) {
	d.videoIndex = (d.videoIndex + demoGOPFrameCount - 1) / demoGOPFrameCount * demoGOPFrameCount
	d.audioIndex = int(d.getVideoOffset() / AudioPacketDuration)
	d.startTime = now.Add(-d.getVideoOffset())
}

func (d *Demo) getVideoOffset() time.Duration {
	return time.Duration(float64(d.videoIndex) / demoFrameRate * float64(time.Second))
}

// ReadFrame implements Source.
func (d *Demo) ReadFrame(now time.Time) (*media.Frame, time.Time) {
	track, index, frames, offset := media.FirstVideoTrack, &d.videoIndex, d.video, d.getVideoOffset()
	if audioOffset := time.Duration(d.audioIndex) * AudioPacketDuration; audioOffset < offset {
		track, index, frames, offset = media.AudioTrack, &d.audioIndex, d.audio, audioOffset
	}
	captureTime := d.startTime.Add(offset)
	if captureTime.After(now) {
		return nil, captureTime
	}
	frame := NewFrame(track, captureTime, track == media.AudioTrack || *index%demoGOPFrameCount == 0, frames[*index%len(frames)])
	*index++
	return frame, captureTime
}

// RequestKeyframe implements Source. A recorded clip has only its scheduled keyframes.
func (*Demo) RequestKeyframe() {}

// HasAudio implements Source.
func (*Demo) HasAudio() bool { return true }
