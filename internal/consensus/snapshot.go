package consensus

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/raft/v3/raftpb"
)

// A snapshot, on disk, on the wire and as a backup, is one Zstandard frame with a checksum. Its content is a line of
// JSON with the progress, and then the output of the StateMachine.

var errDamagedSnapshot = errors.New("the snapshot is damaged or incomplete")

func encodeSnapshot(output io.Writer, header progress, writeState func(io.Writer) error) error {
	encoder, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<17))
	if err != nil {
		return err
	}
	header.Format = formatVersion
	if err := errors.Join(json.NewEncoder(encoder).Encode(header), writeState(encoder)); err != nil {
		return err // Without Close, which would complete the frame.
	}
	return encoder.Close()
}

// decodeSnapshot passes the content to readState. The checksum is known only at the end: see verifySnapshot.
func decodeSnapshot(input io.Reader, readState func(progress, io.Reader) error) error {
	decoder, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decoder.Close()
	var header progress
	content := bufio.NewReaderSize(decoder, 64<<10)
	line, err := content.ReadSlice('\n')
	if err := cmp.Or(err, json.Unmarshal(line, &header)); err != nil {
		return fmt.Errorf("%w: %w", errDamagedSnapshot, err)
	}
	return readState(header, content)
}

func verifySnapshot(input io.Reader) (header progress, err error) {
	err = decodeSnapshot(input, func(decoded progress, state io.Reader) error {
		header = decoded
		if _, err := io.Copy(io.Discard, state); err != nil {
			return fmt.Errorf("%w: %w", errDamagedSnapshot, err)
		}
		return checkFormat(header.Format)
	})
	return header, err
}

// loadSnapshot restores the disk's snapshot, or the initial state if that is missing or damaged.
func (a *applier) loadSnapshot() error {
	disk := a.voter.options.Disk
	file, err := disk.Open(snapshotFile)
	if err == nil {
		_, err = verifySnapshot(file)
		_ = file.Close()
	}
	if errors.Is(err, errDamagedSnapshot) {
		a.voter.options.Logger.Error("discarding the voter's files", "error", err)
		err = DiscardFiles(disk)
	} else if err == nil {
		if file, err = disk.Open(snapshotFile); err == nil {
			return a.restoreSnapshot(file)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return a.voter.options.StateMachine.Restore(&bytes.Reader{})
}

func (a *applier) restoreSnapshot(file io.ReadCloser) error {
	defer file.Close()
	counter := &io.LimitedReader{R: file, N: math.MaxInt64}
	defer a.voter.updateStatus(func(s *Status) { s.SnapshotSize = math.MaxInt64 - counter.N })
	return decodeSnapshot(counter, func(header progress, state io.Reader) error {
		a.progress, a.sizeSinceSnapshot, a.checkpoints = header, 0, nil
		if err := a.raiseVersion(header.Version); err != nil {
			return err
		}
		return a.voter.options.StateMachine.Restore(state)
	})
}

// captureSnapshot returns a function that any goroutine may call to write the present state.
func (a *applier) captureSnapshot() func(io.Writer) error {
	header, writeState := a.progress, a.voter.options.StateMachine.Snapshot()
	return func(output io.Writer) error { return encodeSnapshot(output, header, writeState) }
}

func (a *applier) saveSnapshotIfDue() error {
	v := a.voter
	if a.sizeSinceSnapshot < max(minSegmentsPerSnapshot*v.options.SegmentSize, int(v.GetStatus().SnapshotSize)) || a.isSaving.Swap(true) {
		return nil
	}
	a.sizeSinceSnapshot = 0
	applied, write := a.Position, a.captureSnapshot()
	v.startTask(func() error {
		size, err := writeFile(v.options.Disk, savedSnapshotFile, write)
		if err != nil {
			return err
		}
		v.storage.inbox.post(func() error {
			defer a.isSaving.Store(false)
			v.updateStatus(func(s *Status) { s.SnapshotSize, s.SnapshotCount = size, s.SnapshotCount+1 })
			return v.storage.adoptSnapshot(savedSnapshotFile, applied)
		})
		return nil
	})
	return nil
}

// installReceivedSnapshot replaces the log and the state by the fetched file, which Raft has accepted.
func (s *storage) installReceivedSnapshot(snapshot *raftpb.Snapshot) error {
	v := s.voter
	s.last = position{snapshot.GetMetadata().GetTerm(), snapshot.GetMetadata().GetIndex()}
	if err := errors.Join(s.adoptSnapshot(receivedSnapshotFile, s.last), s.ApplySnapshot(snapshot)); err != nil {
		return err
	}
	file, err := s.disk.Open(snapshotFile)
	if err != nil {
		return err
	}
	v.applier.inbox.post(func() error {
		defer v.applier.reportPosition()
		return v.applier.restoreSnapshot(file)
	})
	return nil
}
