package prefetch

import "testing"

func TestRegionCoversExactlyTheLinesOfItsValue(t *testing.T) {
	for address := uintptr(4096); address < 4096+lineSize; address++ {
		for _, size := range []uintptr{1, 63, 64, 65, maxRegionSize, 1 << 20} {
			actual := uintptr(newRegion(address, size))
			expectedCount := (address+min(size, maxRegionSize)-1)/lineSize - address/lineSize + 1
			if actual != 4096+expectedCount {
				t.Fatalf("newRegion(%d, %d) = %d, expected %d lines from 4096", address, size, actual, expectedCount)
			}
		}
	}
}

func TestWorkingSetIgnoresEmptyValuesAndOverflow(t *testing.T) {
	var set WorkingSet
	set.Add(nil)
	set.Add((*int)(nil))
	set.Add(1)
	AddSlice(&set, []int{})
	if set.Load(); set.count != 0 {
		t.Fatalf("the set has %d regions, expected 0", set.count)
	}
	set.addRegion(0, 1<<20) // An unmapped address must not fault.
	for range 2 * maxRegions {
		set.Add(new(int))
	}
	if set.Load(); set.count != maxRegions {
		t.Fatalf("the set has %d regions, expected %d", set.count, maxRegions)
	}
}
