package main

import (
	"encoding/binary"
	"math/rand/v2"
)

const (
	datagramSize     = 1200
	destinationCount = 1024
	// batchSize is the number of datagrams in one batch, and a multiple of every segment count.
	batchSize = 224
	udpPort   = 5004
	// frameHeaderSize is the size of the Ethernet, IPv4 and UDP headers.
	frameHeaderSize = 14 + 20 + 8
	patternCount    = 251
)

// segmentCounts lists the numbers of consecutive datagrams for one destination.
var segmentCounts = [...]int{1, 7, 14, 28}

var pattern = func() (data [datagramSize + patternCount]byte) {
	_, _ = rand.NewChaCha8([32]byte{}).Read(data[:])
	return data
}()

// A batch describes batchSize datagrams with consecutive sequence numbers.
type batch struct {
	prefix                      [2]byte
	firstSequence, segmentCount int
}

func (b batch) getDestination(datagramIndex int) [4]byte {
	destinationIndex := (b.firstSequence + datagramIndex) / b.segmentCount % destinationCount
	return [4]byte{b.prefix[0], b.prefix[1], byte(1 + destinationIndex>>8), byte(destinationIndex)}
}

func (b batch) writePayload(datagramIndex int, payload []byte) {
	sequence := b.firstSequence + datagramIndex
	copy(payload, pattern[sequence%patternCount:])
	binary.BigEndian.PutUint64(payload, uint64(sequence))
}

// A sender is one transmit interface.
type sender interface {
	// getPayload returns the buffer of one datagram, to which a relay would write its ciphertext.
	getPayload(datagramIndex int) []byte
	// sendBatch returns when the kernel has released all payload buffers.
	sendBatch(batch) error
}
