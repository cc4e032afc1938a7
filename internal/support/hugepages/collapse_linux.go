package hugepages

import (
	"context"
	"os"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/liverelay/liverelay/internal/support/periodic"
	"github.com/liverelay/liverelay/internal/support/processors"
)

const (
	collapseInterval = 5 * time.Second
	// minCPUTime per collapseInterval leaves out an idle process, which would save less than the collapses cost.
	minCPUTime   = collapseInterval / 20
	settingsPath = "/sys/kernel/mm/transparent_hugepage/"
	// At most one in maxAbsentPageDivisor pages of a range may be absent, because a collapse makes them resident.
	maxAbsentPageDivisor = 8
	// A thread that touches a range during its collapse waits. So a pause of pauseFactor times the duration of the
	// collapses follows each maxBusyTime of them.
	maxBusyTime = time.Millisecond
	pauseFactor = 20
)

// CollapseMemory collapses the process's code and resident heap every few seconds, until ctx ends. It does that only where the
// kernel's setting is "madvise": "always" needs no help, and "never" is the operator's choice.
//
// MADV_HUGEPAGE is no alternative: a page fault of any thread could then wait for the kernel's memory compaction.
func CollapseMemory(ctx context.Context) {
	hugePageSize, err := strconv.Atoi(readSetting("hpage_pmd_size"))
	if err != nil || !strings.Contains(readSetting("enabled"), "[madvise]") {
		return
	}
	cpuTime := processors.ReadCPUTime()
	periodic.Run(ctx, collapseInterval, func() {
		if processors.ReadCPUTime()-cpuTime >= minCPUTime {
			collapseRanges(ctx, uintptr(hugePageSize))
		}
		cpuTime = processors.ReadCPUTime()
	})
}

func collapseRanges(ctx context.Context, size uintptr) {
	var busyTime time.Duration
	for _, start := range listResidentRanges(size) {
		startTime := time.Now()
		// This fails before Linux 6.1, without a free huge page, and for code on some file systems. The small pages then stay.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, size, unix.MADV_COLLAPSE)
		if busyTime += time.Since(startTime); busyTime >= maxBusyTime {
			if isRunning := periodic.Sleep(ctx, pauseFactor*busyTime); !isRunning {
				return
			}
			busyTime = 0
		}
	}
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
