package mediasim

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// TrackDefect is a fault of a host's audio, or of all its video.
type TrackDefect struct {
	IsVideo bool
	// The track has no frames for Pause from the show time Time. Jump is added to all its later capture times, and
	// must be at least -Pause.
	Time, Pause, Jump time.Duration
}

// WithDefects returns a copy of s, which must have one generation. Results keep the true capture times.
func (s *Show) WithDefects(defects ...TrackDefect) *Show {
	show := newEmptyShow()
	var removedCounts [media.TrackCount]media.Position
	for _, entry := range s.publications {
		frame := entry.frame.Clone()
		var timestampError time.Duration
		isRemoved := false
		for _, defect := range defects {
			if defect.IsVideo == frame.Track.IsVideo() && entry.time >= defect.Time {
				timestampError += defect.Jump
				isRemoved = isRemoved || entry.time < defect.Time+defect.Pause
			}
		}
		if isRemoved {
			removedCounts[frame.Track]++
			continue
		}
		frame.Position -= removedCounts[frame.Track]
		frame.CaptureTime += timestampError.Microseconds()
		show.timestampErrors[chunk.FrameID{Track: frame.Track, Position: frame.Position}] = timestampError
		show.addFrame(entry.time, frame)
	}
	return show
}
