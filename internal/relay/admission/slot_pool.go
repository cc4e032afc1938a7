package admission

import "sync/atomic"

// SlotPool counts the sessions of one role against their limit. It is safe for concurrent use.
type SlotPool struct {
	capacity  int64
	usedCount atomic.Int64
}

// Acquire takes a slot, or returns false if none is free.
func (p *SlotPool) Acquire() bool {
	for {
		usedCount := p.usedCount.Load()
		if usedCount >= p.capacity {
			return false
		}
		if p.usedCount.CompareAndSwap(usedCount, usedCount+1) {
			return true
		}
	}
}

// Release frees a slot that Acquire has taken.
func (p *SlotPool) Release() { p.usedCount.Add(-1) }

// UsedCount returns the number of slots in use.
func (p *SlotPool) UsedCount() int { return int(p.usedCount.Load()) }

// FreeCount returns the number of slots not in use.
func (p *SlotPool) FreeCount() int { return int(p.capacity - p.usedCount.Load()) }

func (p *SlotPool) hasFreeSlot() bool { return p.usedCount.Load() < p.capacity }
