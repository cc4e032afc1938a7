package control

import (
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/liverelay/liverelay/internal/ids"
)

// ErrMalformed reports a message that is truncated or has a value outside its range.
var ErrMalformed = errors.New("malformed liverelay message")

// fieldReader reads big-endian fields, and returns zero values after the first one that is missing.
// Parsers ignore trailing bytes, so that a later release can append fields.
type fieldReader struct {
	input  cryptobyte.String
	failed bool
}

func (r *fieldReader) require(ok bool) { r.failed = r.failed || !ok }

func (r *fieldReader) getError() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

func (r *fieldReader) readUint8() (value uint8) {
	r.require(r.input.ReadUint8(&value))
	return value
}

func (r *fieldReader) readUint32() (value uint32) {
	r.require(r.input.ReadUint32(&value))
	return value
}

func (r *fieldReader) readUint64() (value uint64) {
	r.require(r.input.ReadUint64(&value))
	return value
}

func (r *fieldReader) readArray(destination []byte) { r.require(r.input.CopyBytes(destination)) }

// readCount reads a one-byte count of at most limit.
func (r *fieldReader) readCount(limit int) int {
	count := int(r.readUint8())
	r.require(count <= limit)
	return min(count, limit)
}

// readVector reads bytes behind a one-byte length. The result aliases the input, and is nil if empty.
func (r *fieldReader) readVector() []byte {
	var value cryptobyte.String
	r.require(r.input.ReadUint8LengthPrefixed(&value))
	if value.Empty() {
		return nil
	}
	return value
}

func (r *fieldReader) readDuration() time.Duration {
	return time.Duration(r.readUint32()) * time.Millisecond
}

// appendVector panics if value has more than 255 bytes: callers pass only values with a lower limit.
func appendVector(destination, value []byte) []byte {
	if len(value) > math.MaxUint8 {
		panic("wire: vector exceeds 255 bytes")
	}
	return append(append(destination, byte(len(value))), value...)
}

// appendDuration writes whole milliseconds, rounded up so that only 0 encodes as 0.
func appendDuration(destination []byte, value time.Duration) []byte {
	milliseconds := (max(value, 0) + time.Millisecond - 1).Milliseconds()
	return binary.BigEndian.AppendUint32(destination, uint32(min(milliseconds, math.MaxUint32)))
}

func appendPreviousRelays(output []byte, relays []ids.RelayID) []byte {
	relays = relays[:min(len(relays), MaxPreviousRelays)]
	output = append(output, byte(len(relays)))
	for _, relay := range relays {
		output = binary.BigEndian.AppendUint64(output, uint64(relay))
	}
	return output
}

func (r *fieldReader) readPreviousRelays() (relays []ids.RelayID) {
	for range r.readCount(MaxPreviousRelays) {
		relays = append(relays, ids.RelayID(r.readUint64()))
	}
	return relays
}

func appendAddresses(output []byte, addresses []netip.AddrPort) []byte {
	addresses = addresses[:min(len(addresses), MaxRelayAddresses)]
	output = append(output, byte(len(addresses)))
	for _, address := range addresses {
		output = binary.BigEndian.AppendUint16(appendVector(output, address.Addr().AsSlice()), address.Port())
	}
	return output
}

func (r *fieldReader) readAddresses() (addresses []netip.AddrPort) {
	for range r.readCount(MaxRelayAddresses) {
		address, ok := netip.AddrFromSlice(r.readVector())
		var port uint16
		r.require(ok && r.input.ReadUint16(&port))
		addresses = append(addresses, netip.AddrPortFrom(address, port))
	}
	return addresses
}
