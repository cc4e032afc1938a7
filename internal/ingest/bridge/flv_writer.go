package bridge

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
)

// writeFLV writes a stream whose packets and configuration are the bodies of FLV tags (FLV 10.1, annex E).
func writeFLV(output io.Writer, format *stream, timeOffset time.Duration, packets <-chan packet) error {
	kind, header := message.TypeAudio, []byte("FLV\x01\x04\x00\x00\x00\x09\x00\x00\x00\x00")
	if format.isVideo {
		kind, header[4] = message.TypeVideo, 1
	}
	if len(format.config) > 0 {
		header = append(header, encodeFLVTag(kind, 0, format.config)...)
	}
	for next := range packets {
		if _, err := output.Write(slices.Concat(header, encodeFLVTag(kind, next.dts+timeOffset, next.data))); err != nil {
			return err
		}
		header = nil
	}
	return nil
}

func encodeFLVTag(kind message.Type, dts time.Duration, body []byte) []byte {
	milliseconds := uint32(dts.Round(time.Millisecond).Milliseconds())
	tag := binary.BigEndian.AppendUint32(nil, uint32(kind)<<24|uint32(len(body)))
	tag = binary.BigEndian.AppendUint32(tag, milliseconds<<8|milliseconds>>24) // The highest byte comes last.
	tag = append(append(tag, 0, 0, 0), body...)
	return binary.BigEndian.AppendUint32(tag, uint32(len(tag)))
}
