package relay

import (
	"maps"
	"strings"
	"sync"
	"time"
)

const (
	tableSweepInterval = 10 * time.Second
	// maxTableSize bounds a table to about 20 MB, and its sweep to a few milliseconds.
	maxTableSize = 200_000
)

type expiringEntry[Value any] struct {
	value  Value
	expiry time.Time
}

// expiringTable remembers each key at least until its expiry. It is safe for concurrent use.
type expiringTable[Value any] struct {
	mutex   sync.Mutex
	entries map[string]expiringEntry[Value]
	// sweepTime only rises, so a backward clock step cannot revive a forgotten key.
	sweepTime time.Time
}

// addEntry returns false if key is present, expiry has passed or the table is full.
func (t *expiringTable[Value]) addEntry(now time.Time, key string, value Value, expiry time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.sweepTime) >= tableSweepInterval {
		t.sweepTime = now
		maps.DeleteFunc(t.entries, func(_ string, entry expiringEntry[Value]) bool { return !entry.expiry.After(now) })
	}
	if _, isPresent := t.entries[key]; isPresent || !expiry.After(now) || !expiry.After(t.sweepTime) || len(t.entries) == maxTableSize {
		return false
	}
	if t.entries == nil {
		t.entries = map[string]expiringEntry[Value]{}
	}
	t.entries[strings.Clone(key)] = expiringEntry[Value]{value, expiry}
	return true
}

// getValue returns the zero value if key is absent.
func (t *expiringTable[Value]) getValue(key string) Value {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[key].value
}
