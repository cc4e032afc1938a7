package relaylink

import (
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// restoreDelay is how long a rendition's priority must suffice before it is sent again. Its viewers freeze each time
	// that it ends, and the threshold of a full link oscillates with a period of about 5 s.
	restoreDelay = 10 * time.Second
	// renditionTimeout is how far a rendition may trail the newest one before it counts as inactive.
	renditionTimeout = time.Second
)

// renditionFilter selects the video tracks of one show that a link carries. The highest rendition has the show's
// priority, and each halving of the bitrate adds one unit, because it serves the same audience with half the bytes.
type renditionFilter struct {
	// withheldTimes holds, for each withheld track, when its priority was last too low. It is zero for the others.
	withheldTimes [media.TrackCount]time.Time
}

func (f *renditionFilter) isWithheld(track media.Track) bool { return !f.withheldTimes[track].IsZero() }

// update withholds the renditions that do not make up for deficit, the amount by which the show's priority is below the
// link's threshold. It never withholds the lowest, and reports whether that one has to be suspended. A restored
// rendition continues at a new keyframe, to which update moves nextPositions.
func (f *renditionFilter) update(
	now time.Time, stream *media.Stream, deficit float64, nextPositions *[media.TrackCount]media.Position,
) (isSuspended bool) {
	if deficit <= 0 && *f == (renditionFilter{}) {
		return false
	}
	// The stream's writer changes the bitrates concurrently, so each is read once.
	var bitrates trackBitrates
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		bitrates[track] = stream.GetBitrate(track)
	}
	lowestBitrate, highestBitrate := bitrates.findRange(stream)
	maxBitrate := float64(highestBitrate) / math.Exp2(deficit)
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		bitrate, keyframe := bitrates[track], stream.GetLatestKeyframe(track)
		switch isLowest := bitrate <= lowestBitrate; {
		case !isLowest && float64(bitrate) > maxBitrate:
			if !f.isWithheld(track) {
				requestLowerKeyframes(stream, bitrate)
			}
			f.withheldTimes[track] = now
		case !f.isWithheld(track) || keyframe == nil || now.Sub(keyframe.ArrivalTime) > MaxHopDelay:
		case isLowest || now.Sub(f.withheldTimes[track]) >= restoreDelay:
			f.withheldTimes[track] = time.Time{}
			nextPositions[track] = max(nextPositions[track], keyframe.Position)
		}
	}
	return deficit > 0 && float64(lowestBitrate) >= maxBitrate
}

type trackBitrates [media.TrackCount]int

// findRange returns the lowest bitrate of the active renditions, and the highest of all, which a link above
// may withhold. Both are 0 without video.
func (b *trackBitrates) findRange(stream *media.Stream) (lowest, highest int) {
	newestOffset, _ := stream.NewestCaptureOffset(media.FirstVideoTrack, media.LastVideoTrack)
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		bitrate, latest := b[track], stream.GetLatest(track)
		highest = max(highest, bitrate)
		isActive := bitrate > 0 && latest != nil && newestOffset-latest.CaptureOffset() <= renditionTimeout
		if isActive && (lowest == 0 || bitrate < lowest) {
			lowest = bitrate
		}
	}
	return lowest, highest
}

// requestLowerKeyframes lets the viewers of the rendition with bitrate change to a lower one before its GOP ends.
func requestLowerKeyframes(stream *media.Stream, bitrate int) {
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		if other := stream.GetBitrate(track); other > 0 && other < bitrate {
			stream.RequestKeyframe(track)
		}
	}
}
