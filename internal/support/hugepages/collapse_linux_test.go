package hugepages

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyAlmostResidentRangesAreListed(t *testing.T) {
	const rangeSize = 2 << 20
	residentSizes := []int{rangeSize, rangeSize / 2, 0, rangeSize * 7 / 8}
	memory, err := unix.Mmap(-1, 0, (len(residentSizes)+1)*rangeSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // It fails only on a kernel without huge pages.
	aligned := memory[-uintptr(unsafe.Pointer(&memory[0]))%rangeSize:]
	for index, size := range residentSizes {
		for offset := 0; offset < size; offset += os.Getpagesize() {
			aligned[index*rangeSize+offset] = 1
		}
	}
	starts := listResidentRanges(rangeSize)
	for index, size := range residentSizes {
		expected := size >= rangeSize*7/8
		if isListed := slices.Contains(starts, uintptr(unsafe.Pointer(&aligned[index*rangeSize]))); isListed != expected {
			t.Errorf("range with %d resident bytes is listed = %t, expected %t", size, isListed, expected)
		}
	}
}
