// Package deque provides a FIFO queue with random access that allocates only when it grows.
package deque

import "github.com/liverelay/liverelay/internal/support/prefetch"

const minCapacity = 8

// Deque is a ring buffer. The zero value is empty. Pointers to elements are valid until the next
// PushBack.
type Deque[T any] struct {
	elements     []T // The length is 0 or a power of 2.
	head, length int
}

// Len returns the number of elements.
func (d *Deque[T]) Len() int { return d.length }

// At returns the element at index, where 0 is the oldest. index must be below Len.
func (d *Deque[T]) At(index int) *T { return &d.elements[(d.head+index)&(len(d.elements)-1)] }

// AddRange adds the memory of count elements from index to set. The range may extend beyond Len.
func (d *Deque[T]) AddRange(set *prefetch.WorkingSet, index, count int) {
	if size := len(d.elements); size > 0 {
		start := (d.head + index) & (size - 1)
		end := start + min(count, size)
		prefetch.AddSlice(set, d.elements[start:min(end, size)])
		prefetch.AddSlice(set, d.elements[:max(end-size, 0)])
	}
}

// Reserve makes room for capacity elements.
func (d *Deque[T]) Reserve(capacity int) {
	if capacity <= len(d.elements) {
		return
	}
	size := minCapacity
	for size < capacity {
		size *= 2
	}
	elements := make([]T, size)
	for index := range d.length {
		elements[index] = *d.At(index)
	}
	d.elements, d.head = elements, 0
}

// PushBack appends element.
func (d *Deque[T]) PushBack(element T) {
	if d.length == len(d.elements) {
		d.Reserve(d.length + 1)
	}
	*d.At(d.length) = element
	d.length++
}

// PopFront removes and returns the oldest element. The deque must not be empty.
func (d *Deque[T]) PopFront() T {
	var element T
	element, *d.At(0) = *d.At(0), element
	d.head = (d.head + 1) & (len(d.elements) - 1)
	d.length--
	return element
}
