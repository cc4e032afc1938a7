// Package source generates the built-in shows: the embedded demo clip, and a synthetic stream whose
// frames a viewer can verify.
package source

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// Source is a live encoder as a sans-I/O state machine. Its frames are on media.AudioTrack and
// media.FirstVideoTrack, and have no Generation or Position.
type Source interface {
	// Restart makes the next video frame a keyframe captured at now. Call it before the first
	// ReadFrame, and for each new connection.
	Restart(now time.Time)
	// ReadFrame returns the next frame if it was captured by now, and otherwise nil and the capture
	// time.
	ReadFrame(now time.Time) (frame *media.Frame, next time.Time)
	// RequestKeyframe passes on a PLI, which the source may ignore.
	RequestKeyframe()
	HasAudio() bool
}

// NewFrame returns a frame as a Source delivers it.
func NewFrame(track media.Track, captureTime time.Time, isKeyframe bool, data []byte) *media.Frame {
	return &media.Frame{
		Track: track, Keyframe: isKeyframe, Data: data, ArrivalTime: captureTime,
		CaptureTime: captureTime.UnixMicro(), Timestamp: uint32(track.ConvertToTicks(captureTime.UnixMicro())),
	}
}
