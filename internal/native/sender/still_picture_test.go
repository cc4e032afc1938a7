package sender

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

func TestJoinerOfAStillPictureGetsLiveAudio(t *testing.T) {
	const frameInterval, frameCount = 40 * time.Millisecond, 750
	stream, startTime := media.NewStream(), time.Unix(1_800_000_000, 0)
	for index := range frameCount {
		now := startTime.Add(time.Duration(index) * frameInterval)
		for _, track := range []media.Track{media.AudioTrack, media.FirstVideoTrack} {
			if track == media.AudioTrack || index < 45 {
				stream.Append(&media.Frame{
					Track: track, Generation: 1, Position: media.Position(1 + index), Data: []byte{1},
					Keyframe: index == 0 || track == media.AudioTrack, CaptureTime: now.UnixMicro(), ArrivalTime: now,
				})
			}
		}
	}
	schedule := newViewerSchedule(stream, &chunk.Continuation{})
	schedule.targetTrack = media.FirstVideoTrack
	if first := schedule.takeVideo(0).frame; first != stream.GetLatestKeyframe(media.FirstVideoTrack) {
		t.Fatalf("first video frame = %+v, expected the cached keyframe", first)
	}
	schedule.takeVideo(0)
	first, latest := schedule.takeAudio().frame, stream.GetLatest(media.AudioTrack)
	if age := latest.CaptureOffset() - first.CaptureOffset(); age > time.Second {
		t.Errorf("the first audio frame is %v old, expected at most 1s", age)
	}
}
