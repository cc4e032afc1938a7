package store

import (
	"slices"
	"time"
)

const (
	// issueBatchDelay is how long an issue waits for other calls. Issues are off the critical path.
	issueBatchDelay = 10 * time.Millisecond
	// maxBatchSize lets replicas start on a herd's first calls while the client encodes the rest.
	maxBatchSize = 1024 * CallSize
	// maxPendingCalls is over twice the calls within one default deadline at 100,000 a second.
	maxPendingCalls = 1 << 16
)

type vote struct {
	verdict      Verdict
	generation   uint64
	incarnations [ReplicaCount]uint64
}

// completion is a call's callback and its result. Exactly one of the callbacks is set.
type completion struct {
	onIssued   func(generation uint64, err error)
	onRedeemed func(err error)
	generation uint64
	err        error
}

func (c *completion) runCallback() {
	if c.onIssued != nil {
		c.onIssued(c.generation, c.err)
	} else {
		c.onRedeemed(c.err)
	}
}

type pendingCall struct {
	Call
	completion completion
	deadline   time.Time
	votes      [ReplicaCount]vote
	isRepeated [ReplicaCount]bool
	isComplete bool
}

// quorum is the state machine of the client. It sends each call to all replicas, and completes it
// on the first two grants that are consistent. The caller runs the callbacks in completions.
type quorum struct {
	timeout       time.Duration
	drawRandom    func() uint64
	sendToReplica func(replicaIndex int, message []byte) // Must not retain message.

	// ring holds the calls with IDs in [firstID, nextID), which is also their deadline order.
	ring            []pendingCall
	firstID, nextID uint64
	batches         [ReplicaCount][]byte
	flushTime       time.Time // Zero while the batches are empty.
	isUnreachable   [ReplicaCount]bool
	completions     []completion
	counters        ClientCounters
}

func newQuorum(timeout time.Duration, drawRandom func() uint64, sendToReplica func(int, []byte)) *quorum {
	q := &quorum{timeout: timeout, drawRandom: drawRandom, sendToReplica: sendToReplica, ring: make([]pendingCall, 16)}
	for replicaIndex := range q.batches {
		q.batches[replicaIndex] = startMessage(kindCalls, 0)
	}
	return q
}

func (q *quorum) startIssue(now time.Time, request IssueRequest, done func(uint64, error)) {
	q.startCall(now, request.BuildCall(), completion{onIssued: done}, issueBatchDelay)
}

func (q *quorum) startRedemption(now time.Time, request RedeemRequest, done func(error)) {
	q.startCall(now, request.BuildCall(q.drawRandom()), completion{onRedeemed: done}, 0)
}

func (q *quorum) startCall(now time.Time, call Call, done completion, batchDelay time.Duration) {
	if q.nextID-q.firstID == maxPendingCalls {
		q.completeCall(&pendingCall{completion: done}, 0, ErrNoQuorum)
		return
	}
	if q.nextID-q.firstID == uint64(len(q.ring)) {
		// An ID's slot in the doubled ring is its old slot in one of the two halves.
		q.ring = slices.Repeat(q.ring, 2)
	}
	call.ID = q.nextID
	q.nextID++
	pending := q.getCall(call.ID)
	*pending = pendingCall{Call: call, completion: done, deadline: now.Add(q.timeout)}
	for replicaIndex := range ReplicaCount {
		q.enqueueCall(replicaIndex, pending, now.Add(batchDelay))
	}
	q.countVotes(now, pending)
}

func (q *quorum) getCall(id uint64) *pendingCall { return &q.ring[id&uint64(len(q.ring)-1)] }

func (q *quorum) enqueueCall(replicaIndex int, pending *pendingCall, flushTime time.Time) {
	if q.isUnreachable[replicaIndex] {
		return
	}
	q.batches[replicaIndex] = AppendCall(q.batches[replicaIndex], &pending.Call)
	if len(q.batches[replicaIndex]) >= maxBatchSize {
		q.flushBatch(replicaIndex)
	}
	if q.flushTime.IsZero() || flushTime.Before(q.flushTime) {
		q.flushTime = flushTime
	}
}

func (q *quorum) flushBatch(replicaIndex int) {
	if batch := q.batches[replicaIndex]; len(batch) > prefixSize {
		q.sendToReplica(replicaIndex, batch)
		q.batches[replicaIndex] = batch[:prefixSize]
	}
}

// setReachable records the result of a connection attempt. A new connection gets the calls that the
// replica has not answered. Without one, calls that need the replica fail before their deadline.
func (q *quorum) setReachable(now time.Time, replicaIndex int, isReachable bool) {
	q.isUnreachable[replicaIndex] = !isReachable
	q.batches[replicaIndex] = q.batches[replicaIndex][:prefixSize]
	for id := q.firstID; id < q.nextID; id++ {
		if pending := q.getCall(id); !pending.isComplete && pending.votes[replicaIndex].verdict == verdictPending {
			q.enqueueCall(replicaIndex, pending, now)
			q.countVotes(now, pending)
		}
	}
}

func (q *quorum) handleResults(now time.Time, replicaIndex int, message []byte) error {
	body, err := parseReply(message, kindResults, replicaIndex)
	if err != nil {
		return err
	}
	state := decodeState(body[1:])
	for result := range slices.Chunk(body[resultsHeaderSize:], resultSize) {
		id := byteOrder.Uint64(result)
		if pending := q.getCall(id); id >= q.firstID && id < q.nextID && !pending.isComplete {
			pending.votes[replicaIndex] = vote{Verdict(result[8]), state.generation, state.incarnations}
			q.countVotes(now, pending)
		}
	}
	return nil
}

// countVotes completes the call if two grants form a quorum, or if no two can.
func (q *quorum) countVotes(now time.Time, pending *pendingCall) {
	for first := range ReplicaCount {
		second := (first + 1) % ReplicaCount
		a, b := &pending.votes[first], &pending.votes[second]
		if !a.verdict.IsGrant() || !b.verdict.IsGrant() {
			continue
		}
		// Recovery rule 2: each grant must know the incarnation that made the other.
		isConsistent := a.incarnations[first] == b.incarnations[first] && a.incarnations[second] == b.incarnations[second]
		if isConsistent && a.generation == b.generation && (a.verdict == VerdictGranted || b.verdict == VerdictGranted) {
			q.completeCall(pending, a.generation, nil)
			return
		}
	}
	q.repeatStaleGrants(now, pending)

	var counts [VerdictUnavailable + 1]int
	for replicaIndex := range pending.votes {
		verdict := min(pending.votes[replicaIndex].verdict, VerdictUnavailable)
		if verdict == verdictPending && q.isUnreachable[replicaIndex] {
			verdict = VerdictUnavailable
		}
		counts[verdict]++
	}
	confirmableCount := counts[verdictPending] + counts[VerdictGranted]
	switch {
	case confirmableCount >= 1 && confirmableCount+counts[VerdictUnconfirmed] >= 2:
	case counts[VerdictSpent] >= 1 || counts[VerdictUnconfirmed] >= 2:
		q.completeCall(pending, 0, ErrSpent)
	default:
		q.completeCall(pending, 0, ErrNoQuorum)
	}
}

// repeatStaleGrants asks a replica again if its grant predates a restart that another grant knows of.
// It does so once: a grant from before a loss of all disks names incarnations that no replica will learn.
func (q *quorum) repeatStaleGrants(now time.Time, pending *pendingCall) {
	for first := range pending.votes {
		for second := range pending.votes {
			a, b := &pending.votes[first], &pending.votes[second]
			if a.verdict.IsGrant() && b.verdict.IsGrant() && a.incarnations[second] < b.incarnations[second] && !pending.isRepeated[first] {
				*a, pending.isRepeated[first] = vote{}, true
				q.enqueueCall(first, pending, now)
			}
		}
	}
}

func (q *quorum) completeCall(pending *pendingCall, generation uint64, err error) {
	pending.completion.generation, pending.completion.err = generation, err
	q.counters.CountResult(pending.IsRedemption(), err)
	q.completions = append(q.completions, pending.completion)
	pending.completion, pending.isComplete = completion{}, true
	for q.firstID < q.nextID && q.getCall(q.firstID).isComplete {
		q.firstID++
	}
}

// handleTimeout sends the batches that are due, and fails the calls that are past their deadline.
func (q *quorum) handleTimeout(now time.Time) {
	if !q.flushTime.After(now) {
		q.flushTime = time.Time{}
		for replicaIndex := range ReplicaCount {
			q.flushBatch(replicaIndex)
		}
	}
	for q.firstID < q.nextID && !q.getCall(q.firstID).deadline.After(now) {
		q.completeCall(q.getCall(q.firstID), 0, ErrNoQuorum)
	}
}

// getNextTimeout returns when handleTimeout is due, or the zero time if nothing is pending.
func (q *quorum) getNextTimeout() time.Time {
	if q.firstID < q.nextID {
		if deadline := q.getCall(q.firstID).deadline; q.flushTime.IsZero() || deadline.Before(q.flushTime) {
			return deadline
		}
	}
	return q.flushTime
}
