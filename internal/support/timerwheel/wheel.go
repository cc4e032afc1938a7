// Package timerwheel schedules many timers for one goroutine in constant time, without allocation.
package timerwheel

import (
	"math/bits"
	"time"
)

const (
	// Resolution is the length of a tick. A timer never expires early, and at most one tick late.
	Resolution = time.Millisecond
	slotCount  = 4096
)

// Timer is embedded in the value that it schedules. It must not be copied while scheduled.
type Timer[T any] struct {
	Value          T
	tick           int64
	previous, next *Timer[T]
}

// IsScheduled reports whether the timer is in a wheel.
func (t *Timer[T]) IsScheduled() bool { return t.next != nil }

// Cancel removes the timer from its wheel, if it is in one.
func (t *Timer[T]) Cancel() {
	if t.next != nil {
		t.previous.next, t.next.previous = t.next, t.previous
		t.previous, t.next = nil, nil
	}
}

func (t *Timer[T]) appendTo(list *Timer[T]) {
	t.previous, t.next = list.previous, list
	list.previous.next, list.previous = t, t
}

// Wheel is a hashed timing wheel. Each slot is a circular list behind a sentinel, whose tick is at least
// that of its timers.
type Wheel[T any] struct {
	start time.Time
	// tick is the latest tick whose timers have moved to expired.
	tick    int64
	expired Timer[T]
	// occupied has a bit for each slot that may hold a timer. The others are zero, so a collection follows no pointer.
	occupied [slotCount / 64]uint64
	slots    [slotCount]Timer[T]
}

// New returns an empty wheel.
func New[T any](now time.Time) *Wheel[T] {
	wheel := &Wheel[T]{start: now}
	wheel.expired.previous, wheel.expired.next = &wheel.expired, &wheel.expired
	return wheel
}

// Schedule sets the timer's deadline, replacing any earlier one. The zero time cancels the timer.
func (w *Wheel[T]) Schedule(timer *Timer[T], deadline time.Time) {
	timer.Cancel()
	if deadline.IsZero() {
		return
	}
	timer.tick = int64((deadline.Sub(w.start) + Resolution - 1) / Resolution)
	if timer.tick <= w.tick {
		timer.appendTo(&w.expired)
		return
	}
	index := timer.tick % slotCount
	slot := &w.slots[index]
	if !w.isOccupied(timer.tick) {
		w.occupied[index/64] |= 1 << (index % 64)
		slot.previous, slot.next = slot, slot
	}
	timer.appendTo(slot)
	slot.tick = max(slot.tick, timer.tick)
}

// Expire makes the timer due at once. A timer that is already due keeps its order.
func (w *Wheel[T]) Expire(timer *Timer[T]) {
	if !timer.IsScheduled() || timer.tick > w.tick {
		timer.Cancel()
		timer.tick = w.tick
		timer.appendTo(&w.expired)
	}
}

// PopExpired removes and returns the timer that has been due longest, or nil if none is due at now.
func (w *Wheel[T]) PopExpired(now time.Time) *Timer[T] {
	w.Advance(now)
	timer := w.expired.next
	if timer == &w.expired {
		return nil
	}
	timer.Cancel()
	return timer
}

// PeekExpired returns the next two results of PopExpired, as far as Advance has queued them.
func (w *Wheel[T]) PeekExpired() (first, second *Timer[T]) {
	if first = w.expired.next; first == &w.expired {
		return nil, nil
	}
	if first.next == &w.expired {
		return first, nil
	}
	return first, first.next
}

// LongestWait returns how long the next result of PopExpired had been due at the latest Advance, or false if no timer
// was due.
func (w *Wheel[T]) LongestWait() (time.Duration, bool) {
	timer := w.expired.next
	if timer == &w.expired {
		return 0, false
	}
	return time.Duration(w.tick-timer.tick) * Resolution, true
}

// Advance queues the timers that are due at now.
func (w *Wheel[T]) Advance(now time.Time) {
	for target := int64(now.Sub(w.start) / Resolution); w.tick < target; {
		// Most slots are empty, and reading one misses the CPU's caches.
		if w.tick = min(w.findOccupiedTick(w.tick+1, target), target); !w.isOccupied(w.tick) {
			return
		}
		slot := &w.slots[w.tick%slotCount]
		if first, last := slot.next, slot.previous; slot.tick <= w.tick && first != slot {
			// All are due, and reading each would miss the CPU's caches.
			first.previous, last.next = w.expired.previous, &w.expired
			w.expired.previous.next, w.expired.previous = first, last
			slot.previous, slot.next = slot, slot
		}
		for timer := slot.next; timer != slot; {
			next := timer.next
			if timer.tick <= w.tick {
				timer.Cancel()
				timer.appendTo(&w.expired)
			}
			timer = next
		}
		if slot.next == slot {
			w.clearOccupied(w.tick)
		}
	}
}

func (w *Wheel[T]) isOccupied(tick int64) bool {
	return w.occupied[tick%slotCount/64]&(1<<(tick%64)) != 0
}

func (w *Wheel[T]) clearOccupied(tick int64) {
	w.occupied[tick%slotCount/64] &^= 1 << (tick % 64)
	w.slots[tick%slotCount] = Timer[T]{}
}

// findOccupiedTick returns the first tick from first to last whose slot may hold a timer, or else a tick beyond last.
func (w *Wheel[T]) findOccupiedTick(first, last int64) int64 {
	tick := first
	for ; tick <= last; tick += 64 - tick%64 {
		if word := w.occupied[tick%slotCount/64] >> (tick % 64); word != 0 {
			return tick + int64(bits.TrailingZeros64(word))
		}
	}
	return tick
}

// GetNextDeadline returns when to call PopExpired next, or the zero time if the wheel is empty. The
// result is early for a timer that is more than one revolution away.
func (w *Wheel[T]) GetNextDeadline() time.Time {
	if timer := w.expired.next; timer != &w.expired {
		return w.start.Add(time.Duration(timer.tick) * Resolution)
	}
	lastTick := w.tick + slotCount
	for tick := w.findOccupiedTick(w.tick+1, lastTick); tick <= lastTick; tick = w.findOccupiedTick(tick+1, lastTick) {
		if slot := &w.slots[tick%slotCount]; slot.next != slot {
			return w.start.Add(time.Duration(tick) * Resolution)
		}
		w.clearOccupied(tick)
	}
	return time.Time{}
}
