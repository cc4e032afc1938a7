package hugepages

import (
	"context"
	"os"
	"strconv"
	"strings"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	settingsPath = "/sys/kernel/mm/transparent_hugepage/"
	// At most one in maxAbsentPageDivisor pages of a range may be absent, because a collapse makes them resident.
	maxAbsentPageDivisor = 8
)

// CollapseMemory collapses the process's code and resident heap every few seconds of steady load, until ctx ends. It does
// that only where the kernel's setting is "madvise": "always" needs no help, and "never" is the operator's choice.
//
// MADV_HUGEPAGE is no alternative: a page fault of any thread could then wait for the kernel's memory compaction.
func CollapseMemory(ctx context.Context) {
	hugePageSize, err := strconv.Atoi(readSetting("hpage_pmd_size"))
	if err != nil || !strings.Contains(readSetting("enabled"), "[madvise]") {
		return
	}
	collapser := collapser{
		readActivity: readActivity,
		listRanges:   func() []uintptr { return listResidentRanges(uintptr(hugePageSize)) },
		collapseRange: func(start uintptr) {
			// This fails before Linux 6.1, without a free huge page, and for code on some file systems. The small pages then stay.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, uintptr(hugePageSize), unix.MADV_COLLAPSE)
		},
	}
	collapser.run(ctx)
}

// readSetting returns the empty string on a kernel without transparent huge pages.
func readSetting(name string) string {
	value, _ := os.ReadFile(settingsPath + name)
	return strings.TrimSpace(string(value))
}

// listResidentRanges returns the start of each aligned range of size bytes that is almost all resident, in code
// or anonymous memory.
func listResidentRanges(size uintptr) (starts []uintptr) {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	mappings, _ := process.ProcMaps()
	residency := make([]byte, int(size)/os.Getpagesize())
	for _, mapping := range mappings {
		if isData := mapping.Inode == 0 && mapping.Perms.Write && mapping.Perms.Private; !isData && !mapping.Perms.Execute {
			continue
		}
		for start := (mapping.StartAddr + size - 1) / size * size; start+size <= mapping.EndAddr; start += size {
			_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, start, size, uintptr(unsafe.Pointer(&residency[0])))
			if errno == 0 && countAbsentPages(residency) <= len(residency)/maxAbsentPageDivisor {
				starts = append(starts, start)
			}
		}
	}
	return starts
}

func countAbsentPages(residency []byte) (count int) {
	for _, flags := range residency {
		count += int(^flags & 1)
	}
	return count
}
