package chunk

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// A bundle is a run of one viewer's frames as a single block of shards. Unlike those of single frames, its shards fill
// the path's datagrams, so that it leaves in one GSO send without padding. See journal/bundles.md.
const (
	// MaxBundleShardSize fills a datagram of udpio.LargeDatagramSize.
	MaxBundleShardSize = udpio.LargeDatagramSize - PacketOverhead
	// MinBundleShards keeps the loss of one or two packets from looking like silence.
	MinBundleShards = 3
	// MaxBundleShards is the most data shards of a bundle.
	MaxBundleShards = maxDataShards
	// MaxOpenBundles is the range of the numbers of the bundles that a sender may be repairing.
	MaxOpenBundles = 64

	// PauseUnit is the resolution of a bundle's pause, and MaxPause its limit.
	PauseUnit = 16 * time.Millisecond
	MaxPause  = time.Duration(lastBundleType-TypeBundle) * PauseUnit

	// BundleHeaderSize is the size of the BundleHeader that begins a bundle's body.
	BundleHeaderSize = 5
	// MaxFrameHeaderSize is the most bytes before a frame's data in a bundle.
	MaxFrameHeaderSize = 1 + positionSize + binary.MaxVarintLen64 + 8 + 4 + binary.MaxVarintLen32

	// vectorSize is the unit of galois's kernels. They multiply a remainder byte by byte, from a table that is seldom cached.
	vectorSize = 64

	// Each frame begins with one of these flags, so that a zero byte ends the body.
	fullHeaderFlag, successorFlag = 0x80, 0x40
)

// GetBundleType returns the payload type of a bundle after whose start the sender may be silent for pause.
func GetBundleType(pause time.Duration) uint8 {
	return TypeBundle + uint8((min(pause, MaxPause)+PauseUnit-1)/PauseUnit)
}

// IsBundleType reports whether a packet of payloadType holds a shard of a bundle.
func IsBundleType(payloadType uint8) bool {
	return payloadType >= TypeBundle && payloadType <= lastBundleType
}

// GetPause is the inverse of GetBundleType.
func GetPause(payloadType uint8) time.Duration {
	return time.Duration(payloadType-TypeBundle) * PauseUnit
}

// BundleShardID is the RTP timestamp of a bundle's shard. Indexes from DataCount are parity.
type BundleShardID struct {
	Number           uint16
	DataCount, Index uint8
}

// Encode returns the timestamp.
func (id BundleShardID) Encode() uint32 {
	return uint32(id.Number)<<16 | uint32(id.DataCount)<<8 | uint32(id.Index)
}

// DecodeBundleShardID is the inverse of BundleShardID.Encode.
func DecodeBundleShardID(timestamp uint32) (BundleShardID, error) {
	id := BundleShardID{uint16(timestamp >> 16), uint8(timestamp >> 8), uint8(timestamp)}
	dataCount := int(id.DataCount)
	if dataCount < MinBundleShards || dataCount > MaxBundleShards || int(id.Index) >= dataCount+CountParityShards(dataCount) {
		return id, ErrMalformed
	}
	return id, nil
}

// BundleHeader begins a bundle's body.
type BundleHeader struct {
	// PathStatus is from PathStatus.Encode.
	PathStatus uint32
	// HoldMillis is how long the sender has held the newest frame.
	HoldMillis uint8
}

// ReadBundleHeader requires a body of at least BundleHeaderSize bytes.
func ReadBundleHeader(body []byte) BundleHeader {
	return BundleHeader{binary.BigEndian.Uint32(body), body[4]}
}

// ChooseBundleShardSize returns the size of all shards but the last data shard, and the number of data shards.
func ChooseBundleShardSize(bodySize, maxDatagramSize int) (shardSize, dataCount int) {
	shardSize = min(maxDatagramSize-PacketOverhead, divideRoundingUp(bodySize, MinBundleShards))
	return shardSize, divideRoundingUp(bodySize, shardSize)
}

// appendFrameHeader appends what precedes the data of frame. previous is the frame before it in the bundle, or nil.
func appendFrameHeader(destination []byte, previous, frame *media.Frame) []byte {
	flags := byte(frame.Track)
	if frame.Keyframe {
		flags |= keyframeFlag
	}
	if previous != nil && previous.Track == frame.Track && previous.Position+1 == frame.Position && previous.Generation == frame.Generation {
		destination = binary.AppendVarint(append(destination, successorFlag|flags), frame.CaptureTime-previous.CaptureTime)
		destination = binary.AppendVarint(destination, int64(int32(frame.Timestamp-previous.Timestamp)))
	} else {
		destination = appendPosition(append(destination, fullHeaderFlag|flags), frame.Position)
		destination = binary.AppendUvarint(destination, uint64(frame.Position)-uint64(frame.Generation))
		destination = binary.BigEndian.AppendUint64(destination, uint64(frame.CaptureTime))
		destination = binary.BigEndian.AppendUint32(destination, frame.Timestamp)
	}
	return binary.AppendUvarint(destination, uint64(len(frame.Data)))
}

// MeasureBundle returns the size of the body that holds frames.
func MeasureBundle(frames []*media.Frame) int {
	var header [MaxFrameHeaderSize]byte
	var previous *media.Frame
	size := BundleHeaderSize
	for _, frame := range frames {
		size += len(appendFrameHeader(header[:0], previous, frame)) + len(frame.Data)
		previous = frame
	}
	return size
}

// BundleEncoder reads the shards of a bundle from its frames, so that no copy of the body exists.
type BundleEncoder struct {
	// The concatenation of segments is the body. segments[cursorIndex] begins at cursorOffset.
	segments                  [][]byte
	cursorIndex, cursorOffset int
	headers                   []byte
	bodySize, shardSize       int
	shard, parity             [MaxBundleShardSize + vectorSize]byte
}

// Reset selects a bundle.
func (e *BundleEncoder) Reset(bundleHeader BundleHeader, frames []*media.Frame, shardSize int) {
	if capacity := BundleHeaderSize + len(frames)*MaxFrameHeaderSize; cap(e.headers) < capacity {
		e.headers = make([]byte, 0, capacity)
	}
	e.segments, e.cursorIndex, e.cursorOffset, e.bodySize, e.shardSize = e.segments[:0], 0, 0, 0, shardSize
	header := append(binary.BigEndian.AppendUint32(e.headers[:0], bundleHeader.PathStatus), bundleHeader.HoldMillis)
	var previous *media.Frame
	for _, frame := range frames {
		header = appendFrameHeader(header, previous, frame)
		e.segments = append(e.segments, header, frame.Data)
		e.bodySize += len(header) + len(frame.Data)
		header, previous = header[len(header):], frame
	}
}

// GetShard returns the shard at index, which is valid until the next call.
func (e *BundleEncoder) GetShard(index int) []byte {
	if start := index * e.shardSize; start < e.bodySize {
		return e.readBody(start, min(e.shardSize, e.bodySize-start))
	}
	parity := e.parity[:divideRoundingUp(e.shardSize, vectorSize)*vectorSize]
	clear(parity)
	for dataIndex := range divideRoundingUp(e.bodySize, e.shardSize) {
		galois.GalMulSliceXor(getCoefficient(index, dataIndex), e.readBody(dataIndex*e.shardSize, len(parity)), parity)
	}
	return parity[:e.shardSize]
}

// readBody returns size bytes from start, which are zero beyond the body. It copies them only if they span segments.
func (e *BundleEncoder) readBody(start, size int) []byte {
	if start < e.cursorOffset {
		e.cursorIndex, e.cursorOffset = 0, 0
	}
	for ; start >= e.cursorOffset+len(e.segments[e.cursorIndex]); e.cursorIndex++ {
		e.cursorOffset += len(e.segments[e.cursorIndex])
	}
	first := e.segments[e.cursorIndex][start-e.cursorOffset:]
	if len(first) >= size {
		return first[:size]
	}
	shard := e.shard[:size]
	length := copy(shard, first)
	for next := e.cursorIndex + 1; length < size && next < len(e.segments); next++ {
		length += copy(shard[length:], e.segments[next])
	}
	clear(shard[length:])
	return shard
}

// BundleDecoder parses the frames of a bundle's body while it arrives. The zero value is at the start.
type BundleDecoder struct {
	// offset is that of the next frame, or 0 before the first.
	offset int
	// These describe the previous frame.
	id          FrameID
	generation  media.Generation
	captureTime int64
	timestamp   uint32
}

// GetOffset returns where in the body the next frame begins.
func (d *BundleDecoder) GetOffset() int { return max(d.offset, BundleHeaderSize) }

// ReadFrame sets frame to the next one, and returns false if prefix, the start of the body, does not hold all of it.
// Data aliases prefix. A malformed frame ends the body.
func (d *BundleDecoder) ReadFrame(prefix []byte, frame *media.Frame) bool {
	next := *d
	rest := prefix[min(d.GetOffset(), len(prefix)):]
	if len(rest) == 0 {
		return false
	}
	flags, isValid := rest[0], true
	rest = rest[1:]
	readUvarint := func() uint64 {
		value, size := binary.Uvarint(rest)
		isValid, rest = isValid && size > 0, rest[max(size, 0):]
		return value
	}
	readVarint := func() int64 {
		value := readUvarint()
		return int64(value>>1) ^ -int64(value&1)
	}
	switch track := media.Track(flags & trackMask); {
	case flags&^(keyframeFlag|trackMask) == successorFlag && d.offset > 0 && track == d.id.Track:
		next.id.Position++
		next.captureTime += readVarint()
		next.timestamp += uint32(readVarint())
	case flags&^(keyframeFlag|trackMask) == fullHeaderFlag && track <= media.LastVideoTrack && len(rest) >= positionSize:
		next.id, rest = FrameID{track, readPosition(rest)}, rest[positionSize:]
		if next.generation = media.Generation(uint64(next.id.Position) - readUvarint()); len(rest) < 8+4 {
			return false
		}
		next.captureTime, next.timestamp, rest = int64(binary.BigEndian.Uint64(rest)), binary.BigEndian.Uint32(rest[8:]), rest[8+4:]
	default:
		return false
	}
	size := readUvarint()
	if !isValid || size > uint64(len(rest)) {
		return false
	}
	next.offset = len(prefix) - len(rest) + int(size)
	*d = next
	frame.Track, frame.Position, frame.Keyframe = d.id.Track, d.id.Position, flags&keyframeFlag != 0
	frame.Generation, frame.CaptureTime, frame.Timestamp, frame.Data = d.generation, d.captureTime, d.timestamp, rest[:size]
	return true
}
