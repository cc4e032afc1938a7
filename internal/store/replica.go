package store

import (
	"fmt"
	"slices"
	"time"
)

const (
	// tickInterval is the period of replica.handleTick. One tick expires one bucket, so a pass over
	// 1,024 buckets takes about 10 s.
	tickInterval = 10 * time.Millisecond
	// maxTicksPerWakeup leaves the interval between polls of a peer unchanged.
	maxTicksPerWakeup = peerPollTicks
	// maxCommitMessageBytes bounds the requests and replies that wait for a slow disk: about 1 s of
	// calls at 100,000 a second, which is past every client's deadline.
	maxCommitMessageBytes = 8 << 20
)

// replicaLimits are sizes that the simulation reduces, to reach paging and compaction with few sessions.
type replicaLimits struct {
	bucketCount        int
	maxSessionCount    int
	maxResumedCount    int // Records with a redemption, above which the oldest are dropped early.
	pageSize           int // Bytes of records in one reply to a recovering peer.
	compactionStepSize int // Bytes of records copied per tick.
	minCompactionSize  int // Bytes of records in the log below which it is not compacted.
}

var defaultLimits = replicaLimits{
	bucketCount:        BucketCount,
	maxSessionCount:    10_000_000, // 10,000 joins/s with tickets of 10 minutes, plus maxResumedCount.
	maxResumedCount:    4_000_000,
	pageSize:           512 << 10,
	compactionStepSize: 128 << 10,
	minCompactionSize:  16 << 20,
}

type replicaConfig struct {
	index      int
	limits     replicaLimits
	drawRandom func() uint64
	sendToPeer func(peerIndex int, message []byte)
}

// replica is the state machine of one replica. It applies each request to memory at once, and adds
// the changes and the reply to the next commit. The caller writes commits in order, and sends each
// one's replies only when it is durable.
type replica struct {
	replicaConfig
	table *table
	state replicaState

	startID uint64
	phase   recoveryPhase
	peers   [ReplicaCount - 1]peerProgress

	next             commit
	committedState   replicaState
	logSize          int // Bytes of records in the newest segment.
	isCompacting     bool
	compactionCursor uint32
	expiryCursor     int

	counters ServerCounters
}

func newReplica(config replicaConfig, contents diskContents) *replica {
	r := &replica{replicaConfig: config, table: contents.table, state: contents.state, startID: config.drawRandom()}
	r.next.startsSegment = true // The previous segment may end in a torn block.
	r.enterPhase(phaseQuerying)
	return r
}

// handleRequest processes a message from a client or a peer, and retains it until its commit is done.
func (r *replica) handleRequest(request []byte, send func(reply []byte)) error {
	kind, body, err := parseMessage(request)
	if err != nil {
		return err
	}
	if r.next.messageBytes > maxCommitMessageBytes {
		r.counters.DroppedMessageCount++
		return nil
	}
	var reply []byte
	switch kind {
	case kindCalls:
		reply = r.handleCalls(body)
	case kindPeerRequest:
		if reply, err = r.handlePeerRequest(decodePeerRequest(body)); err != nil {
			return err
		}
	default:
		return fmt.Errorf("store message of kind %d is not a request", kind)
	}
	r.next.replies = append(r.next.replies, pendingReply{send: send, request: request, message: reply})
	r.next.messageBytes += len(request) + len(reply)
	return nil
}

func (r *replica) handleCalls(calls []byte) []byte {
	reply := startMessage(kindResults, resultsHeaderSize+len(calls)/CallSize*resultSize)
	reply = appendState(append(reply, byte(r.index)), r.state)
	for item := range slices.Chunk(calls, CallSize) {
		call := DecodeCall(item)
		verdict := r.applyCall(&call)
		r.counters.countVerdict(&call, verdict)
		reply = append(byteOrder.AppendUint64(reply, call.ID), byte(verdict))
	}
	return reply
}

func (r *replica) applyCall(call *Call) Verdict {
	value, exists := r.table.getEntry(call.Session)
	if r.phase != phaseVoting || !exists && r.table.entryCount >= r.limits.maxSessionCount {
		return VerdictUnavailable
	}
	verdict := VerdictGranted
	if call.IsRedemption() {
		switch {
		case call.Generation != r.state.generation || call.SessionExpiry <= r.state.watermark:
			return VerdictSpent
		case call.Epoch == value.RedeemedEpoch && call.Claim == value.claim:
			return value.verdict
		case call.Epoch <= value.RedeemedEpoch:
			return VerdictSpent
		case call.Epoch > value.IssuedEpoch:
			verdict = VerdictUnconfirmed
		}
		value.RedeemedEpoch, value.claim, value.verdict = call.Epoch, call.Claim, verdict
	}
	// Dropping a redeemed record raises the watermark to SessionExpiry, which refuses the whole session.
	value.mergeRecord(Record{IssuedEpoch: call.ThroughEpoch, Expiry: max(call.Expiry, call.SessionExpiry)})
	r.table.putEntry(call.Session, value)
	r.next.records = appendRecord(r.next.records, call.Session, value.Record)
	return verdict
}

// handleTick advances recovery, expiry and compaction. wallTime may step in either direction.
func (r *replica) handleTick(wallTime time.Time) {
	r.pollPeers()
	if r.phase != phaseVoting {
		return
	}
	r.expiryCursor = (r.expiryCursor + 1) % r.limits.bucketCount
	r.expireBucket(r.expiryCursor, wallTime)

	const maxLogToTableRatio = 3
	if !r.isCompacting && r.logSize > max(r.limits.minCompactionSize, maxLogToTableRatio*recordSize*r.table.entryCount) {
		r.startCompaction()
	}
	if r.isCompacting {
		r.continueCompaction(r.limits.compactionStepSize)
	}
}

// canBatchTicks reports whether ticks may run consecutively. Recovery and compaction need evenly spaced
// ticks, and a batch must scan no more records than one tick does at maxSessionCount.
func (r *replica) canBatchTicks() bool {
	return r.phase == phaseVoting && !r.isCompacting && r.table.entryCount*maxTicksPerWakeup <= r.limits.maxSessionCount
}

func (r *replica) expireBucket(bucketIndex int, wallTime time.Time) {
	latestExpiry := r.table.dropExpired(bucketIndex, wallTime.Unix(), r.limits.maxResumedCount/r.limits.bucketCount)
	r.state.watermark = max(r.state.watermark, latestExpiry)
}

func (r *replica) startCompaction() {
	r.isCompacting, r.compactionCursor, r.logSize = true, 0, 0
	// An uncommitted removal would now also remove the segment that holds the previous copy.
	r.next.startsSegment, r.next.removesOldSegments = true, false
}

func (r *replica) continueCompaction(stepSize int) {
	r.next.records, r.compactionCursor = r.table.appendPage(r.next.records, r.compactionCursor, stepSize)
	if r.compactionCursor == 0 {
		r.isCompacting, r.next.removesOldSegments = false, true
	}
}

func (r *replica) getStatus() ServerStatus {
	return ServerStatus{
		Generation:     r.state.generation,
		Incarnation:    r.state.incarnations[r.index],
		Watermark:      time.Unix(r.state.watermark, 0),
		SessionCount:   r.table.entryCount,
		ServerCounters: r.counters,
	}
}

func (r *replica) hasPendingCommit() bool {
	return len(r.next.replies) > 0 || len(r.next.records) > 0 || r.next.startsSegment || r.next.removesOldSegments || r.state != r.committedState
}

// takeCommit returns all changes and replies since the previous call.
func (r *replica) takeCommit() commit {
	taken := r.next
	r.next = commit{}
	if state := r.state; taken.startsSegment || state != r.committedState {
		taken.state, r.committedState = &state, state
	}
	r.logSize += len(taken.records)
	return taken
}
