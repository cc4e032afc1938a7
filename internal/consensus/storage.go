package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// recordHeaderSize covers a record's size and CRC-32C, each a little-endian uint32.
const recordHeaderSize = 8

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// storage is the log. Its recent entries are in memory, and all since the snapshot are in the segments on disk.
//
// A segment is a sequence of records. Each is a raftpb.Message with the voter's term and commit index, new entries, and
// the position that those follow. A record that does not continue the log is skipped, as a MsgApp would be. So whatever is
// torn, damaged or missing, the result is a log that the voter once had, and the survey makes up for the rest.
type storage struct {
	*raft.MemoryStorage
	voter *voter
	disk  Disk
	// writeTime is when the present write began, or nil.
	writeTime atomic.Pointer[time.Time]
	// inbox's goroutine owns the fields below it.
	inbox *mailbox

	term, commitIndex uint64
	last, snapshot    position
	segments          []segment
	// file is the last segment, and nil before the first write.
	file      File
	fileSize  int
	unwritten []byte
	responses []*raftpb.Message
}

type segment struct{ number, highestIndex uint64 }

func (s segment) getName() string { return fmt.Sprintf(segmentFileFormat, s.number) }

func (s *storage) makeSnapshot(p position) *raftpb.Snapshot {
	members := &raftpb.ConfState{}
	for index := range s.voter.options.Voters {
		members.Voters = append(members.Voters, uint64(index+1))
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &p.Term, Index: &p.Index, ConfState: raftpb.EnsureConfState(members)}}
}

// load restores the snapshot, and applies the log as far as it is known to be committed.
func (s *storage) load() error {
	if err := s.voter.applier.loadSnapshot(); err != nil {
		return err
	}
	s.last, s.snapshot = s.voter.applier.Position, s.voter.applier.Position
	names, err := s.disk.List()
	err = errors.Join(err, s.ApplySnapshot(s.makeSnapshot(s.last)))
	for _, name := range names {
		var next segment
		if _, nameError := fmt.Sscanf(name, segmentFileFormat, &next.number); nameError == nil && err == nil {
			s.segments = append(s.segments, next)
			err = errors.Join(s.loadSegment(name), s.voter.ctx.Err())
		}
	}
	return err
}

func (s *storage) loadSegment(name string) error {
	file, err := s.disk.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	for err == nil && len(data) > 0 {
		record, size := parseRecord(data)
		if record == nil {
			s.voter.options.Logger.Warn("ignoring the torn or damaged end of a log segment", "file", name, "bytes", len(data))
			break
		}
		data, err = data[size:], s.replayRecord(record)
	}
	return err
}

// parseRecord returns nil if data does not start with an intact record.
func parseRecord(data []byte) (record *raftpb.Message, size int) {
	if len(data) < recordHeaderSize {
		return nil, 0
	}
	record, size = &raftpb.Message{}, recordHeaderSize+int(binary.LittleEndian.Uint32(data))
	if size <= recordHeaderSize || size > len(data) ||
		crc32.Checksum(data[recordHeaderSize:size], checksumTable) != binary.LittleEndian.Uint32(data[4:]) ||
		proto.Unmarshal(data[recordHeaderSize:size], record) != nil {
		return nil, 0
	}
	return record, size
}

func (s *storage) replayRecord(record *raftpb.Message) error {
	applier, previous, entries := s.voter.applier, position{record.GetLogTerm(), record.GetIndex()}, record.GetEntries()
	s.term = max(s.term, record.GetTerm())
	for len(entries) > 0 && previous.Index < applier.Position.Index {
		previous, entries = getPosition(entries[0]), entries[1:]
	}
	if term, err := s.Term(previous.Index); err == nil && term == previous.Term && len(entries) > 0 {
		if err := s.appendEntries(entries); err != nil {
			return err
		}
		if commitIndex := min(record.GetCommit(), s.last.Index); commitIndex > applier.Position.Index {
			committed, err := s.Entries(applier.Position.Index+1, commitIndex+1, 1<<62)
			return errors.Join(err, applier.applyEntries(committed))
		}
	}
	return nil
}

func (s *storage) appendEntries(entries []*raftpb.Entry) error {
	if len(entries) > 0 {
		s.last = getPosition(entries[len(entries)-1])
	}
	current := &s.segments[len(s.segments)-1]
	current.highestIndex = max(current.highestIndex, s.last.Index)
	return s.Append(entries)
}

func (s *storage) run() error {
	defer s.closeSegment()
	return s.inbox.serve(s.voter.ctx, s.flush)
}

func (s *storage) closeSegment() {
	if s.file != nil {
		_ = s.file.Close() // All of it is synchronized.
	}
	s.file, s.fileSize = nil, 0
}

// handleAppend handles a MsgStorageAppend. Its responses wait for the next flush.
func (s *storage) handleAppend(message *raftpb.Message) error {
	if !raft.IsEmptySnap(message.GetSnapshot()) {
		if err := s.installReceivedSnapshot(message.GetSnapshot()); err != nil {
			return err
		}
	}
	s.responses = append(s.responses, message.GetResponses()...)
	s.commitIndex = max(s.commitIndex, message.GetCommit())
	previous, entries := s.last, message.GetEntries()
	if len(entries) > 0 {
		previous.Index = entries[0].GetIndex() - 1
		previous.Term, _ = s.Term(previous.Index) // Only applied entries are compacted, and the last keeps its term.
	} else if message.GetTerm() <= s.term {
		return nil
	}
	s.term = max(s.term, message.GetTerm())
	if s.file == nil {
		next := segment{number: 1}
		if len(s.segments) > 0 {
			next.number += s.segments[len(s.segments)-1].number
		}
		file, err := s.disk.Create(next.getName())
		if err != nil {
			return err
		}
		s.file, s.segments = file, append(s.segments, next)
	}
	record, err := proto.Marshal(&raftpb.Message{
		Term: &s.term, Commit: &s.commitIndex, LogTerm: &previous.Term, Index: &previous.Index, Entries: entries,
	})
	s.unwritten = binary.LittleEndian.AppendUint32(s.unwritten, uint32(len(record)))
	s.unwritten = append(binary.LittleEndian.AppendUint32(s.unwritten, crc32.Checksum(record, checksumTable)), record...)
	return errors.Join(err, s.appendEntries(entries))
}

func (s *storage) flush() error {
	if len(s.unwritten) > 0 {
		s.writeTime.Store(new(time.Now()))
		_, err := s.file.Write(s.unwritten)
		if err := errors.Join(err, s.file.Sync()); err != nil {
			return err
		}
		s.writeTime.Store(nil)
		if s.fileSize += len(s.unwritten); s.fileSize >= s.voter.options.SegmentSize {
			s.closeSegment()
		}
	}
	if len(s.responses) > 0 {
		s.voter.deliverMessages(s.responses)
	}
	s.unwritten, s.responses = s.unwritten[:0], nil
	return nil
}

func (s *storage) isStalled() bool {
	writeTime := s.writeTime.Load()
	return writeTime != nil && time.Since(*writeTime) > maxWriteDuration
}

// adoptSnapshot makes the file with that name the snapshot, unless there is a later one, and deletes the segments that
// it covers. The last segment stays, because it has the term.
func (s *storage) adoptSnapshot(name string, p position) error {
	if p.Index <= s.snapshot.Index {
		return s.disk.Remove(name)
	}
	s.snapshot = p
	err := s.disk.Rename(name, snapshotFile)
	for err == nil && len(s.segments) > 1 && s.segments[0].highestIndex <= p.Index {
		err = s.disk.Remove(s.segments[0].getName())
		s.segments = slices.Delete(s.segments, 0, 1)
	}
	return err
}

// Snapshot implements raft.Storage. It has no data: see handleSnapshotOffer.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	firstIndex, _ := s.FirstIndex()
	term, err := s.Term(firstIndex - 1)
	if err != nil {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return s.makeSnapshot(position{term, firstIndex - 1}), nil
}
