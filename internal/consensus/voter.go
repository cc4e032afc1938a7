package consensus

import (
	"cmp"
	"context"
	"io"
	"log"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/sync/errgroup"
)

const (
	tickInterval    = 50 * time.Millisecond
	heartbeatTicks  = 2
	electionTicks   = 20
	electionTimeout = electionTicks * tickInterval
	// maxWriteDuration is how long a leader with a stalled disk keeps sending heartbeats. It can apply nothing meanwhile.
	maxWriteDuration = 2 * time.Second
)

// position identifies an entry. Raft prefers the log that ends at the greater one.
type position struct{ Term, Index uint64 }

func getPosition(entry *raftpb.Entry) position { return position{entry.GetTerm(), entry.GetIndex()} }

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// voter is one run of a Group, from reading the disk on. The goroutine that serves inbox owns the fields below it.
type voter struct {
	*Group
	ctx     context.Context
	tasks   *errgroup.Group
	storage *storage
	applier *applier
	inbox   *mailbox

	state State
	// node is nil during the survey.
	node  *raft.RawNode
	links map[uint64]*link
	// term and last include what the disk does not have yet.
	term          uint64
	last, applied position
	survey
	tickCount    int
	campaignTime time.Time
	readCount    uint64
	reads        map[string][]chan struct{}
	// snapshotOffer is the leader's latest MsgSnap, from the start of a fetch until its file is installed or deleted.
	snapshotOffer *raftpb.Message
}

func (v *voter) run() (err error) {
	v.inbox, v.links, v.reads = newMailbox(), map[uint64]*link{}, map[string][]chan struct{}{}
	v.storage = &storage{voter: v, disk: v.options.Disk, inbox: newMailbox(), MemoryStorage: raft.NewMemoryStorage()}
	v.applier = &applier{voter: v, inbox: newMailbox()}
	if v.isMember, err = checkStoredVoters(v.options.Disk, v.options.Names); err != nil {
		return err
	}
	if err := v.storage.load(); err != nil {
		return err
	}
	v.state, v.last, v.applied = StateSurveying, v.storage.last, v.applier.Position
	v.term = max(v.storage.term, v.last.Term)
	v.voter.Store(v)
	v.startTask(v.storage.run)
	v.startTask(func() error { return v.applier.inbox.serve(v.ctx, v.applier.saveSnapshotIfDue) })
	for id := v.id + 1; id <= uint64(len(v.options.Voters)); id++ {
		v.startTask(func() error { return v.dialLinks(id) })
	}
	// Each tick schedules the next, so that none accumulate during a pause.
	var timer *time.Timer
	timer = time.AfterFunc(time.Hour, func() {
		v.inbox.post(func() error {
			timer.Reset(tickInterval)
			return v.handleTick()
		})
	})
	timer.Reset(0)
	defer timer.Stop()
	return v.inbox.serve(v.ctx, func() error {
		v.handleReady()
		return nil
	})
}

// startNode starts Raft as if this voter had voted for itself in term, because it may have forgotten its vote.
func (v *voter) startNode(term uint64) (err error) {
	v.term, v.tickCount = term, 0
	v.storage.inbox.post(func() error {
		v.storage.term = term
		return nil
	})
	if err := v.storage.SetHardState(&raftpb.HardState{Term: &term, Vote: &v.id, Commit: new(v.applied.Index)}); err != nil {
		return err
	}
	v.node, err = raft.NewRawNode(&raft.Config{
		ID: v.id, Storage: v.storage, Applied: v.applied.Index, AsyncStorageWrites: true,
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks, PreVote: true, CheckQuorum: true, DisableProposalForwarding: true,
		MaxSizePerMsg: 256 << 10, MaxCommittedSizePerReady: 4 << 20, MaxInflightMsgs: 512, MaxInflightBytes: maxPendingSize,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	return err
}

func (v *voter) handleTick() error {
	if v.tickCount++; v.tickCount%reportTicks == 0 {
		v.sendReports()
	}
	if err := v.reviewReports(); err != nil || v.node == nil || v.storage.isStalled() {
		return err
	}
	v.node.Tick()
	status := v.node.BasicStatus()
	// After a start of all voters, the one with the best log need not wait for a timeout.
	if v.hasBestLog && v.tickCount < electionTicks && status.Lead == raft.None && status.RaftState != raft.StateCandidate {
		return v.node.Campaign()
	}
	v.mutex.Lock()
	isDrained := v.isTransferring && v.open == nil && len(v.proposed) == 0
	v.mutex.Unlock()
	if isDrained && status.LeadTransferee == raft.None {
		var successor, highestMatch uint64
		v.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if l := v.links[id]; l != nil && l.report.State.IsVoting() && progress.Match > highestMatch {
				successor, highestMatch = id, progress.Match
			}
		})
		v.node.TransferLeader(successor)
	}
	return nil
}

// handleMessage steps a message of another voter.
func (v *voter) handleMessage(message *raftpb.Message) {
	switch {
	case v.node == nil || !v.isAdmissible(message):
	case message.GetType() == raftpb.MsgSnap:
		v.handleSnapshotOffer(message)
	case v.outranksRival(message):
		_ = v.node.Campaign() // Never fails for a candidate.
	default:
		_ = v.node.Step(message) // Fails only for messages that no voter sends.
	}
}

// outranksRival reports whether message is another candidate's request for a vote in this candidate's term, and this one has
// the better log or else the lower ID. It then campaigns again at once, because a split vote would cost an election timeout.
func (v *voter) outranksRival(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgVote {
		return false
	}
	status, rivalLast := v.node.BasicStatus(), position{message.GetLogTerm(), message.GetIndex()}
	return status.RaftState == raft.StateCandidate && status.GetTerm() == message.GetTerm() &&
		cmp.Or(v.last.compare(rivalLast), cmp.Compare(message.GetFrom(), v.id)) > 0
}

// deliverMessages takes the responses of the storage or the applier. Any goroutine may call it.
func (v *voter) deliverMessages(messages []*raftpb.Message) {
	v.inbox.post(func() error {
		for _, message := range messages {
			if message.GetTo() != v.id {
				v.sendMessage(message)
			} else if v.isAdmissible(message) {
				_ = v.node.Step(message)
			}
		}
		return nil
	})
}

// handleReady passes on Raft's output, and publishes its state.
func (v *voter) handleReady() {
	if v.node == nil {
		return
	}
	for v.node.HasReady() {
		ready := v.node.Ready()
		if !raft.IsEmptySnap(ready.Snapshot) {
			v.last = position{ready.Snapshot.GetMetadata().GetTerm(), ready.Snapshot.GetMetadata().GetIndex()}
		}
		if len(ready.Entries) > 0 {
			v.last = getPosition(ready.Entries[len(ready.Entries)-1])
		}
		for _, read := range ready.ReadStates {
			for _, done := range v.reads[string(read.RequestCtx)] {
				close(done)
			}
			delete(v.reads, string(read.RequestCtx))
		}
		for _, message := range ready.Messages {
			v.routeMessage(message)
		}
	}
	status := v.node.BasicStatus()
	v.term = status.GetTerm()
	leader := Leader{Term: v.term, IsLocal: status.Lead == v.id && v.applied.Term == v.term}
	if status.Lead != raft.None {
		leader.Address, leader.Index = v.options.Voters[status.Lead-1], int(status.Lead-1)
	}
	if !leader.IsLocal {
		clear(v.reads)
	}
	v.advanceState(status.Lead == v.id)
	v.updateStatus(func(s *Status) {
		s.CommitIndex, s.AppliedIndex = status.GetCommit(), v.applied.Index
		s.IsCurrent = v.state.IsVoting() && v.applied.compare(v.floor) >= 0
	})
	v.setLeader(leader)
}

func (v *voter) routeMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		v.storage.inbox.post(func() error { return v.storage.handleAppend(message) })
	case raftpb.MsgStorageApply:
		commitTime := time.Now()
		v.applier.inbox.post(func() error {
			v.applier.commitTime.Store(&commitTime)
			defer v.applier.commitTime.Store(nil)
			err := v.applier.applyEntries(message.GetEntries())
			v.applier.reportPosition()
			v.deliverMessages(message.GetResponses())
			return err
		})
	case raftpb.MsgSnap:
		// It is only an offer, which Raft repeats after each heartbeat until the follower has fetched a snapshot.
		v.sendMessage(message)
		v.node.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if v.campaignTime = time.Now(); v.state.IsVoting() {
			v.sendMessage(message)
		}
	default:
		v.sendMessage(message)
	}
}
