package main

import (
	"sync/atomic"
	"unsafe"
)

// ringSize is a power of two that is at least batchSize.
const ringSize = 256

// A ring is a single-producer, single-consumer queue in memory shared with the kernel.
type ring[Entry any] struct {
	producer, consumer *atomic.Uint32
	entries            []Entry
}

func newRing[Entry any, Offset uint32 | uint64](memory []byte, producerOffset, consumerOffset Offset, entryMemory []byte, entryCount uint32) ring[Entry] {
	return ring[Entry]{
		producer: (*atomic.Uint32)(unsafe.Pointer(&memory[producerOffset])),
		consumer: (*atomic.Uint32)(unsafe.Pointer(&memory[consumerOffset])),
		entries:  unsafe.Slice((*Entry)(unsafe.Pointer(&entryMemory[0])), entryCount),
	}
}

func (r *ring[Entry]) getEntry(position uint32) *Entry {
	return &r.entries[position&uint32(len(r.entries)-1)]
}

func (r *ring[Entry]) getPendingCount() uint32 { return r.producer.Load() - r.consumer.Load() }
