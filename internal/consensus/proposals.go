package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"time"
)

const (
	// batchInterval is the least time between two entries. It bounds the fsyncs and messages to 200 a second.
	batchInterval = 5 * time.Millisecond
	// maxPendingSize bounds the unapplied commands, in bytes: several seconds at 5,000 commands a second.
	maxPendingSize = 8 << 20
	// commandOverhead is about the memory of a pending command beside its bytes.
	commandOverhead = 64
)

// The errors of Submit and ReadIndex.
var (
	ErrNotLeader      = errors.New("this voter is not the leader")
	ErrOverloaded     = errors.New("too many commands wait for a commit")
	ErrOutcomeUnknown = errors.New("the leader changed before the command was committed")
)

// batchHeader starts each entry. The commands follow, each after its size as a uvarint.
type batchHeader struct {
	Time    int64 // Unix nanoseconds.
	Version uint32
}

const batchHeaderSize = 12

// batch is the commands of one entry, and the reads that arrived with them.
type batch struct {
	data      []byte
	callbacks []func(result any, err error)
	reads     []chan struct{}
}

func (b *batch) complete(index int, result any, err error) {
	if index < len(b.callbacks) && b.callbacks[index] != nil {
		done := b.callbacks[index]
		b.callbacks[index] = nil
		done(result, err)
	}
}

func (b *batch) fail(err error) {
	for index := range b.callbacks {
		b.complete(index, nil, err)
	}
}

func (b *batch) getSize() int { return len(b.data) + commandOverhead*len(b.callbacks) }

// proposals is the requests of one leadership. Group.mutex guards it.
type proposals struct {
	open *batch
	// proposed matches the unapplied entries of the leader's term, in order.
	proposed       []*batch
	pendingSize    int
	lastBatchTime  time.Time
	isTransferring bool
}

func (p *proposals) failAll() {
	for _, b := range p.proposed {
		b.fail(ErrOutcomeUnknown)
	}
	if p.open != nil {
		p.open.fail(ErrNotLeader)
	}
}

// addToBatch passes the open batch to add, unless the request is refused.
func (g *Group) addToBatch(size int, add func(*batch)) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	v := g.voter.Load()
	if v == nil || !g.leader.IsLocal || g.isTransferring {
		return ErrNotLeader
	}
	if size > 0 && g.pendingSize+size > maxPendingSize {
		return ErrOverloaded
	}
	if g.open == nil {
		g.open = &batch{data: make([]byte, batchHeaderSize)}
		g.pendingSize += batchHeaderSize
		time.AfterFunc(batchInterval-time.Since(g.lastBatchTime), func() { v.inbox.post(v.proposeBatch) })
	}
	g.pendingSize -= g.open.getSize()
	add(g.open)
	g.pendingSize += g.open.getSize()
	return nil
}

// Submit proposes command on the leader, without blocking. Commands are applied in the order of the calls. done, which
// may be nil and must not block, runs once: directly after Apply with its result, or with an error. Only after
// ErrOutcomeUnknown may the command still be applied.
func (g *Group) Submit(command []byte, done func(result any, err error)) {
	err := g.addToBatch(len(command)+commandOverhead, func(b *batch) {
		b.data = append(binary.AppendUvarint(b.data, uint64(len(command))), command...)
		b.callbacks = append(b.callbacks, done)
	})
	if err != nil && done != nil {
		done(nil, err)
	}
}

// ReadIndex returns nil once the leader's state machine has all that was confirmed before the call.
func (g *Group) ReadIndex(ctx context.Context) error {
	_, leaderChanged := g.GetLeader()
	done := make(chan struct{})
	if err := g.addToBatch(0, func(b *batch) { b.reads = append(b.reads, done) }); err != nil {
		return err
	}
	select {
	case <-done:
		return nil
	case <-leaderChanged:
		return ErrNotLeader
	case <-ctx.Done():
		return ctx.Err()
	}
}

// proposeBatch passes the open batch to Raft.
func (v *voter) proposeBatch() error {
	v.handleReady() // Abandons the batch if the leadership has ended.
	now := v.options.Now()
	v.mutex.Lock()
	b, version := v.open, v.commonVersion
	v.open, v.lastBatchTime = nil, time.Now()
	if b != nil && len(b.callbacks) > 0 {
		v.proposed = append(v.proposed, b)
	} else if b != nil {
		v.pendingSize -= b.getSize()
	}
	v.mutex.Unlock()
	if b == nil {
		return nil
	}
	if len(b.reads) > 0 {
		// Only the leader confirms commands, after it has applied them. So a read needs only proof of the leadership.
		v.readCount++
		key := binary.AppendUvarint(nil, v.readCount)
		v.reads[string(key)] = b.reads
		v.node.ReadIndex(key)
	}
	if len(b.callbacks) == 0 {
		return nil
	}
	_, err := binary.Encode(b.data, binary.LittleEndian, batchHeader{now.UnixNano(), uint32(version)})
	return errors.Join(err, v.node.Propose(b.data))
}

// takeProposedBatch returns the batch of the next entry of term, which is empty unless this voter still leads that term.
func (g *Group) takeProposedBatch(term uint64) *batch {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.leader.IsLocal || g.leader.Term != term {
		return &batch{}
	}
	b := g.proposed[0]
	g.proposed, g.pendingSize = g.proposed[1:], g.pendingSize-b.getSize()
	return b
}

// TransferLeadership refuses further commands, completes the pending ones, and returns once another voter leads or ctx
// has ended. Call it only before the end of Run.
func (g *Group) TransferLeadership(ctx context.Context) {
	var wasLeader bool
	for {
		g.mutex.Lock()
		leader, leaderChanged, isReachable := g.leader, g.leaderChanged, len(g.status.UnreachableVoters) <= len(g.options.Voters)/2
		g.isTransferring = leader.IsLocal
		g.mutex.Unlock()
		// The successor may need this voter's vote.
		if wasLeader = wasLeader || leader.IsLocal; !isReachable || !leader.IsLocal && (!wasLeader || leader.Address != "") {
			return
		}
		select {
		case <-leaderChanged:
		case <-time.After(tickInterval):
		case <-ctx.Done():
			return
		}
	}
}
