package rtpmedia

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

// One track's encoder takes a second to load, and then delivers that second in a burst.
func TestTrackThatStartsWithABurstIsInSyncFromItsFirstFrame(t *testing.T) {
	for _, lateTrack := range []media.Track{media.AudioTrack, media.FirstVideoTrack} {
		s := newSimulation(t, source.SyntheticOptions{})
		unsignaled := newTestParameters()
		unsignaled.Video.SSRC = 0 // As with simulcast.
		s.joinViewer(unsignaled, link.Parameters{RTT: 20 * time.Millisecond}, 1)
		s.sender = NewHostSender(s.Now(), newTestParameters(), s.stream, HostOptions{MaxPacketSize: 1200})
		s.tracks[lateTrack].delay = time.Hour
		s.runFor(time.Second)
		s.tracks[lateTrack].delay = 0
		s.runFor(3 * time.Second)
		for _, frames := range s.received.tracks[:2] {
			requireBetween(t, "received frames", len(frames), 115, 200)
			for index, frame := range frames {
				elapsed := frame.Track.ConvertToMicroseconds(int64(frame.Timestamp - frames[0].Timestamp))
				shift := time.UnixMicro(frame.CaptureTime - elapsed).Sub(testStartTime)
				if shift.Abs() > 50*time.Millisecond {
					t.Errorf("late track %d: frame %d of track %d is shifted by %v, expected at most 50ms", lateTrack, index, frame.Track, shift)
					break
				}
			}
		}
	}
}
