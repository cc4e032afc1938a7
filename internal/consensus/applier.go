package consensus

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Limits of the log, in units of Options.SegmentSize.
const (
	// retainedSegments stay in memory for followers: 20 s at 5,000 commands a second. One that lags more needs a snapshot.
	retainedSegments = 4
	// retainedSegmentsDuringTransfer stay until transferRetention after a snapshot was sent, so that its receiver can go on.
	retainedSegmentsDuringTransfer = 24
	transferRetention              = 30 * time.Second
	// minSegmentsPerSnapshot applies to a small state. A large one is saved once the log has the snapshot's size.
	minSegmentsPerSnapshot = 8
	// entryOverhead is about the memory of an entry beside its data, in bytes.
	entryOverhead = 160
)

// progress is the part of the replicated state that is not in the StateMachine. It is a snapshot's header.
type progress struct {
	Format       int
	Position     position
	CommandCount uint64
	Time         int64 // Unix nanoseconds.
	Version      int
}

// applier calls the StateMachine.
type applier struct {
	voter *voter
	// transferTime is when a part of a snapshot was last sent, in Unix nanoseconds.
	transferTime atomic.Int64
	isSaving     atomic.Bool
	// commitTime is when the entries that are being applied were committed, or nil.
	commitTime atomic.Pointer[time.Time]
	// inbox's goroutine owns the fields below it.
	inbox *mailbox
	progress
	// checkpoints are indexes in memory, a segment's size apart.
	checkpoints                            []uint64
	sizeSinceCheckpoint, sizeSinceSnapshot int
}

// MeasureApplyLag returns for how long committed entries have waited for the StateMachine. Neither the network nor the
// disk adds to it, so it tells an overload from the loss of a majority.
func (g *Group) MeasureApplyLag() time.Duration {
	if v := g.voter.Load(); v != nil {
		if commitTime := v.applier.commitTime.Load(); commitTime != nil {
			return time.Since(*commitTime)
		}
	}
	return 0
}

func (a *applier) applyEntries(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if len(entry.GetData()) > 0 { // A new leader's first entry is empty.
			if err := a.applyBatch(entry); err != nil {
				return err
			}
		}
		a.Position = getPosition(entry)
		size := len(entry.GetData()) + entryOverhead
		a.sizeSinceSnapshot += size
		if a.sizeSinceCheckpoint += size; a.sizeSinceCheckpoint >= a.voter.options.SegmentSize {
			a.compactMemory()
		}
	}
	return nil
}

func (a *applier) applyBatch(entry *raftpb.Entry) error {
	var header batchHeader
	if _, err := binary.Decode(entry.GetData(), binary.LittleEndian, &header); err != nil {
		return err
	}
	a.Time = max(a.Time, header.Time)
	if err := a.raiseVersion(int(header.Version)); err != nil {
		return err
	}
	proposed := a.voter.takeProposedBatch(entry.GetTerm())
	defer proposed.fail(ErrOutcomeUnknown) // After a panic.
	for index, data := 0, entry.GetData()[batchHeaderSize:]; len(data) > 0; index++ {
		size, start := binary.Uvarint(data)
		end := start + int(size)
		a.CommandCount++
		result := a.voter.options.StateMachine.Apply(Entry{a.CommandCount, time.Unix(0, a.Time), data[start:end:end]})
		proposed.complete(index, result, nil)
		data = data[end:]
	}
	return nil
}

func (a *applier) raiseVersion(version int) error {
	if version > a.voter.options.Version {
		return fmt.Errorf("the group uses commands of version %d, expected at most %d: upgrade this node", version, a.voter.options.Version)
	}
	a.Version = max(a.Version, version)
	a.voter.updateStatus(func(*Status) { a.voter.commonVersion = max(a.voter.commonVersion, version) })
	return nil
}

func (a *applier) compactMemory() {
	a.checkpoints, a.sizeSinceCheckpoint = append(a.checkpoints, a.Position.Index), 0
	retained := retainedSegments
	if time.Since(time.Unix(0, a.transferTime.Load())) < transferRetention {
		retained = retainedSegmentsDuringTransfer
	}
	if excess := len(a.checkpoints) - retained; excess > 0 {
		_ = a.voter.storage.Compact(a.checkpoints[excess-1]) // Fails if a received snapshot has done it.
		a.checkpoints = a.checkpoints[excess:]
	}
}

// reportPosition tells the Raft loop what has been applied.
func (a *applier) reportPosition() {
	applied := a.Position
	a.voter.inbox.post(func() error {
		a.voter.applied = applied
		return nil
	})
}
