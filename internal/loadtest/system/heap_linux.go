package system

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// maxReservedBytesPerCore keeps the reservation far below the memory of a machine.
const maxReservedBytesPerCore = 256 << 20

// ReserveHeap backs the next size bytes of the heap with resident huge pages, and lets several times that much garbage
// accumulate between collections until release is called. Page faults and TLB misses otherwise stall
// the generator, most of all in a virtual machine. See journal/generator-speed.md.
func ReserveHeap(size int) (release func()) {
	size = min(size, maxReservedBytesPerCore*runtime.NumCPU())
	// The allocator reuses the lowest free addresses first, and the heap may grow into the rest.
	region := make([]byte, 5*size)
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE) // Fails only on a kernel without transparent huge pages.
	for offset := 0; offset < size; offset += os.Getpagesize() {
		region[offset] = 1
	}
	// The ballast uses no memory, once the pages that the allocator may have cleared are returned.
	ballast := make([]byte, 2*size)
	_ = unix.Madvise(ballast, unix.MADV_DONTNEED) // Fails only for an empty slice.
	runtime.KeepAlive(region)
	runtime.GC()
	return func() { runtime.KeepAlive(ballast) }
}
