package h264

import (
	"encoding/binary"
	"slices"
)

const (
	nriMask            = 0x60
	fragmentStartFlag  = 0x80
	fragmentEndFlag    = 0x40
	fragmentHeaderSize = 2
	lengthFieldSize    = 2
)

// Packetize returns the RFC 6184 payloads (packetization-mode=1) of one access unit. maxSize must
// exceed 2. The fragments of a NAL unit have one size, except for a shorter last one, so that they
// leave in one UDP GSO send. Payloads may share memory with annexB.
func Packetize(annexB []byte, maxSize int) [][]byte {
	units := slices.DeleteFunc(slices.Collect(SplitNALUnits(annexB)), func(unit []byte) bool {
		nalType := GetNALType(unit)
		return nalType == NALDelimiter || nalType == NALFiller || !nalType.isSingleUnit()
	})
	payloads := make([][]byte, 0, len(annexB)/maxSize+len(units)+1)
	for len(units) > 0 {
		unitCount := countAggregatableUnits(units, maxSize)
		switch {
		case unitCount > 1:
			payloads = append(payloads, buildAggregate(units[:unitCount]))
		case len(units[0]) <= maxSize:
			payloads = append(payloads, units[0])
		default:
			payloads = appendFragments(payloads, units[0], maxSize)
		}
		units = units[max(unitCount, 1):]
	}
	return payloads
}

// isSingleUnit reports whether RFC 6184 carries the type as a NAL unit, and not as a packet type.
func (t NALType) isSingleUnit() bool { return t > 0 && t < nalSTAPA }

func countAggregatableUnits(units [][]byte, maxSize int) int {
	size := 1
	for index, unit := range units {
		if size += lengthFieldSize + len(unit); size > maxSize {
			return index
		}
	}
	return len(units)
}

func buildAggregate(units [][]byte) []byte {
	payload := []byte{0}
	for _, unit := range units {
		payload[0] = max(payload[0], unit[0]&nriMask)
		payload = append(binary.BigEndian.AppendUint16(payload, uint16(len(unit))), unit...)
	}
	payload[0] |= byte(nalSTAPA)
	return payload
}

func appendFragments(payloads [][]byte, unit []byte, maxSize int) [][]byte {
	body := unit[1:]
	fragmentCount := divideRoundingUp(len(body), maxSize-fragmentHeaderSize)
	buffer := make([]byte, 0, len(body)+fragmentCount*fragmentHeaderSize)
	firstIndex := len(payloads)
	for fragment := range slices.Chunk(body, divideRoundingUp(len(body), fragmentCount)) {
		offset := len(buffer)
		buffer = append(append(buffer, unit[0]&^nalTypeMask|byte(nalFUA), unit[0]&nalTypeMask), fragment...)
		payloads = append(payloads, buffer[offset:])
	}
	payloads[firstIndex][1] |= fragmentStartFlag
	payloads[len(payloads)-1][1] |= fragmentEndFlag
	return payloads
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
