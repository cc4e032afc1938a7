package congestion

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

// maxRenditionSkew is how much later than another rendition's the first keyframe of a Baseline one may reach a relay.
const maxRenditionSkew = 300 * time.Millisecond

// PickDecodableRendition is PickRendition, but among the Baseline renditions if isBaselineOnly. A show without one
// gets no such restriction, because many decoders exceed what their SDP offers state (journal/codecs.md).
func PickDecodableRendition(stream *media.Stream, maxBitrate int, isBaselineOnly bool) (track media.Track, ok bool) {
	track, ok = PickRendition(stream, maxBitrate)
	if !ok || !isBaselineOnly {
		return track, ok
	}
	keyframe, latest := stream.GetLatestKeyframe(track), stream.GetLatest(track)
	if keyframe == nil || latest == nil { // The writer has just emptied the track.
		return 0, false
	}
	if isBaseline(keyframe) {
		return track, true
	}
	if baselineTrack, ok := pickAcceptedRendition(stream, maxBitrate, isBaseline); ok {
		return baselineTrack, true
	}
	return track, stream.GetKeyframeInterval(track) > 0 || latest.ArrivalTime.Sub(keyframe.ArrivalTime) >= maxRenditionSkew
}

func isBaseline(keyframe *media.Frame) bool { return !h264.ExceedsBaseline(keyframe.Data) }
