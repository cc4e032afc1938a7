package rtpmedia

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

// measureHostDelays publishes three layers, whose keyframes coincide, over an uplink with an RTT of 50 ms. It returns the
// longest time from capture to arrival of the audio and of the first layer's video, after 5 s.
func measureHostDelays(t *testing.T, uplinkKbps float64) (audioDelay, videoDelay time.Duration) {
	layer := func(kbps float64, keyframeSize int) source.SyntheticOptions {
		return source.SyntheticOptions{Kbps: kbps, GOP: time.Second, MinKeyframeBytes: keyframeSize, MaxKeyframeBytes: keyframeSize}
	}
	s, parameters := newSimulation(t, layer(2000, 60_000)), newTestParameters()
	s.joinViewer(parameters, link.Parameters{RTT: 50 * time.Millisecond, DownKbps: uplinkKbps, BufferBytes: 1_000_000}, 1)
	s.sender = NewHostSender(s.Now(), parameters, s.stream, HostOptions{MaxPacketSize: 1200})
	s.isSenderPaused = true
	senders, others := []*Sender{s.sender}, []*simulation{newSimulation(t, layer(800, 24_000)), newSimulation(t, layer(250, 8000))}
	for _, other := range others {
		parameters.Audio.Enabled, parameters.Video.TransportCC = false, false
		parameters.Video.SSRC += 100
		parameters.Video.PayloadType = 35 // The receiver ignores these layers.
		senders = append(senders, NewHostSender(s.Now(), parameters, other.stream, HostOptions{MaxPacketSize: 1200}))
	}
	for step := range 20_000 {
		frameCount := len(s.received.tracks[media.FirstVideoTrack])
		s.runFor(time.Millisecond)
		if step > 5000 && len(s.received.tracks[media.FirstVideoTrack]) > frameCount {
			sent := s.stream.GetFrame(media.FirstVideoTrack, media.Position(s.generation)+media.Position(frameCount))
			videoDelay = max(videoDelay, s.Now().Sub(sent.ArrivalTime))
		}
		for _, other := range others {
			other.runFor(time.Millisecond)
		}
		PollHostLayers(s.Now(), s.downlink, senders)
	}
	for _, frame := range s.received.tracks[media.AudioTrack][250:] {
		captureTime := time.UnixMicro(int64(binary.BigEndian.Uint64(frame.Data[len(frame.Data)-8:])))
		audioDelay = max(audioDelay, frame.ArrivalTime.Sub(captureTime))
	}
	t.Logf("uplink of %.0f kbit/s: audio within %v, video within %v, estimate %d kbit/s",
		uplinkKbps, audioDelay, videoDelay, s.sender.GetStatistics().Bitrate/1000)
	return audioDelay, videoDelay
}

func TestKeyframesDoNotHoldUpTheAudioOnAHostsUplink(t *testing.T) {
	const transitTime, keyframeBits = 25 * time.Millisecond, 8 * 92_000
	idleAudioDelay, _ := measureHostDelays(t, 1e6)
	for _, uplinkKbps := range []float64{6000, 8000, 12_000, 50_000} {
		audioDelay, videoDelay := measureHostDelays(t, uplinkKbps)
		keyframeTime := time.Duration(keyframeBits / min(uplinkKbps, 20_000) * float64(time.Millisecond))
		requireBetween(t, "audio queueing", audioDelay-idleAudioDelay, 0, keyframeTime/2)
		requireBetween(t, "video delay", videoDelay, transitTime, transitTime+keyframeTime*3/2)
	}
}
