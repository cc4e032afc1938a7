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
	//go:embed clip/demo-start.h264
	demoStartVideoFile []byte
	//go:embed clip/demo.ogg
	demoAudioFile []byte
)

// The settings of clip/generate.sh.
const (
	demoDuration  = 10 * time.Second
	demoFrameRate = 30
)

var (
	loadDemo           = sync.OnceValue(func() *Demo { return NewClip(demoVideoFile, demoAudioFile) })
	loadDemoStartVideo = sync.OnceValue(func() clipVideo { return splitAccessUnits(demoStartVideoFile) })
)

type clipFrame struct {
	data       []byte
	isKeyframe bool
}

// clipVideo loops, and starts with a keyframe.
type clipVideo []clipFrame

// findKeyframe returns the first index of a keyframe from index on.
func (v clipVideo) findKeyframe(index int) int {
	for index%len(v) != 0 && !v[index%len(v)].isKeyframe {
		index++
	}
	return index
}

func (v clipVideo) buildFrame(index int, captureTime time.Time) *media.Frame {
	frame := v[index%len(v)]
	return NewFrame(media.FirstVideoTrack, captureTime, frame.isKeyframe, frame.data)
}

func getVideoOffset(index int) time.Duration {
	return time.Duration(float64(index) / demoFrameRate * float64(time.Second))
}

// splitAccessUnits requires one slice in each access unit.
func splitAccessUnits(annexB []byte) (frames clipVideo) {
	var frame []byte
	for unit := range h264.SplitNALUnits(annexB) {
		if frame = h264.AppendNALUnit(frame, unit); h264.GetNALType(unit).IsSlice() {
			frames, frame = append(frames, clipFrame{frame, h264.GetNALType(unit) == h264.NALIDR}), nil
		}
	}
	return frames
}

// SplitOpusPackets requires one packet in each Ogg page.
func SplitOpusPackets(ogg []byte) (packets [][]byte) {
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

// Demo loops the embedded clip: 720p30 Constrained Baseline H.264 with a 1 s GOP, and Opus.
type Demo struct {
	video clipVideo
	audio [][]byte
	// startTime is the capture time of index 0. The indexes keep counting across loops.
	startTime              time.Time
	videoIndex, audioIndex int
}

// NewDemo returns the demo clip at its first frame.
func NewDemo() *Demo { return new(*loadDemo()) }

// NewClip returns a Demo of other files, which must have the frame rate, duration and packetization of clip/generate.sh.
func NewClip(annexB, ogg []byte) *Demo {
	return &Demo{video: splitAccessUnits(annexB), audio: SplitOpusPackets(ogg)}
}

// Restart implements Source. It skips to the clip's next keyframe.
func (d *Demo) Restart(now time.Time) {
	d.videoIndex = d.video.findKeyframe(d.videoIndex)
	offset := getVideoOffset(d.videoIndex)
	d.audioIndex, d.startTime = int(offset/AudioPacketDuration), now.Add(-offset)
}

// ReadFrame implements Source.
func (d *Demo) ReadFrame(now time.Time) (frame *media.Frame, captureTime time.Time) {
	videoOffset, audioOffset := getVideoOffset(d.videoIndex), time.Duration(d.audioIndex)*AudioPacketDuration
	switch captureTime = d.startTime.Add(min(videoOffset, audioOffset)); {
	case captureTime.After(now):
	case audioOffset < videoOffset:
		frame = NewFrame(media.AudioTrack, captureTime, true, d.audio[d.audioIndex%len(d.audio)])
		d.audioIndex++
	default:
		frame = d.video.buildFrame(d.videoIndex, captureTime)
		d.videoIndex++
	}
	return frame, captureTime
}

// RequestKeyframe implements Source. A recorded clip has only its scheduled keyframes.
func (*Demo) RequestKeyframe() {}

// HasAudio implements Source.
func (*Demo) HasAudio() bool { return true }
