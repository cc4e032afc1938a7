package bridge

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
)

// This file reads RTMP's chunk streams (RTMP 1.0, section 5.3). gortmplib's reader has no chunk streams above 63, and
// fails on each message that it cannot parse, in the same way as on a broken connection.

const (
	defaultChunkSize = 128
	// extendedTimestamp in a header means that 4 more bytes have the value.
	extendedTimestamp = 0xffffff
	// An extended delta that is within maxAbsoluteStep milliseconds of its stream's time is an absolute time.
	maxAbsoluteStep = 60_000
	// maxIncompleteSize holds two messages of the largest size.
	maxIncompleteSize   = 32 << 20
	maxChunkStreamCount = 1024
)

type rtmpMessage struct {
	kind      message.Type
	timestamp time.Duration
	body      []byte
}

// chunkStream holds the latest header's fields, and the part of a message that has arrived.
type chunkStream struct {
	kind                   message.Type
	timestamp, delta, size uint32
	hasExtendedTimestamp   bool
	extendedValue          uint32
	body                   bytes.Buffer
}

type chunkReader struct {
	input          *bufio.Reader
	streams        map[uint32]*chunkStream
	chunkSize      uint32
	incompleteSize int
	// omitsExtendedTimestamp is true if the latest continuation chunk that could have that field did not.
	omitsExtendedTimestamp bool
	// byteCount wraps, as an acknowledgement's value does. windowSize is 0 until the encoder asks for those.
	byteCount, windowSize uint32
}

func newChunkReader(input io.Reader) *chunkReader {
	return &chunkReader{input: bufio.NewReader(input), streams: map[uint32]*chunkStream{}, chunkSize: defaultChunkSize}
}

// Read counts the bytes of the connection.
func (r *chunkReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	r.byteCount += uint32(count)
	return count, err
}

// readMessage returns the next complete message, after applying it if it controls the chunk streams.
func (r *chunkReader) readMessage() (rtmpMessage, error) {
	for {
		stream, err := r.readHeader()
		if err != nil {
			return rtmpMessage{}, err
		}
		size := min(r.chunkSize, stream.size-uint32(stream.body.Len()))
		if r.incompleteSize += int(size); r.incompleteSize > maxIncompleteSize {
			return rtmpMessage{}, fmt.Errorf("%w: incomplete RTMP messages exceed %d bytes", errMalformedMedia, maxIncompleteSize)
		}
		if _, err := io.CopyN(&stream.body, r, int64(size)); err != nil {
			return rtmpMessage{}, err
		}
		if stream.body.Len() == int(stream.size) {
			received := rtmpMessage{stream.kind, time.Duration(stream.timestamp) * time.Millisecond, r.takeBody(stream)}
			r.applyControl(received)
			return received, nil
		}
	}
}

func (r *chunkReader) takeBody(stream *chunkStream) []byte {
	body := stream.body.Bytes()
	r.incompleteSize -= len(body)
	stream.body = bytes.Buffer{}
	return body
}

func (r *chunkReader) applyControl(received rtmpMessage) {
	if len(received.body) < 4 {
		return
	}
	switch value := binary.BigEndian.Uint32(received.body); {
	case received.kind == message.TypeSetChunkSize && value > 0:
		r.chunkSize = value
	case received.kind == message.TypeSetWindowAckSize:
		r.windowSize = value
	case received.kind == message.TypeAbortMessage && r.streams[value] != nil:
		r.takeBody(r.streams[value])
	}
}

// readBasicHeader returns the header's format, 0 to 3, and its chunk stream.
func (r *chunkReader) readBasicHeader() (format byte, stream *chunkStream, err error) {
	var header [3]byte
	if _, err := io.ReadFull(r, header[:1]); err != nil {
		return 0, nil, err
	}
	format, id := header[0]>>6, uint32(header[0]&0x3f)
	if id < 2 {
		if _, err := io.ReadFull(r, header[1:2+id]); err != nil {
			return 0, nil, err
		}
		id = 64 + uint32(binary.LittleEndian.Uint16(header[1:]))
	}
	if r.streams[id] == nil {
		if len(r.streams) == maxChunkStreamCount {
			return 0, nil, fmt.Errorf("%w: over %d RTMP chunk streams", errMalformedMedia, maxChunkStreamCount)
		}
		r.streams[id] = &chunkStream{}
	}
	return format, r.streams[id], nil
}

func (r *chunkReader) readHeader() (*chunkStream, error) {
	format, stream, err := r.readBasicHeader()
	if err != nil {
		return nil, err
	}
	var header [11]byte
	if _, err := io.ReadFull(r, header[:[...]int{11, 7, 3, 0}[format]]); err != nil {
		return nil, err
	}
	size := stream.size
	if format < 2 {
		size, stream.kind = readUint24(header[3:]), message.Type(header[6])
	}
	// A new message abandons an incomplete one. Some encoders continue a message with format 1 or 2.
	if format == 0 || size != stream.size {
		r.takeBody(stream)
	}
	stream.size = size
	isContinuation, delta := stream.body.Len() > 0, stream.delta
	if format < 3 {
		delta = readUint24(header[:])
		stream.hasExtendedTimestamp = delta == extendedTimestamp
	}
	if stream.hasExtendedTimestamp && (format < 3 || r.repeatsExtendedTimestamp(stream, isContinuation)) {
		if _, err := io.ReadFull(r, header[:4]); err != nil {
			return nil, err
		}
		stream.extendedValue = binary.BigEndian.Uint32(header[:])
		// Some encoders write the absolute time in place of a delta.
		if step := stream.extendedValue - stream.timestamp; format > 0 && min(step, -step) < maxAbsoluteStep {
			delta = step
		} else if format < 3 {
			delta = stream.extendedValue
		}
	}
	if format == 0 {
		stream.timestamp = 0
	}
	if !isContinuation {
		stream.timestamp, stream.delta = stream.timestamp+delta, delta
	}
	return stream, nil
}

// repeatsExtendedTimestamp reports whether a chunk of format 3 has the field. The specification of 2012 requires it,
// that of 2009 forbids it, and encoders follow both. The difference shows 4.66 hours into a show.
func (r *chunkReader) repeatsExtendedTimestamp(stream *chunkStream, isContinuation bool) bool {
	if isContinuation {
		next, _ := r.input.Peek(4) // The next read has the error.
		r.omitsExtendedTimestamp = len(next) < 4 ||
			!slices.Contains([]uint32{stream.extendedValue, stream.timestamp}, binary.BigEndian.Uint32(next))
	}
	return !r.omitsExtendedTimestamp
}

func readUint24(data []byte) uint32 {
	return uint32(data[0])<<16 | uint32(data[1])<<8 | uint32(data[2])
}
