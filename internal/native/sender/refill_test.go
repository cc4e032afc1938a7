package sender

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// newResumedPeer returns a peer that lacks the latest missingCount frames of a video track.
func newResumedPeer(missingCount int) *testPeer {
	const frameCount = 59
	continuation := chunk.Continuation{AcceptsBundles: true}
	continuation.Next[media.FirstVideoTrack] = newVideoFrame(frameCount - missingCount).Position
	return newTestPeer(Config{Stream: newTestStream(frameCount), RTT: 20 * time.Millisecond, Continuation: continuation.Append(nil)})
}

func TestBacklogIsMeteredOnlyWhileTheBufferHasTimeForRepairs(t *testing.T) {
	for name, test := range map[string]struct {
		missingCount       int
		minCount, maxCount uint64
	}{
		"a usual gap": {10, 2, 6},
		"a long gap":  {30, 9, 30},
	} {
		peer := newResumedPeer(test.missingCount)
		peer.pollFor(t, 50*time.Millisecond)
		if count := peer.sender.statistics.FrameCount; count < test.minCount || count > test.maxCount {
			t.Errorf("%s: %d frames after 50 ms, expected %d to %d", name, count, test.minCount, test.maxCount)
		}
	}
}

func TestMeteredBacklogGainsOnRealTime(t *testing.T) {
	const missingCount = 10
	peer := newResumedPeer(missingCount)
	peer.pollFor(t, missingCount*testFrameInterval*4/5)
	if count := peer.sender.statistics.FrameCount; count != missingCount {
		t.Errorf("%d frames after four fifths of their duration, expected %d", count, missingCount)
	}
}
