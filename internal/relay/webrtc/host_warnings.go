package webrtc

import (
	"log/slog"
	"time"

	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

// hostWarningInterval is the least time between two equal warnings about one host.
const hostWarningInterval = time.Minute

var hostWarnings = [...]struct {
	message   string
	readTotal func(rtpmedia.ReceiverStatistics) uint64
}{
	{"the host's video frames are dropped up to its next keyframe: a packet was not retransmitted, " +
		"a frame exceeds 2 MiB, or the SPS or PPS is missing",
		func(s rtpmedia.ReceiverStatistics) uint64 { return s.DroppedFrameCount }},
	{"the host's packets are malformed, or have a payload type or SSRC that the answer does not list",
		func(s rtpmedia.ReceiverStatistics) uint64 { return s.MalformedPacketCount + s.UnknownPacketCount }},
	{"the host's GOP exceeds 4 MiB or 2,048 frames, so new viewers wait for its next keyframe: " +
		"set the keyframe interval to 2 s (ffmpeg: -g 60)",
		func(s rtpmedia.ReceiverStatistics) uint64 { return s.LongGOPCount }},
	{"the host's Opus packets are too large for WHEP viewers: lower the audio bitrate or the packet duration " +
		"(ffmpeg: -b:a 128k -frame_duration 20)",
		func(s rtpmedia.ReceiverStatistics) uint64 { return s.OversizedAudioCount }},
	{"the host's H.264 video is not 8-bit 4:2:0, so phones cannot decode it: set the pixel format " +
		"(ffmpeg: -pix_fmt yuv420p; GStreamer: video/x-raw,format=I420; OBS: Color Format NV12)",
		func(s rtpmedia.ReceiverStatistics) uint64 { return s.UnsupportedKeyframeCount }},
}

// hostWarningState holds the last log line of each entry of hostWarnings.
type hostWarningState [len(hostWarnings)]struct {
	total   uint64
	logTime time.Time
}

func (s *session) logHostWarnings(now time.Time, current rtpmedia.ReceiverStatistics) {
	for index, warning := range hostWarnings {
		last := &s.hostWarnings[index]
		if total := warning.readTotal(current); total > last.total && now.Sub(last.logTime) >= hostWarningInterval {
			last.total = total
			last.logTime = now
			s.logEvent(slog.LevelWarn, warning.message, "total", total)
		}
	}
}
