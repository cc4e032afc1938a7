package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// renditionTimeout is how far a rendition may trail the newest one before it counts as inactive.
	renditionTimeout = time.Second
	// keyframesPerSecondOfData estimates a bitrate from a keyframe until the cache has measured one.
	keyframesPerSecondOfData = 4
)

// PickRendition returns the active rendition with the highest bitrate of at most maxBitrate, in bits
// per second, or else the one with the lowest. ok is false if no rendition has a cached keyframe.
func PickRendition(stream *media.Stream, maxBitrate int) (track media.Track, ok bool) {
	newestTime, _ := getNewestCaptureTime(stream, media.FirstVideoTrack, media.LastVideoTrack)
	bestBitrate := 0
	for candidate := media.FirstVideoTrack; candidate <= media.LastVideoTrack; candidate++ {
		latest := stream.GetLatest(candidate)
		if latest == nil || stream.GetLatestKeyframe(candidate) == nil || newestTime-getCaptureTime(latest) > renditionTimeout {
			continue
		}
		bitrate := estimateBitrate(stream, candidate)
		if !ok || bitrate > bestBitrate && bitrate <= maxBitrate || bitrate < bestBitrate && bestBitrate > maxBitrate {
			track, bestBitrate, ok = candidate, bitrate, true
		}
	}
	return track, ok
}

func estimateBitrate(stream *media.Stream, track media.Track) int {
	if bitrate := stream.GetBitrate(track); bitrate > 0 {
		return bitrate
	}
	if keyframe := stream.GetLatestKeyframe(track); keyframe != nil {
		return 8 * len(keyframe.Data) * keyframesPerSecondOfData
	}
	return 0
}

// getNewestCaptureTime covers the tracks from first to last inclusive. ok is false if all are empty.
func getNewestCaptureTime(stream *media.Stream, first, last media.Track) (newest time.Duration, ok bool) {
	for track := first; track <= last; track++ {
		if latest := stream.GetLatest(track); latest != nil && (!ok || getCaptureTime(latest) > newest) {
			newest, ok = getCaptureTime(latest), true
		}
	}
	return newest, ok
}

func getCaptureTime(frame *media.Frame) time.Duration {
	return time.Duration(frame.CaptureTime) * time.Microsecond
}
