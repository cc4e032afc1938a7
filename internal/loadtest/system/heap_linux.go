package system

import (
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// maxReservedBytesPerCore keeps the reservation far below the memory of a machine.
	maxReservedBytesPerCore = 512 << 20
	// touchSize is how much of the reservation one goroutine makes resident.
	touchSize = 64 << 20
)

// ReserveHeap backs the next size bytes of the heap with resident huge pages, and lets several times that much garbage
// accumulate between collections until release is called. Page faults and TLB misses otherwise stall the generator,
// most of all in a virtual machine, and a collection stalls the relays beside it. See journal/generator-speed.md.
func ReserveHeap(size int) (release func()) {
	size = min(size, maxReservedBytesPerCore*runtime.NumCPU())
	// The allocator reuses the lowest free addresses first, and the heap may grow into the rest.
	region := make([]byte, 3*size)
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE) // Fails only on a kernel without transparent huge pages.
	var tasks sync.WaitGroup
	for part := range slices.Chunk(region[:size], touchSize) {
		tasks.Go(func() {
			for offset := 0; offset < len(part); offset += os.Getpagesize() {
				part[offset] = 1
			}
		})
	}
	tasks.Wait()
	// The ballast uses no memory, once the pages that the allocator may have cleared are returned.
	ballast := make([]byte, size)
	_ = unix.Madvise(ballast, unix.MADV_DONTNEED) // Fails only for an empty slice.
	runtime.KeepAlive(region)
	runtime.GC()
	return func() { runtime.KeepAlive(ballast) }
}
