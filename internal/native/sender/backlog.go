package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// EstimateBacklog returns the duration of the cached video that a viewer with encodedContinuation gets at its start.
func EstimateBacklog(stream *media.Stream, encodedContinuation []byte) time.Duration {
	continuation, _ := chunk.ParseContinuation(encodedContinuation) // An invalid one has no positions.
	var keyframeAge time.Duration
	for track := media.LastVideoTrack; track >= media.FirstVideoTrack; track-- {
		latest, keyframe := stream.GetLatest(track), stream.GetLatestKeyframe(track)
		if latest == nil || keyframe == nil {
			continue
		}
		if continuation.Next[track] > latest.Position {
			return 0
		}
		next := stream.GetFrame(track, continuation.Next[track])
		if next != nil && latest.CaptureOffset()-next.CaptureOffset() <= maxContinuationGap {
			return latest.CaptureOffset() - next.CaptureOffset()
		}
		keyframeAge = max(keyframeAge, latest.CaptureOffset()-keyframe.CaptureOffset())
	}
	return keyframeAge
}
