package congestion

import "github.com/liverelay/liverelay/internal/media"

// keyframesPerSecondOfData estimates a bitrate from a keyframe until the cache has measured one.
const keyframesPerSecondOfData = 4

// PickRendition returns the active rendition with the highest bitrate of at most maxBitrate, in bits
// per second, or else the one with the lowest. ok is false if no rendition has a cached keyframe.
func PickRendition(stream *media.Stream, maxBitrate int) (track media.Track, ok bool) {
	return pickAcceptedRendition(stream, maxBitrate, func(*media.Frame) bool { return true })
}

func pickAcceptedRendition(stream *media.Stream, maxBitrate int, acceptsKeyframe func(*media.Frame) bool) (track media.Track, ok bool) {
	bestBitrate := 0
	for candidate := media.FirstVideoTrack; candidate <= media.LastVideoTrack; candidate++ {
		keyframe := stream.GetLatestKeyframe(candidate)
		if keyframe == nil || stream.IsWithdrawn(candidate) || stream.HasRenditionStopped(candidate) || !acceptsKeyframe(keyframe) {
			continue
		}
		bitrate := EstimateBitrate(stream, candidate)
		if !ok || bitrate > bestBitrate && bitrate <= maxBitrate || bitrate < bestBitrate && bestBitrate > maxBitrate {
			track, bestBitrate, ok = candidate, bitrate, true
		}
	}
	return track, ok
}

func EstimateBitrate(stream *media.Stream, track media.Track) int {
	if bitrate := stream.GetBitrate(track); bitrate > 0 {
		return bitrate
	}
	if keyframe := stream.GetLatestKeyframe(track); keyframe != nil {
		return 8 * len(keyframe.Data) * keyframesPerSecondOfData
	}
	return 0
}
