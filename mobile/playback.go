package mobile

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/client"
)

// The format of the samples from Player.ReadAudio.
const (
	SampleRate   int = client.SampleRate
	ChannelCount int = client.ChannelCount
)

// VideoSink receives video ahead of its presentation time. It is called like a Listener.
type VideoSink interface {
	// OnVideo receives one H.264 access unit in Annex B. Decode every frame. Unless isDecodeOnly is true,
	// display it delayMicros from now.
	OnVideo(data []byte, captureTimeMicros, delayMicros int64, isKeyframe, isDecodeOnly bool)
}

// connectMedia sends the video to sink, or both tracks to listener if sink is nil.
func connectMedia(options *client.Options, sink VideoSink, listener Listener) {
	if sink != nil {
		options.OnVideo = func(frame client.VideoFrame) {
			delay := max(time.Until(frame.PresentationTime), 0).Microseconds()
			sink.OnVideo(frame.Data, frame.CaptureTime.UnixMicro(), delay, frame.IsKeyframe, frame.IsDecodeOnly)
		}
		return
	}
	options.OnFrame = func(frame client.Frame) {
		if frame.IsVideo {
			listener.OnVideoFrame(frame.Data, frame.CaptureTime.UnixMicro(), frame.IsKeyframe)
		} else {
			listener.OnAudioFrame(frame.Data, frame.CaptureTime.UnixMicro())
		}
	}
}

// ReadAudio returns the next sampleCount samples of each channel, at most SampleRate. They are 16-bit
// little-endian, left and right in turn. outputLatencyMicros is the time until the first of them is heard.
// The samples are silent while nothing plays, and without Options.VideoSink.
func (p *Player) ReadAudio(sampleCount int, outputLatencyMicros int64) []byte {
	return readAudio(p.viewer.ReadAudio, sampleCount, outputLatencyMicros)
}

func readAudio(read func(pcm []int16, outputLatency time.Duration), sampleCount int, outputLatencyMicros int64) []byte {
	pcm := make([]int16, min(max(sampleCount, 0), SampleRate)*ChannelCount)
	read(pcm, time.Duration(outputLatencyMicros)*time.Microsecond)
	data, _ := binary.Append(nil, binary.LittleEndian, pcm) // Only a type without a fixed size is an error.
	return data
}

// SetMaxBitrate limits the rendition. 0 removes the limit.
func (p *Player) SetMaxBitrate(bitsPerSecond int) { p.viewer.SetMaxBitrate(bitsPerSecond) }

// Pause stops all traffic, frames and sound, for example when the app goes into the background.
func (p *Player) Pause() { p.viewer.Pause() }

// Resume ends a Pause. Playback starts again near the live edge, with a keyframe.
func (p *Player) Resume() { p.viewer.Resume() }

// Prepare stops playing and holds the show's newest keyframe, or renews a preparation that has ended.
func (p *Player) Prepare() { p.viewer.Prepare() }

// Play ends a preparation. It delivers the held keyframe, if there is one, and joins the show.
func (p *Player) Play() { p.viewer.Play() }
