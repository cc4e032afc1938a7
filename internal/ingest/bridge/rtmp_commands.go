package bridge

import (
	"bytes"
	"slices"

	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// rtmpHandshakeSize is that of a client's C0, C1 and C2.
const rtmpHandshakeSize = 1 + 2*1536

// commandFilter is what gortmplib reads while it accepts a connection: the handshake, and then only the commands that
// it can parse, on one chunk stream.
type commandFilter struct {
	chunks  *chunkReader
	pending bytes.Buffer
	// handshakeSize counts the bytes of the handshake that have been read.
	handshakeSize int
}

func (f *commandFilter) Read(buffer []byte) (int, error) {
	if remaining := rtmpHandshakeSize - f.handshakeSize; remaining > 0 {
		count, err := f.chunks.Read(buffer[:min(len(buffer), remaining)])
		f.handshakeSize += count
		return count, err
	}
	for f.pending.Len() == 0 {
		received, err := f.chunks.readMessage()
		if err != nil {
			return 0, err
		}
		if received.kind != message.TypeCommandAMF0 {
			continue
		}
		if encoded := encodeCommand(received.body); canParseMessage(encoded) {
			f.pending.Write(encoded)
		}
	}
	return f.pending.Read(buffer)
}

// encodeCommand returns the chunks of a command on chunk stream 3.
func encodeCommand(body []byte) []byte {
	const firstHeader, nextHeader = 0x03, 0xc3
	size := len(body)
	header := []byte{firstHeader, 0, 0, 0, byte(size >> 16), byte(size >> 8), byte(size), byte(message.TypeCommandAMF0), 0, 0, 0, 0}
	return append(header, bytes.Join(slices.Collect(slices.Chunk(body, defaultChunkSize)), []byte{nextHeader})...)
}

func canParseMessage(encoded []byte) bool {
	input := bytecounter.NewReader(bytes.NewReader(encoded))
	return catchPanic(func() error {
		_, err := message.NewReader(input, input, nil).Read()
		return err
	}) == nil
}
