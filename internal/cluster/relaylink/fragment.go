package relaylink

import (
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// fragmentHeaderSize covers the track, the frame number, the frame's size and the offset.
	fragmentHeaderSize = 1 + 4 + 4 + 4
	// frameHeaderSize covers the keyframe flag, the generation, the position, the capture time and the RTP timestamp.
	// They follow the header of a fragment with offset 0.
	frameHeaderSize = 1 + 8 + 8 + 8 + 4
)

// frameNumber counts the frames that a subscription has sent of one track, from 0. Unlike a position it has no gaps,
// so the child can tell a lost frame from one that the parent skipped. It wraps.
type frameNumber uint32

// fragment is the bytes from start to end of a frame's data. It is empty only if the frame is.
type fragment struct {
	frame      *media.Frame
	number     frameNumber
	start, end int
	// lossCount is how often these bytes were lost.
	lossCount int
}

// overhead returns the size of the fragment's record without the data.
func (f *fragment) overhead() int {
	if f.start == 0 {
		return recordHeaderSize + fragmentHeaderSize + frameHeaderSize
	}
	return recordHeaderSize + fragmentHeaderSize
}

func (f *fragment) appendRecord(payload []byte, id subscriptionID) []byte {
	payload = appendRecordHeader(payload, recordFragment, id, f.overhead()-recordHeaderSize+f.end-f.start)
	payload = append(payload, byte(f.frame.Track))
	payload = binary.BigEndian.AppendUint32(payload, uint32(f.number))
	payload = binary.BigEndian.AppendUint32(payload, uint32(len(f.frame.Data)))
	payload = binary.BigEndian.AppendUint32(payload, uint32(f.start))
	if f.start == 0 {
		payload = appendFrameHeader(payload, f.frame)
	}
	return append(payload, f.frame.Data[f.start:f.end]...)
}

func appendFrameHeader(payload []byte, frame *media.Frame) []byte {
	var keyframeFlag byte
	if frame.Keyframe {
		keyframeFlag = 1
	}
	payload = append(payload, keyframeFlag)
	payload = binary.BigEndian.AppendUint64(payload, uint64(frame.Generation))
	payload = binary.BigEndian.AppendUint64(payload, uint64(frame.Position))
	payload = binary.BigEndian.AppendUint64(payload, uint64(frame.CaptureTime))
	return binary.BigEndian.AppendUint32(payload, frame.Timestamp)
}

// readFrameHeader is the inverse of appendFrameHeader.
func readFrameHeader(header []byte, frame *media.Frame) {
	frame.Keyframe = header[0] != 0
	frame.Generation = media.Generation(binary.BigEndian.Uint64(header[1:]))
	frame.Position = media.Position(binary.BigEndian.Uint64(header[9:]))
	frame.CaptureTime = int64(binary.BigEndian.Uint64(header[17:]))
	frame.Timestamp = binary.BigEndian.Uint32(header[25:])
}

// receivedFragment is the body of a recordFragment. Its slices alias the packet.
type receivedFragment struct {
	track             media.Track
	number            frameNumber
	frameSize, offset uint32
	// frameHeader is nil unless offset is 0.
	frameHeader, data []byte
}

// parseFragment fails for a track that this version does not know.
func parseFragment(body cryptobyte.String) (parsed receivedFragment, ok bool) {
	ok = body.ReadUint8((*uint8)(&parsed.track)) && body.ReadUint32((*uint32)(&parsed.number)) &&
		body.ReadUint32(&parsed.frameSize) && body.ReadUint32(&parsed.offset)
	if ok && parsed.offset == 0 {
		ok = body.ReadBytes(&parsed.frameHeader, frameHeaderSize)
	}
	parsed.data = body
	return parsed, ok && parsed.track < media.TrackCount && parsed.frameSize <= media.MaxFrameSize &&
		uint64(parsed.offset)+uint64(len(body)) <= uint64(parsed.frameSize)
}
