// Package expiring provides a bounded table whose entries expire.
package expiring

import (
	"maps"
	"strings"
	"sync"
	"time"
)

const (
	sweepInterval = 10 * time.Second
	// maxEntryCount bounds a table to about 20 MB, and its sweep to a few milliseconds.
	maxEntryCount = 200_000
)

type entry[Value any] struct {
	value  Value
	expiry time.Time
}

// Table remembers each key at least until its expiry. It is safe for concurrent use, and its zero value is empty.
type Table[Value any] struct {
	mutex   sync.Mutex
	entries map[string]entry[Value]
	// sweepTime only rises, so a backward clock step cannot revive a forgotten key.
	sweepTime time.Time
}

// Add returns false if key is present, expiry has passed or the table is full.
func (t *Table[Value]) Add(now time.Time, key string, value Value, expiry time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.sweepTime) >= sweepInterval {
		t.sweepTime = now
		maps.DeleteFunc(t.entries, func(_ string, entry entry[Value]) bool { return !entry.expiry.After(now) })
	}
	_, isPresent := t.entries[key]
	if isPresent || !expiry.After(now) || !expiry.After(t.sweepTime) || len(t.entries) == maxEntryCount {
		return false
	}
	if t.entries == nil {
		t.entries = map[string]entry[Value]{}
	}
	t.entries[strings.Clone(key)] = entry[Value]{value, expiry}
	return true
}

// Lookup returns the zero value if key is absent.
func (t *Table[Value]) Lookup(key string) Value {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[key].value
}

// Remove forgets key.
func (t *Table[Value]) Remove(key string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.entries, key)
}
