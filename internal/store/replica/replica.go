// Package replica is one of a region's three ticket store replicas. Ledger grants each epoch once, Replica adds
// recovery and group commits without I/O, and Server drives it with sockets, files and clocks.
package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

const (
	// TickInterval is the period of Replica.HandleTick. One tick expires one bucket, so a pass over
	// 1,024 buckets takes about 10 s.
	TickInterval = 10 * time.Millisecond
	// maxTicksPerWakeup leaves the interval between polls of a peer unchanged.
	maxTicksPerWakeup = peerPollTicks
	// maxCommitMessageBytes bounds the requests and replies that wait for a slow disk: about 1 s of
	// calls at 100,000 a second, which is past every client's deadline.
	maxCommitMessageBytes = 8 << 20
)

// Limits are sizes that the simulation reduces, to reach paging and compaction with few sessions.
type Limits struct {
	BucketCount        int
	MaxSessionCount    int
	MaxResumedCount    int // Records with a redemption, above which the oldest are dropped early.
	PageSize           int // Bytes of records in one reply to a recovering peer.
	CompactionStepSize int // Bytes of records copied per tick.
	MinCompactionSize  int // Bytes of records in the log below which it is not compacted.
}

var DefaultLimits = Limits{
	BucketCount:        BucketCount,
	MaxSessionCount:    10_000_000, // 10,000 joins/s with tickets of 10 minutes, plus MaxResumedCount.
	MaxResumedCount:    4_000_000,
	PageSize:           512 << 10,
	CompactionStepSize: 128 << 10,
	MinCompactionSize:  16 << 20,
}

type Config struct {
	Index      int
	DrawRandom func() uint64
	SendToPeer func(peerIndex int, message []byte)
}

// Replica is the state machine of one replica. It applies each request to memory at once, and adds
// the changes and the reply to the next commit. The caller writes commits in order, and sends each
// one's replies only when it is durable.
type Replica struct {
	Config
	*Ledger

	startID         uint64
	Phase           Phase
	peers           [store.ReplicaCount - 1]peerProgress
	mergeDelayTicks int

	next             Commit
	committedState   protocol.ReplicaState
	logSize          int // Bytes of records in the newest segment.
	isCompacting     bool
	compactionCursor uint32
	expiryCursor     int

	counters ServerCounters
}

func New(config Config, ledger *Ledger) *Replica {
	r := &Replica{Config: config, Ledger: ledger, startID: config.DrawRandom()}
	r.next.StartsSegment = true // The previous segment may end in a torn block.
	r.enterPhase(PhaseQuerying)
	return r
}

// HandleRequest processes a message from a client or a peer, and retains it until its commit is done.
func (r *Replica) HandleRequest(request []byte, send func(reply []byte)) error {
	kind, body, err := protocol.ParseMessage(request)
	if err != nil {
		return err
	}
	if r.next.messageBytes > maxCommitMessageBytes {
		r.counters.DroppedMessageCount++
		return nil
	}
	var reply []byte
	switch kind {
	case protocol.KindCalls:
		reply = r.handleCalls(body)
	case protocol.KindPeerRequest:
		if reply, err = r.handlePeerRequest(protocol.DecodePeerRequest(body)); err != nil {
			return err
		}
	default:
		return fmt.Errorf("store message of kind %d is not a request", kind)
	}
	r.next.replies = append(r.next.replies, pendingReply{send: send, request: request, message: reply})
	r.next.messageBytes += len(request) + len(reply)
	return nil
}

func (r *Replica) handleCalls(calls []byte) []byte {
	callCount := len(calls) / protocol.CallSize
	reply := protocol.StartMessage(protocol.KindResults, protocol.ResultsHeaderSize+callCount*protocol.ResultSize)
	reply = protocol.AppendState(append(reply, byte(r.Index)), r.State)
	for item := range slices.Chunk(calls, protocol.CallSize) {
		call := protocol.DecodeCall(item)
		verdict := protocol.VerdictUnavailable
		if r.Phase == PhaseVoting {
			r.next.Records, verdict = r.ApplyCall(r.next.Records, &call)
		}
		r.counters.CountVerdict(&call, verdict)
		reply = append(binary.BigEndian.AppendUint64(reply, call.ID), byte(verdict))
	}
	return reply
}

// HandleTick advances recovery, expiry and compaction. wallTime may step in either direction.
func (r *Replica) HandleTick(wallTime time.Time) {
	r.pollPeers()
	if r.Phase != PhaseVoting {
		return
	}
	r.expiryCursor = (r.expiryCursor + 1) % r.Limits.BucketCount
	r.ExpireBucket(r.expiryCursor, wallTime)

	const maxLogToTableRatio = 3
	if !r.isCompacting &&
		r.logSize > max(r.Limits.MinCompactionSize, maxLogToTableRatio*protocol.RecordSize*r.Table.entryCount) {
		r.startCompaction()
	}
	if r.isCompacting {
		r.continueCompaction(r.Limits.CompactionStepSize)
	}
}

// canBatchTicks reports whether ticks may run consecutively. Recovery and compaction need evenly spaced
// ticks, and a batch must scan no more records than one tick does at MaxSessionCount.
func (r *Replica) canBatchTicks() bool {
	return r.Phase == PhaseVoting && !r.isCompacting && r.Table.entryCount*maxTicksPerWakeup <= r.Limits.MaxSessionCount
}

func (r *Replica) startCompaction() {
	r.isCompacting, r.compactionCursor, r.logSize = true, 0, 0
	// An uncommitted removal would now also remove the segment that holds the previous copy.
	r.next.StartsSegment, r.next.RemovesOldSegments = true, false
}

func (r *Replica) continueCompaction(stepSize int) {
	r.next.Records, r.compactionCursor = r.Table.AppendPage(r.next.Records, r.compactionCursor, stepSize)
	if r.compactionCursor == 0 {
		r.isCompacting, r.next.RemovesOldSegments = false, true
	}
}

func (r *Replica) getStatus() ServerStatus {
	return ServerStatus{
		Generation:     r.State.Generation,
		Incarnation:    r.State.Incarnations[r.Index],
		Watermark:      time.Unix(r.State.Watermark, 0),
		SessionCount:   r.Table.entryCount,
		ServerCounters: r.counters,
	}
}

func (r *Replica) HasPendingCommit() bool {
	return len(r.next.replies) > 0 || len(r.next.Records) > 0 || r.next.StartsSegment || r.next.RemovesOldSegments ||
		r.State != r.committedState
}

// TakeCommit returns all changes and replies since the previous call.
func (r *Replica) TakeCommit() Commit {
	taken := r.next
	r.next = Commit{}
	if state := r.State; taken.StartsSegment || state != r.committedState {
		taken.State, r.committedState = &state, state
	}
	r.logSize += len(taken.Records)
	return taken
}
