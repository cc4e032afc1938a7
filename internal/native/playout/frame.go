package playout

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// Kind distinguishes audio from video. All renditions are of kind Video.
type Kind int

// The kinds of media.
const (
	Audio Kind = iota
	Video
	KindCount
)

// MediaTime orders frames across tracks and host connections.
type MediaTime struct {
	Generation  media.Generation
	CaptureTime time.Duration
}

// IsBefore reports whether t precedes other.
func (t MediaTime) IsBefore(other MediaTime) bool {
	return t.Generation < other.Generation || t.Generation == other.Generation && t.CaptureTime < other.CaptureTime
}

// Frame is a decodable frame.
type Frame struct {
	media.Frame
	// IsAfterGap is true if the frame does not directly follow the previous one of its kind.
	IsAfterGap bool
	// Storage owns the Frame and its Data. The Player releases it after use.
	Storage interface{ Release() }

	// time is the frame's position on the Player's timeline.
	time time.Duration
}

// MediaTime returns the frame's position on the host's timeline.
func (f *Frame) MediaTime() MediaTime {
	return MediaTime{f.Generation, time.Duration(f.CaptureTime) * time.Microsecond}
}

func (f *Frame) kind() Kind {
	if f.Track.IsVideo() {
		return Video
	}
	return Audio
}

// VideoFrame is a frame for the video decoder.
type VideoFrame struct {
	*media.Frame
	// PresentationTime is when the frame replaces the picture on the screen.
	PresentationTime time.Time
	// IsDecodeOnly marks a frame that later frames depend on, and that is not displayed.
	IsDecodeOnly bool
}
