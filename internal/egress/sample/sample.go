// Package sample converts a show's frames to the form in which MP4 holds them. All times in the egress packages are
// capture times in Unix microseconds unless their type is time.Time.
package sample

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

// The units of capture times.
const (
	Millisecond = int64(time.Millisecond / time.Microsecond)
	Second      = int64(time.Second / time.Microsecond)
)

// Sample is an immutable audio or video frame.
type Sample struct {
	Track      media.Track
	IsKeyframe bool
	Position   media.Position
	Time       int64
	// Format is that of the latest keyframe of a video track.
	Format Format
	// Data is an Opus packet, or NAL units that each follow their size in 4 bytes. A keyframe has its parameter sets.
	Data []byte
}

// Converter turns the frames of one stream into samples. Its zero value is ready to use.
type Converter struct {
	formats [media.TrackCount]Format
}

// ConvertFrame requires each video track to start with a keyframe, as in a media.Stream.
func (c *Converter) ConvertFrame(frame *media.Frame) Sample {
	result := Sample{Track: frame.Track, IsKeyframe: frame.Keyframe, Position: frame.Position, Time: frame.CaptureTime, Data: frame.Data}
	if !frame.Track.IsVideo() {
		return result
	}
	const spareSize = 16 // Each start code of 3 bytes grows by one.
	result.Data = make([]byte, 0, len(frame.Data)+spareSize)
	for unit := range h264.SplitNALUnits(frame.Data) {
		result.Data = append(binary.BigEndian.AppendUint32(result.Data, uint32(len(unit))), unit...)
	}
	if frame.Keyframe {
		c.formats[frame.Track] = ReadFormat(frame)
	}
	result.Format = c.formats[frame.Track]
	return result
}

// ConvertToTime returns a capture time in UTC.
func ConvertToTime(captureTime int64) time.Time { return time.UnixMicro(captureTime).UTC() }
