package sender

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

func TestLiveAudioDoesNotWaitForOldVideo(t *testing.T) {
	for _, bitrate := range []int{300_000, 3_000_000, 20_000_000} {
		for _, limits := range []congestion.ServiceLimits{{}, {MaxBitrate: 1, SuspensionBitrate: 1}} {
			if lag := measureAudioLag(t, bitrate, limits); lag > 120*time.Millisecond {
				t.Errorf("at %d bit/s with %+v, audio trails by %v, expected at most 120ms", bitrate, limits, lag)
			}
		}
	}
}

// measureAudioLag resumes a viewer who lacks 100 ms of audio and 9 s of video, 1.7 s into a GOP.
func measureAudioLag(t *testing.T, bitrate int, limits congestion.ServiceLimits) (maxLag time.Duration) {
	const packetDuration = 20 * time.Millisecond
	stream, showTime := media.NewStream(), 9700*time.Millisecond
	videoCount, audioCount := 0, 0
	appendFrames := func() {
		for ; time.Duration(videoCount)*testFrameInterval <= showTime; videoCount++ {
			stream.Append(newVideoFrame(videoCount))
		}
		for ; time.Duration(audioCount)*packetDuration <= showTime; audioCount++ {
			stream.Append(&media.Frame{
				Track: media.AudioTrack, Keyframe: true, Generation: testGeneration, Data: frameData[:160],
				Position:    media.Position(testGeneration + audioCount),
				CaptureTime: int64(audioCount) * packetDuration.Microseconds(),
			})
		}
	}
	appendFrames()
	continuation := chunk.Continuation{
		VideoCaptureTime: newVideoFrame(10).CaptureTime,
		Path:             chunk.PathStatus{RTT: 60 * time.Millisecond, Bitrate: bitrate},
	}
	continuation.Next[media.AudioTrack] = media.Position(testGeneration + audioCount - 5)
	continuation.Next[media.FirstVideoTrack] = testGeneration + 11
	p := newTestPeer(Config{Stream: stream, Continuation: continuation.Append(nil)})
	p.sender.SetServiceLimits(limits)
	for range 150 {
		p.pollFor(t, packetDuration)
		p.sendFeedback(chunk.Feedback{Bitmap: allReceived})
		showTime += packetDuration
		appendFrames()
		unsentCount := testGeneration + audioCount - int(p.sender.schedule.(*viewerSchedule).audio.next)
		maxLag = max(maxLag, time.Duration(unsentCount)*packetDuration)
	}
	return maxLag
}
