package bridge

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
)

// This file reads RTMP's chunk streams (RTMP 1.0, section 5.3). gortmplib's reader has no chunk streams above 63, and
// fails on each message that it cannot parse, in the same way as on a broken connection.

const (
	defaultChunkSize = 128
	// extendedTimestamp in a header means that 4 more bytes have the value.
	extendedTimestamp = 0xffffff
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
	body                   bytes.Buffer
}

type chunkReader struct {
	input          *bufio.Reader
	streams        map[uint32]*chunkStream
	chunkSize      uint32
	incompleteSize int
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
	if format < 3 {
		r.takeBody(stream) // A new message abandons an incomplete one.
		stream.delta = readUint24(header[:])
		stream.hasExtendedTimestamp = stream.delta == extendedTimestamp
	}
	if format < 2 {
		stream.size, stream.kind = readUint24(header[3:]), message.Type(header[6])
	}
	if stream.hasExtendedTimestamp {
		if _, err := io.ReadFull(r, header[:4]); err != nil {
			return nil, err
		}
		if format < 3 {
			stream.delta = binary.BigEndian.Uint32(header[:])
		}
	}
	if format == 0 {
		stream.timestamp = 0
	}
	if stream.body.Len() == 0 {
		stream.timestamp += stream.delta
	}
	return stream, nil
}

func readUint24(data []byte) uint32 {
	return uint32(data[0])<<16 | uint32(data[1])<<8 | uint32(data[2])
}
