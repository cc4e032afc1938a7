package udpio

import (
	"encoding/binary"
	"fmt"
)

const lengthPrefixSize = 2

// AppendFramed appends datagram behind its RFC 4571 length prefix.
func AppendFramed(destination, datagram []byte) []byte {
	return append(binary.BigEndian.AppendUint16(destination, uint16(len(datagram))), datagram...)
}

// Deframer splits an RFC 4571 byte stream into datagrams.
type Deframer struct{ pending []byte }

// AddBytes calls handle for each datagram that data completes. A datagram is valid only during the
// call. After an error the stream is unusable.
func (d *Deframer) AddBytes(data []byte, handle func(datagram []byte)) error {
	d.pending = append(d.pending, data...)
	remaining := d.pending
	for len(remaining) >= lengthPrefixSize {
		size := int(binary.BigEndian.Uint16(remaining))
		if size > MaxReceiveSize {
			return fmt.Errorf("framed datagram has %d bytes, expected at most %d", size, MaxReceiveSize)
		}
		end := lengthPrefixSize + size
		if len(remaining) < end {
			break
		}
		handle(remaining[lengthPrefixSize:end:end])
		remaining = remaining[end:]
	}
	d.pending = append(d.pending[:0], remaining...)
	return nil
}
