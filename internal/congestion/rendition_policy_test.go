package congestion

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

func TestOnlyADowngradeForThePathDelaysTheUpgrade(t *testing.T) {
	const topTrack, lowTrack, fastBitrate = media.FirstVideoTrack, media.FirstVideoTrack + 1, 30_000_000
	for _, wasMissing := range []bool{false, true} {
		stream, path := media.NewStream(), NewEstimator(Path{})
		appendKeyframe := func(track media.Track, size int) {
			stream.Append(&media.Frame{Track: track, Keyframe: true, Generation: 1, Position: 1, Data: make([]byte, size)})
		}
		appendKeyframe(lowTrack, 5000)
		viewer, expected := Viewer{Track: topTrack, AvailableBitrate: fastBitrate, Path: &path}, topTrack
		if !wasMissing {
			appendKeyframe(topTrack, 50_000)
			viewer.AvailableBitrate, expected = 500_000, lowTrack
		}
		var policy RenditionPolicy
		viewer.Track, _ = policy.PickTarget(0, stream, viewer)
		appendKeyframe(topTrack, 50_000)
		viewer.AvailableBitrate = fastBitrate
		if track, _ := policy.PickTarget(time.Second, stream, viewer); viewer.Track != lowTrack || track != expected {
			t.Errorf("wasMissing = %v: tracks = %d, %d, expected %d, %d", wasMissing, viewer.Track, track, lowTrack, expected)
		}
	}
}
