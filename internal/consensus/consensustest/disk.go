package consensustest

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/consensus"
)

var errPowerLost = errors.New("consensustest: the disk has lost power")

// Disk is a consensus.Disk in memory. Its zero value is empty.
type Disk struct {
	// SyncDuration is the time.Duration of each Sync.
	SyncDuration atomic.Int64

	mutex        sync.Mutex
	files        map[string]*file
	hasLostPower bool
}

type file struct {
	disk       *Disk
	data       []byte
	syncedSize int
}

// Copy returns a disk with what a power loss would leave now: the synchronized data, and a third of the rest.
func (d *Disk) Copy() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	copied := &Disk{files: map[string]*file{}}
	copied.SyncDuration.Store(d.SyncDuration.Load())
	for name, f := range d.files {
		size := f.syncedSize + (len(f.data)-f.syncedSize)/3
		copied.files[name] = &file{copied, slices.Clone(f.data[:size]), size}
	}
	return copied
}

// LosePower makes all further changes fail, and returns the disk as the next start finds it.
func (d *Disk) LosePower() *Disk {
	_ = d.change(func() error {
		d.hasLostPower = true
		return nil
	})
	return d.Copy()
}

// FlipBit damages the file with that name, at offset modulo its size.
func (d *Disk) FlipBit(name string, offset int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if data := d.files[name].data; len(data) > 0 {
		data[offset%len(data)] ^= 1
	}
}

func (d *Disk) change(apply func() error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hasLostPower {
		return errPowerLost
	}
	if d.files == nil {
		d.files = map[string]*file{}
	}
	return apply()
}

// List implements consensus.Disk.
func (d *Disk) List() ([]string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.files)), nil
}

// Open implements consensus.Disk.
func (d *Disk) Open(name string) (io.ReadCloser, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(bytes.NewReader(d.files[name].data)), nil
}

// Create implements consensus.Disk.
func (d *Disk) Create(name string) (consensus.File, error) {
	created := &file{disk: d}
	return created, d.change(func() error {
		d.files[name] = created
		return nil
	})
}

// Rename implements consensus.Disk.
func (d *Disk) Rename(oldName, newName string) error {
	return d.change(func() error {
		if d.files[oldName] == nil {
			return fs.ErrNotExist
		}
		d.files[newName] = d.files[oldName]
		delete(d.files, oldName)
		return nil
	})
}

// Remove implements consensus.Disk.
func (d *Disk) Remove(name string) error {
	return d.change(func() error {
		if d.files[name] == nil {
			return fs.ErrNotExist
		}
		delete(d.files, name)
		return nil
	})
}

func (f *file) Write(data []byte) (int, error) {
	return len(data), f.disk.change(func() error {
		f.data = append(f.data, data...)
		return nil
	})
}

func (f *file) Sync() error {
	time.Sleep(time.Duration(f.disk.SyncDuration.Load()))
	return f.disk.change(func() error {
		f.syncedSize = len(f.data)
		return nil
	})
}

func (f *file) Close() error { return nil }
