package storesim

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/liverelay/liverelay/internal/store/replica"
)

var errDiskFailure = errors.New("simulated disk failure")

type simulatedSegment struct {
	data       []byte
	syncedSize int
}

type simulatedDisk struct {
	segments []simulatedSegment
	// failingOperation, if positive, counts down to the write operation that fails.
	failingOperation int
}

func (d *simulatedDisk) runOperation(apply func()) error {
	if d.failingOperation--; d.failingOperation == 0 {
		return errDiskFailure
	}
	apply()
	return nil
}

func (d *simulatedDisk) ReadSegments() (contents [][]byte, err error) {
	for index, segment := range d.segments {
		d.segments[index].syncedSize = len(segment.data)
		contents = append(contents, segment.data)
	}
	return contents, nil
}

func (d *simulatedDisk) getNewestSegment() *simulatedSegment { return &d.segments[len(d.segments)-1] }

func (d *simulatedDisk) StartSegment() error {
	return d.runOperation(func() { d.segments = append(d.segments, simulatedSegment{}) })
}

// AppendData writes half of data when it fails, as a full disk may.
func (d *simulatedDisk) AppendData(data []byte) error {
	segment, half := d.getNewestSegment(), len(data)/2
	segment.data = append(segment.data, data[:half]...)
	return d.runOperation(func() { segment.data = append(segment.data, data[half:]...) })
}

func (d *simulatedDisk) SyncData() error {
	segment := d.getNewestSegment()
	return d.runOperation(func() { segment.syncedSize = len(segment.data) })
}

func (d *simulatedDisk) RemoveOldSegments() error {
	for len(d.segments) > 1 {
		if err := d.runOperation(func() { d.segments = d.segments[1:] }); err != nil {
			return err
		}
	}
	return nil
}

// losePower keeps a random prefix of each segment's unsynced bytes, and may zero a range within it.
func (d *simulatedDisk) losePower(random *rand.Rand) {
	for index := range d.segments {
		segment := &d.segments[index]
		segment.data = segment.data[:segment.syncedSize+random.IntN(len(segment.data)-segment.syncedSize+1)]
		if random.IntN(2) == 0 {
			zeroRandomRange(random, segment.data[segment.syncedSize:])
		}
	}
}

func zeroRandomRange(random *rand.Rand, data []byte) {
	data = data[random.IntN(len(data)+1):]
	clear(data[:min(len(data), 16)])
}

func (d *simulatedDisk) copySyncedData() *simulatedDisk {
	copied := &simulatedDisk{}
	for _, segment := range d.segments {
		copied.segments = append(copied.segments, simulatedSegment{slices.Clone(segment.data[:segment.syncedSize]), segment.syncedSize})
	}
	return copied
}

func (d *simulatedDisk) mustReplay() replica.DiskContents {
	contents, err := replica.ReplayLog(d, simulationLimits)
	if err != nil {
		panic(err)
	}
	return contents
}
