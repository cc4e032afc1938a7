package record

import (
	"encoding/binary"
	"errors"
	"time"
)

// Frame is one rendered video frame.
type Frame struct{ RenderTime, CaptureTime time.Duration }

// Frames is a list of frames in order of rendering. On disk, each time is a varint difference from
// the previous frame in microseconds, which takes 6 bytes per frame at 30 fps.
type Frames []Frame

// MarshalBinary implements encoding.BinaryMarshaler.
func (f Frames) MarshalBinary() ([]byte, error) {
	encoded := make([]byte, 0, 6*len(f)+8)
	var previous Frame
	for _, frame := range f {
		encoded = binary.AppendVarint(encoded, frame.RenderTime.Microseconds()-previous.RenderTime.Microseconds())
		encoded = binary.AppendVarint(encoded, frame.CaptureTime.Microseconds()-previous.CaptureTime.Microseconds())
		previous = frame
	}
	return encoded, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (f *Frames) UnmarshalBinary(encoded []byte) error {
	*f = make(Frames, 0, len(encoded)/6)
	var frame Frame
	for len(encoded) > 0 {
		for _, field := range [...]*time.Duration{&frame.RenderTime, &frame.CaptureTime} {
			difference, size := binary.Varint(encoded)
			if size <= 0 {
				return errors.New("frame list has a truncated or overlong varint")
			}
			*field += time.Duration(difference) * time.Microsecond
			encoded = encoded[size:]
		}
		*f = append(*f, frame)
	}
	return nil
}
