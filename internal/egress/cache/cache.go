// Package cache shares the result of expensive work among concurrent and later requests.
package cache

import (
	"context"
	"time"

	"github.com/maypok86/otter/v2"
)

const (
	defaultLoadTimeout = 20 * time.Second
	// entryOverhead is about the memory of a key and its node, in bytes.
	entryOverhead = 256
)

// Cache is safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	// LoadTimeout bounds a load, which outlives the request that has started it.
	LoadTimeout time.Duration
	values      *otter.Cache[Key, Value]
}

// New returns a cache of at most maxSize bytes, which keeps each value for at most lifetime.
func New[Key comparable, Value any](maxSize uint64, lifetime time.Duration, measureSize func(Value) int) *Cache[Key, Value] {
	return &Cache[Key, Value]{defaultLoadTimeout, otter.Must(&otter.Options[Key, Value]{
		MaximumWeight: maxSize, ExpiryCalculator: otter.ExpiryWriting[Key, Value](lifetime),
		Weigher: func(_ Key, value Value) uint32 { return uint32(entryOverhead + measureSize(value)) },
	})}
}

// NewForBytes is New for values of bytes.
func NewForBytes[Key comparable](maxSize uint64, lifetime time.Duration) *Cache[Key, []byte] {
	return New[Key](maxSize, lifetime, func(value []byte) int { return cap(value) })
}

// Get calls load unless key is cached or being loaded. It does not cache an error.
func (c *Cache[Key, Value]) Get(ctx context.Context, key Key, load func(context.Context) (Value, error)) (Value, error) {
	return c.values.Get(ctx, key, otter.LoaderFunc[Key, Value](func(ctx context.Context, _ Key) (Value, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.LoadTimeout)
		defer cancel()
		return load(ctx)
	}))
}
