package relaylink

import (
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	// restoreDelay is how long a show's priority must suffice before its higher renditions return. The threshold of a
	// full link oscillates with a period of about 5 s.
	restoreDelay = 10 * time.Second
	// maxHandoverDuration is how long higher renditions continue while the host answers a keyframe request.
	maxHandoverDuration = 400 * time.Millisecond
)

// renditionFilter reduces a show to its lowest rendition on a full link. See journal/late-trees.md.
type renditionFilter struct {
	isWithheld [media.TrackCount]bool
	// lowestTrack is the rendition that remains. deficitTime is when the show's priority was last too low.
	lowestTrack media.Track
	deficitTime time.Time
	// Withheld tracks end before the first keyframe of lowestTrack after handoverStart, so that their viewers miss no
	// frame, and at the latest before handoverEnd. Both are capture offsets.
	handoverStart, handoverEnd time.Duration
}

// update takes the amount by which the show's priority is below the link's threshold, and reports whether the lowest
// rendition has to be suspended too. Each halving of the bitrate makes up for one unit, because the same audience then
// needs half the bytes.
func (f *renditionFilter) update(now time.Time, stream *media.Stream, deficit float64) (isSuspended bool) {
	isReduced := f.isWithheld != [media.TrackCount]bool{}
	if deficit <= 0 && !isReduced {
		return false
	}
	f.lowestTrack, _ = congestion.PickRendition(stream, 0)
	lowestBitrate := stream.GetBitrate(f.lowestTrack)
	if deficit <= 0 || !f.lowestTrack.IsVideo() || lowestBitrate == 0 {
		return deficit > 0
	}
	f.deficitTime = now
	totalBitrate := lowestBitrate
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		if track != f.lowestTrack && stream.GetLatest(track) != nil {
			totalBitrate += stream.GetBitrate(track)
			f.isWithheld[track] = true
		}
	}
	if !isReduced && totalBitrate > lowestBitrate {
		f.handoverStart, _ = stream.NewestCaptureOffset(media.FirstVideoTrack, media.LastVideoTrack)
		f.handoverEnd = f.handoverStart + maxHandoverDuration
		stream.RequestKeyframe(f.lowestTrack)
	}
	return deficit > math.Log2(float64(totalBitrate)/float64(lowestBitrate))
}

// restoreTracks continues each track that may return at a new keyframe, to which it moves nextPositions.
func (f *renditionFilter) restoreTracks(now time.Time, stream *media.Stream, nextPositions []media.Position) {
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		if !f.isWithheld[track] || (track != f.lowestTrack && now.Sub(f.deficitTime) < restoreDelay) {
			continue
		}
		if keyframe := stream.GetLatestKeyframe(track); keyframe != nil && now.Sub(keyframe.ArrivalTime) < MaxHopDelay {
			f.isWithheld[track] = false
			nextPositions[track] = max(nextPositions[track], keyframe.Position)
		}
	}
}

// admitsFrame takes the next frame of a track, which is at position next unless it follows a gap.
func (f *renditionFilter) admitsFrame(stream *media.Stream, frame *media.Frame, next media.Position) bool {
	if !f.isWithheld[frame.Track] {
		return true
	}
	if start := stream.GetLatestKeyframe(f.lowestTrack); start != nil && start.CaptureOffset() > f.handoverStart {
		f.handoverEnd = min(f.handoverEnd, start.CaptureOffset())
	}
	return frame.Position == next && frame.CaptureOffset() < f.handoverEnd
}

// encodeWithdrawnTracks returns bit 1<<track for each rendition that this link or one above it withholds.
func (f *renditionFilter) encodeWithdrawnTracks(stream *media.Stream) (trackBits uint8) {
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		if f.isWithheld[track] || stream.IsWithdrawn(track) {
			trackBits |= 1 << track
		}
	}
	return trackBits
}
