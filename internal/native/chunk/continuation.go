package chunk

import (
	"encoding/binary"
	"math"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// MaxContinuationSize is the size of the largest encoded continuation.
	MaxContinuationSize = 128

	continuationHeaderSize = 14
	rangeHeaderSize        = 3
	// acceptsBundlesFlag is beside the bits of the tracks. Earlier SDKs set 0x80.
	acceptsBundlesFlag = 0x40
)

// Continuation tells a sender what a receiver already has.
type Continuation struct {
	Path PathStatus
	// AcceptsBundles is false for a preparation, and for SDKs that do not know the format.
	AcceptsBundles bool
	// VideoCaptureTime is the capture time of the newest decodable video frame, or 0.
	VideoCaptureTime int64
	// Next is, for each track, the position after the newest decodable frame, or 0 if the receiver is
	// not playing the track.
	Next [media.TrackCount]media.Position
	// Received lists what has arrived at or beyond Next.
	Received []ReceivedRange
}

// ReceivedRange is either a run of FrameCount whole frames from FrameID or, if FrameCount is 0, the
// non-empty set Shards of one block of that frame.
type ReceivedRange struct {
	FrameID
	FrameCount, BlockIndex uint8
	Shards                 ShardSet
}

// HasProgress reports whether the receiver is playing any track.
func (c *Continuation) HasProgress() bool { return c.Next != [media.TrackCount]media.Position{} }

// Append appends at most MaxContinuationSize bytes. It omits the received ranges that do not fit or are more
// than 255 frames beyond Next, so the sender repeats those.
func (c *Continuation) Append(destination []byte) []byte {
	start := len(destination)
	destination = binary.BigEndian.AppendUint32(append(destination, Version, 0), c.Path.Encode())
	destination = binary.BigEndian.AppendUint64(destination, uint64(c.VideoCaptureTime))
	if c.AcceptsBundles {
		destination[start+1] = acceptsBundlesFlag
	}
	for track, position := range c.Next {
		if position != 0 {
			destination[start+1] |= 1 << track
			destination = appendPosition(destination, position)
		}
	}
	for _, received := range c.Received {
		bitmapSize, argument := 0, received.FrameCount
		if received.FrameCount == 0 {
			bitmapSize, argument = received.Shards.getByteCount(), received.BlockIndex
		}
		next := c.Next[received.Track]
		offset := received.Position - next
		if next == 0 || offset > math.MaxUint8 || len(destination)-start+rangeHeaderSize+bitmapSize > MaxContinuationSize {
			continue
		}
		destination = append(destination, byte(received.Track)<<5|byte(bitmapSize), byte(offset), argument)
		for index := range bitmapSize {
			destination = append(destination, byte(received.Shards[index/8]>>(index%8*8)))
		}
	}
	return destination
}

// ParseContinuation is the inverse of Continuation.Append.
func ParseContinuation(data []byte) (Continuation, error) {
	if len(data) < continuationHeaderSize || len(data) > MaxContinuationSize {
		return Continuation{}, ErrMalformed
	}
	if data[0] != Version {
		return Continuation{}, ErrVersion
	}
	c := Continuation{Path: DecodePathStatus(binary.BigEndian.Uint32(data[2:])), VideoCaptureTime: int64(binary.BigEndian.Uint64(data[6:]))}
	c.AcceptsBundles = data[1]&acceptsBundlesFlag != 0
	rest := data[continuationHeaderSize:]
	for track := range c.Next {
		if data[1]&(1<<track) == 0 {
			continue
		}
		if len(rest) < positionSize {
			return Continuation{}, ErrMalformed
		}
		c.Next[track], rest = readPosition(rest), rest[positionSize:]
	}
	for len(rest) > 0 {
		track, bitmapSize := media.Track(rest[0]>>5), int(rest[0]&0x1f)
		if track >= media.TrackCount || c.Next[track] == 0 || bitmapSize > 8*len(ShardSet{}) || len(rest) < rangeHeaderSize+bitmapSize {
			return Continuation{}, ErrMalformed
		}
		received := ReceivedRange{FrameID: FrameID{track, c.Next[track] + media.Position(rest[1])}}
		if bitmapSize == 0 {
			received.FrameCount = rest[2]
		} else {
			received.BlockIndex = rest[2]
		}
		for index, value := range rest[rangeHeaderSize:][:bitmapSize] {
			received.Shards[index/8] |= uint64(value) << (index % 8 * 8)
		}
		if received.FrameCount == 0 && received.Shards.Len() == 0 {
			return Continuation{}, ErrMalformed
		}
		c.Received, rest = append(c.Received, received), rest[rangeHeaderSize+bitmapSize:]
	}
	return c, nil
}
