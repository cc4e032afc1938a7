// Package quorum is a relay's side of the ticket store. Quorum accepts a call only once two replicas have it on
// disk (P1). It does no I/O, and Client drives it with sockets and clocks.
package quorum

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

const (
	// issueBatchDelay is how long an issue waits for other calls. Issues are off the critical path.
	issueBatchDelay = 10 * time.Millisecond
	// A call behind a queue that two replicas are working off waits for up to maxTimeoutFactor timeouts. Its failure
	// would cost a full handshake, and another call. See journal/crash-herd.md.
	maxTimeoutFactor = 3
)

type vote struct {
	verdict      protocol.Verdict
	generation   uint64
	incarnations [store.ReplicaCount]uint64
}

// Completion is a call's callback and its result. Exactly one of the callbacks is set.
type Completion struct {
	onIssued   func(generation uint64, err error)
	onRedeemed func(err error)
	generation uint64
	err        error
}

func (c *Completion) RunCallback() {
	if c.onIssued != nil {
		c.onIssued(c.generation, c.err)
	} else {
		c.onRedeemed(c.err)
	}
}

type pendingCall struct {
	protocol.Call
	completion Completion
	// deadline can grow to maxDeadline.
	deadline, maxDeadline time.Time
	votes                 [store.ReplicaCount]vote
	isRepeated            [store.ReplicaCount]bool
	isComplete            bool
}

// Quorum is the state machine of the client. It sends each call to all replicas, and completes it
// on the first two grants that are consistent. The caller runs the callbacks in Completions.
type Quorum struct {
	timeout       time.Duration
	drawRandom    func() uint64
	sendToReplica func(replicaIndex int, message []byte) // Must not retain message.

	// ring holds the calls with IDs in [firstID, nextID), which is also the order of their expiry.
	ring            []pendingCall
	firstID, nextID uint64
	batches         [store.ReplicaCount][]byte
	flushTime       time.Time // Zero while the batches are empty.
	isUnreachable   [store.ReplicaCount]bool
	// answerTimes has when each replica last answered a call that was still pending.
	answerTimes [store.ReplicaCount]time.Time
	Completions []Completion
	counters    ClientCounters
}

func New(timeout time.Duration, drawRandom func() uint64, sendToReplica func(int, []byte)) *Quorum {
	q := &Quorum{timeout: timeout, drawRandom: drawRandom, sendToReplica: sendToReplica, ring: make([]pendingCall, 16)}
	for replicaIndex := range q.batches {
		q.batches[replicaIndex] = protocol.StartMessage(protocol.KindCalls, 0)
	}
	return q
}

func (q *Quorum) StartIssue(now time.Time, request store.IssueRequest, done func(uint64, error)) {
	q.startCall(now, protocol.BuildIssue(request), Completion{onIssued: done}, issueBatchDelay)
}

func (q *Quorum) StartRedemption(now time.Time, request store.RedeemRequest, done func(error)) {
	q.startCall(now, protocol.BuildRedemption(request, q.drawRandom()), Completion{onRedeemed: done}, 0)
}

func (q *Quorum) startCall(now time.Time, call protocol.Call, done Completion, batchDelay time.Duration) {
	if q.nextID-q.firstID == protocol.MaxPendingCalls {
		q.completeCall(&pendingCall{completion: done}, 0, store.ErrNoQuorum)
		return
	}
	if q.nextID-q.firstID == uint64(len(q.ring)) {
		// An ID's slot in the doubled ring is its old slot in one of the two halves.
		q.ring = slices.Repeat(q.ring, 2)
	}
	call.ID = q.nextID
	q.nextID++
	pending := q.getCall(call.ID)
	*pending = pendingCall{Call: call, completion: done, deadline: now.Add(q.timeout), maxDeadline: now.Add(maxTimeoutFactor * q.timeout)}
	for replicaIndex := range store.ReplicaCount {
		q.enqueueCall(replicaIndex, pending, now.Add(batchDelay))
	}
	q.countVotes(now, pending)
}

func (q *Quorum) getCall(id uint64) *pendingCall { return &q.ring[id&uint64(len(q.ring)-1)] }

func (q *Quorum) enqueueCall(replicaIndex int, pending *pendingCall, flushTime time.Time) {
	if q.isUnreachable[replicaIndex] {
		return
	}
	q.batches[replicaIndex] = protocol.AppendCall(q.batches[replicaIndex], &pending.Call)
	if len(q.batches[replicaIndex]) >= protocol.MaxBatchSize {
		q.flushBatch(replicaIndex)
	}
	if q.flushTime.IsZero() || flushTime.Before(q.flushTime) {
		q.flushTime = flushTime
	}
}

func (q *Quorum) flushBatch(replicaIndex int) {
	if batch := q.batches[replicaIndex]; len(batch) > protocol.PrefixSize {
		q.sendToReplica(replicaIndex, batch)
		q.batches[replicaIndex] = batch[:protocol.PrefixSize]
	}
}

// SetReachable records the result of a connection attempt. A new connection gets the calls that the
// replica has not answered. Without one, calls that need the replica fail before their deadline.
func (q *Quorum) SetReachable(now time.Time, replicaIndex int, isReachable bool) {
	q.isUnreachable[replicaIndex] = !isReachable
	q.batches[replicaIndex] = q.batches[replicaIndex][:protocol.PrefixSize]
	for id := q.firstID; id < q.nextID; id++ {
		if pending := q.getCall(
			id,
		); !pending.isComplete &&
			pending.votes[replicaIndex].verdict == protocol.VerdictPending {
			q.enqueueCall(replicaIndex, pending, now)
			q.countVotes(now, pending)
		}
	}
}

func (q *Quorum) HandleResults(now time.Time, replicaIndex int, message []byte) error {
	body, err := protocol.ParseReply(message, protocol.KindResults, replicaIndex)
	if err != nil {
		return err
	}
	state := protocol.DecodeState(body[1:])
	for result := range slices.Chunk(body[protocol.ResultsHeaderSize:], protocol.ResultSize) {
		id := binary.BigEndian.Uint64(result)
		if pending := q.getCall(id); id >= q.firstID && id < q.nextID && !pending.isComplete {
			pending.votes[replicaIndex] = vote{protocol.Verdict(result[8]), state.Generation, state.Incarnations}
			q.answerTimes[replicaIndex] = now
			q.countVotes(now, pending)
		}
	}
	return nil
}

// countVotes completes the call if two grants form a quorum, or if no two can.
func (q *Quorum) countVotes(now time.Time, pending *pendingCall) {
	for first := range store.ReplicaCount {
		second := (first + 1) % store.ReplicaCount
		a, b := &pending.votes[first], &pending.votes[second]
		if !a.verdict.IsGrant() || !b.verdict.IsGrant() {
			continue
		}
		// Recovery rule 2: each grant must know the incarnation that made the other.
		isConsistent := a.incarnations[first] == b.incarnations[first] &&
			a.incarnations[second] == b.incarnations[second]
		if isConsistent && a.generation == b.generation &&
			(a.verdict == protocol.VerdictGranted || b.verdict == protocol.VerdictGranted) {
			q.completeCall(pending, a.generation, nil)
			return
		}
	}
	q.repeatStaleGrants(now, pending)

	var counts [protocol.VerdictUnavailable + 1]int
	for replicaIndex := range pending.votes {
		verdict := min(pending.votes[replicaIndex].verdict, protocol.VerdictUnavailable)
		if verdict == protocol.VerdictPending && q.isUnreachable[replicaIndex] {
			verdict = protocol.VerdictUnavailable
		}
		counts[verdict]++
	}
	confirmableCount := counts[protocol.VerdictPending] + counts[protocol.VerdictGranted]
	switch {
	case confirmableCount >= 1 && confirmableCount+counts[protocol.VerdictUnconfirmed] >= 2:
	case counts[protocol.VerdictSpent] >= 1 || counts[protocol.VerdictUnconfirmed] >= 2:
		q.completeCall(pending, 0, store.ErrSpent)
	default:
		q.completeCall(pending, 0, store.ErrNoQuorum)
	}
}

// repeatStaleGrants asks a replica again if its grant predates a restart that another grant knows of.
// It does so once: a grant from before a loss of all disks names incarnations that no replica will learn.
func (q *Quorum) repeatStaleGrants(now time.Time, pending *pendingCall) {
	for first := range pending.votes {
		for second := range pending.votes {
			a, b := &pending.votes[first], &pending.votes[second]
			if a.verdict.IsGrant() && b.verdict.IsGrant() && a.incarnations[second] < b.incarnations[second] &&
				!pending.isRepeated[first] {
				*a, pending.isRepeated[first] = vote{}, true
				q.enqueueCall(first, pending, now)
			}
		}
	}
}

func (q *Quorum) completeCall(pending *pendingCall, generation uint64, err error) {
	pending.completion.generation, pending.completion.err = generation, err
	q.counters.CountResult(pending.IsRedemption(), err)
	q.Completions = append(q.Completions, pending.completion)
	pending.completion, pending.isComplete = Completion{}, true
	for q.firstID < q.nextID && q.getCall(q.firstID).isComplete {
		q.firstID++
	}
}

// HandleTimeout sends the batches that are due, and fails the calls that are past their deadline.
func (q *Quorum) HandleTimeout(now time.Time) {
	if !q.flushTime.After(now) {
		q.flushTime = time.Time{}
		for replicaIndex := range store.ReplicaCount {
			q.flushBatch(replicaIndex)
		}
	}
	for q.firstID < q.nextID && !q.getCall(q.firstID).deadline.After(now) {
		oldest := q.getCall(q.firstID)
		if oldest.deadline = q.computeProgressDeadline(oldest); !oldest.deadline.After(now) {
			q.completeCall(oldest, 0, store.ErrNoQuorum)
		}
	}
}

// computeProgressDeadline returns until when two replicas have granted the call, or have answered another within the timeout.
func (q *Quorum) computeProgressDeadline(pending *pendingCall) time.Time {
	var deadlines [store.ReplicaCount]time.Time
	for replicaIndex, vote := range pending.votes {
		switch {
		case vote.verdict.IsGrant():
			deadlines[replicaIndex] = pending.maxDeadline
		case vote.verdict == protocol.VerdictPending:
			deadlines[replicaIndex] = q.answerTimes[replicaIndex].Add(q.timeout)
		}
	}
	slices.SortFunc(deadlines[:], time.Time.Compare)
	return slices.MinFunc([]time.Time{deadlines[store.ReplicaCount-2], pending.maxDeadline}, time.Time.Compare)
}

// ExtendDeadlines excludes a pause of the caller from the pending calls' timeouts, because their results may be
// waiting in its sockets.
func (q *Quorum) ExtendDeadlines(now time.Time, pause time.Duration) {
	for id := q.firstID; id < q.nextID; id++ {
		pending := q.getCall(id)
		pending.deadline = now.Add(min(pending.deadline.Add(pause).Sub(now), q.timeout))
	}
}

// NextTimeout returns when HandleTimeout is due, or the zero time if nothing is pending.
func (q *Quorum) NextTimeout() time.Time {
	if q.firstID < q.nextID {
		if deadline := q.getCall(q.firstID).deadline; q.flushTime.IsZero() || deadline.Before(q.flushTime) {
			return deadline
		}
	}
	return q.flushTime
}
