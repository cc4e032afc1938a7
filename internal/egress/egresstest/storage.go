// Package egresstest has the storages and shows that the egress tests use.
package egresstest

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/liverelay/liverelay/internal/egress/storage"
)

var errDown = errors.New("the storage is down")

// MemoryStorage implements storage.Storage. Its zero value is empty.
type MemoryStorage struct {
	IsDown atomic.Bool
	// SegmentPutCount counts the writes of media.
	SegmentPutCount atomic.Int64

	mutex    sync.Mutex
	contents map[string][]byte
	versions map[string]int
}

func (m *MemoryStorage) access(operation func() error) error {
	if m.IsDown.Load() {
		return errDown
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.contents == nil {
		m.contents, m.versions = map[string][]byte{}, map[string]int{}
	}
	return operation()
}

func (m *MemoryStorage) Put(_ context.Context, key string, data []byte) error {
	return m.access(func() error {
		m.contents[key] = data
		if m.versions[key]++; strings.HasSuffix(key, ".mp4") {
			m.SegmentPutCount.Add(1)
		}
		return nil
	})
}

func (m *MemoryStorage) Get(_ context.Context, key string) (data []byte, err error) {
	err = m.access(func() error {
		var isFound bool
		if data, isFound = m.contents[key]; !isFound {
			return storage.ErrNotFound
		}
		return nil
	})
	return data, err
}

func (m *MemoryStorage) List(_ context.Context, directory string) (objects []storage.Object, err error) {
	err = m.access(func() error {
		for _, key := range slices.Sorted(maps.Keys(m.contents)) {
			if strings.HasPrefix(key, directory+"/") {
				objects = append(objects, storage.Object{Key: key, Size: int64(len(m.contents[key])), Version: strconv.Itoa(m.versions[key])})
			}
		}
		return nil
	})
	return objects, err
}

func (m *MemoryStorage) ListDirectories(ctx context.Context, directory string) (names []string, _ error) {
	objects, err := m.List(ctx, directory)
	for _, object := range objects {
		if name, _, isNested := strings.Cut(strings.TrimPrefix(object.Key, directory+"/"), "/"); isNested {
			names = append(names, name)
		}
	}
	return slices.Compact(names), err
}

func (m *MemoryStorage) Delete(_ context.Context, keys ...string) error {
	return m.access(func() error {
		for _, key := range keys {
			delete(m.contents, key)
		}
		return nil
	})
}
