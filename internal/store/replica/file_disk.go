package replica

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

// segmentNameFormat has a fixed width, so that name order is creation order.
const segmentNameFormat = "%016x.log"

// FileDisk stores each segment as a file in one directory.
type FileDisk struct {
	Directory      string
	segmentNumbers []uint64
	file           *os.File

	BuffersUntilSync bool
	unsyncedData     []byte
	syncDelay        atomic.Pointer[delayRange]
}

type delayRange struct{ minimum, maximum time.Duration }

func (r *delayRange) drawDelay() time.Duration {
	if r.minimum <= 0 {
		return time.Duration(rand.Float64() * float64(r.maximum))
	}
	return time.Duration(float64(r.minimum) * math.Pow(float64(r.maximum)/float64(r.minimum), rand.Float64()))
}

// SetFsyncDelay implements Server.SetFsyncDelay. It is safe for concurrent use.
func (d *FileDisk) SetFsyncDelay(minimum, maximum time.Duration) {
	d.syncDelay.Store(&delayRange{minimum, max(minimum, maximum)})
}

func (d *FileDisk) getSegmentPath(number uint64) string {
	return filepath.Join(d.Directory, fmt.Sprintf(segmentNameFormat, number))
}

// ReadSegments makes all segments durable and returns their contents, oldest first.
func (d *FileDisk) ReadSegments() ([][]byte, error) {
	files, err := os.ReadDir(d.Directory)
	if err != nil {
		return nil, err
	}
	var segments [][]byte
	for _, file := range files {
		var number uint64
		if _, err := fmt.Sscanf(
			file.Name(),
			segmentNameFormat,
			&number,
		); err != nil ||
			file.Name() != fmt.Sprintf(segmentNameFormat, number) {
			continue
		}
		data, err := os.ReadFile(d.getSegmentPath(number))
		if err := errors.Join(err, syncPath(d.getSegmentPath(number))); err != nil {
			return nil, err
		}
		d.segmentNumbers, segments = append(d.segmentNumbers, number), append(segments, data)
	}
	return segments, nil
}

// StartSegment creates the segment that AppendData writes to.
func (d *FileDisk) StartSegment() error {
	number := uint64(1)
	if len(d.segmentNumbers) > 0 {
		number = d.segmentNumbers[len(d.segmentNumbers)-1] + 1
	}
	file, err := os.OpenFile(d.getSegmentPath(number), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	d.CloseSegment()
	d.file, d.segmentNumbers = file, append(d.segmentNumbers, number)
	return syncPath(d.Directory)
}

// CloseSegment closes the newest segment, if it is open.
func (d *FileDisk) CloseSegment() {
	if d.file != nil {
		d.file.Close()
	}
}

// AppendData writes to the newest segment.
func (d *FileDisk) AppendData(data []byte) error {
	if d.BuffersUntilSync {
		d.unsyncedData = append(d.unsyncedData, data...)
		return nil
	}
	_, err := d.file.Write(data)
	return err
}

// SyncData makes the appended data durable.
func (d *FileDisk) SyncData() error {
	if delay := d.syncDelay.Load(); delay != nil {
		time.Sleep(delay.drawDelay())
	}
	if d.BuffersUntilSync {
		if _, err := d.file.Write(d.unsyncedData); err != nil {
			return err
		}
		d.unsyncedData = d.unsyncedData[:0]
	}
	return d.file.Sync()
}

// RemoveOldSegments needs no directory sync: a segment that reappears merges without effect.
func (d *FileDisk) RemoveOldSegments() error {
	for ; len(d.segmentNumbers) > 1; d.segmentNumbers = d.segmentNumbers[1:] {
		if err := os.Remove(d.getSegmentPath(d.segmentNumbers[0])); err != nil {
			return err
		}
	}
	return nil
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Snapshot is the durable content of a replica's directory.
type Snapshot struct{ contents DiskContents }

// ReadSnapshot reads the directory of a stopped replica.
func ReadSnapshot(directory string) (*Snapshot, error) {
	contents, err := ReplayLog(&FileDisk{Directory: directory}, DefaultLimits)
	if err != nil {
		return nil, err
	}
	return &Snapshot{contents}, nil
}

// GetRecord returns the zero Record for an unknown session.
func (s *Snapshot) GetRecord(session ids.SessionID) protocol.Record {
	value, _ := s.contents.Table.FindEntry(session)
	return value.Record
}

// GetWatermark returns the latest expiry of a dropped record, in Unix seconds.
func (s *Snapshot) GetWatermark() int64 { return s.contents.State.Watermark }

// GetGeneration returns zero if no recovery was completed on this disk.
func (s *Snapshot) GetGeneration() uint64 { return s.contents.State.Generation }
