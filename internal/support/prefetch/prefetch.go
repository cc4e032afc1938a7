// Package prefetch loads memory into the CPU cache before its use. A viewer's state has left the cache by
// its next frame, and following its pointers would take one miss after another. See journal/forwarding.md.
package prefetch

import (
	"reflect"
	"unsafe"
)

const (
	lineSize = 64
	// maxRegionSize is how many bytes of one value are loaded.
	maxRegionSize = 21 * lineSize
	// maxRegions is the capacity of a WorkingSet, which ignores further values.
	maxRegions = 19
)

// region is the address of a cache line plus a number of lines. It does not keep its memory alive: a
// prefetch of any address is harmless.
type region uintptr

func newRegion(address, size uintptr) region {
	offset := address % lineSize
	return region(address - offset + (offset+min(size, maxRegionSize)+lineSize-1)/lineSize)
}

// Load starts loading *value.
func Load[T any](value *T) {
	loadRegions([]region{newRegion(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value))})
}

// LoadPrefix starts loading the first size bytes of data.
func LoadPrefix(data []byte, size int) {
	if len(data) > 0 {
		loadRegions([]region{newRegion(uintptr(unsafe.Pointer(&data[0])), uintptr(min(len(data), size)))})
	}
}

// WorkingSet lists the memory that a task will use. Its owner fills it while that memory is in the cache.
// The zero value is empty.
type WorkingSet struct {
	count   int
	regions [maxRegions]region
}

// Reset empties the set.
func (w *WorkingSet) Reset() { w.count = 0 }

// Add adds the value to which pointer points. It ignores nil and anything but a pointer.
func (w *WorkingSet) Add(pointer any) { w.AddPrefix(pointer, maxRegionSize) }

// AddPrefix is Add for the first size bytes of the value.
func (w *WorkingSet) AddPrefix(pointer any, size uintptr) {
	if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer && !value.IsNil() {
		w.addRegion(value.Pointer(), min(value.Type().Elem().Size(), size))
	}
}

// AddValue is Add without reflection.
func AddValue[T any](set *WorkingSet, value *T) {
	set.addRegion(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// AddFields adds the fields of one struct from *first through *last.
func AddFields[First, Last any](set *WorkingSet, first *First, last *Last) {
	start := uintptr(unsafe.Pointer(first))
	set.addRegion(start, uintptr(unsafe.Pointer(last))+unsafe.Sizeof(*last)-start)
}

// AddSlice adds the elements of values to set.
func AddSlice[T any](set *WorkingSet, values []T) {
	if len(values) > 0 {
		set.addRegion(uintptr(unsafe.Pointer(&values[0])), uintptr(len(values))*unsafe.Sizeof(values[0]))
	}
}

// AddLast adds the last element of values, if there is one.
func AddLast[T any](set *WorkingSet, values []T) { AddSlice(set, values[max(len(values)-1, 0):]) }

func (w *WorkingSet) addRegion(address, size uintptr) {
	if w.count < maxRegions && size > 0 {
		w.regions[w.count] = newRegion(address, size)
		w.count++
	}
}

// Load starts loading all values in the set.
func (w *WorkingSet) Load() { loadRegions(w.regions[:w.count]) }
