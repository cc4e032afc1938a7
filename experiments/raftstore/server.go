package raftstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/link"
	"github.com/liverelay/liverelay/internal/store/replica"
)

// tickInterval is also the heartbeat interval.
const tickInterval = 10 * time.Millisecond

// server is one replica. runLoop owns the fields from storage on.
type server struct {
	options         replica.ServerOptions
	electionTimeout time.Duration
	lock            io.Closer
	disk            *replica.FileDisk
	peerQueues      map[int]*link.SendQueue
	tasks           chan func() error

	statusMutex sync.Mutex
	status      replica.ServerStatus

	storage   *storage
	node      *raft.RawNode
	audit     *auditWriter                  // Nil outside load tests.
	syncTimes map[uint64]time.Time          // Of the unapplied entries, by index.
	proposals map[uint64]*link.SendQueue    // The client of each unapplied proposal.
	watchers  map[*link.SendQueue]time.Time // Each client's latest kindWatch.
	tickCount int

	emptyMemberIDs    [store.ReplicaCount]uint64
	isPreferredLeader bool
	announcedTerm     uint64

	commitCount                      uint64
	commitDuration, lastSyncDuration time.Duration
}

func newServer(options replica.ServerOptions, electionTimeout time.Duration) (*server, error) {
	if electionTimeout < 2*tickInterval {
		return nil, fmt.Errorf("election timeout is %v, expected at least %v", electionTimeout, 2*tickInterval)
	}
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.Now == nil {
		options.Now = time.Now
	}
	disk := &replica.FileDisk{Directory: filepath.Join(options.Directory, "raft"), BuffersUntilSync: options.Testing.LoseUnsyncedWrites}
	lock, err := replica.LockDirectory(disk.Directory)
	if err != nil {
		return nil, err
	}
	s := &server{
		options: options, electionTimeout: electionTimeout, lock: lock, disk: disk,
		peerQueues: map[int]*link.SendQueue{}, tasks: make(chan func() error, 1024),
		syncTimes: map[uint64]time.Time{}, proposals: map[uint64]*link.SendQueue{}, watchers: map[*link.SendQueue]time.Time{},
	}
	for offset := 1; offset < store.ReplicaCount; offset++ {
		s.peerQueues[(options.Index+offset)%store.ReplicaCount] = link.NewSendQueue()
	}
	if s.storage, err = openStorage(disk, options.Index); err == nil {
		err = s.startNode()
	}
	if path := options.Testing.HistoryFile; err == nil && path != "" {
		s.audit, err = openAuditWriter(path, options.Directory)
	}
	if err != nil {
		disk.CloseSegment()
		return nil, errors.Join(err, lock.Close())
	}
	return s, nil
}

func (s *server) startNode() (err error) {
	s.node, err = raft.NewRawNode(&raft.Config{
		ID: s.storage.memberID, Storage: s.storage, Applied: s.storage.appliedIndex,
		HeartbeatTick: 1, ElectionTick: int(s.electionTimeout / tickInterval),
		PreVote: true, CheckQuorum: true, DisableProposalForwarding: true,
		MaxSizePerMsg: 512 << 10, MaxInflightMsgs: 1024, MaxInflightBytes: 2 << 20, // Fits the send queue.
		MaxCommittedSizePerReady: 4 << 20, MaxUncommittedEntriesSize: 8 << 20,
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug)},
	})
	return err
}

func (s *server) Run(ctx context.Context) error {
	defer s.lock.Close()
	defer s.disk.CloseSegment()
	if s.audit != nil {
		defer s.audit.Close()
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.runLoop(ctx) })
	group.Go(func() error {
		return replica.AcceptConnections(ctx, group, &s.options, func(replies *link.SendQueue) func([]byte) error { return s.newRequestHandler(ctx, replies) })
	})
	for index, queue := range s.peerQueues {
		peerLink := link.Link{
			Address: s.options.Addresses[index], TLSConfig: s.options.ClientTLSConfig, Logger: s.options.Logger, Queue: queue,
			OnDialed:      func(bool) {},
			HandleMessage: func([]byte) error { return errors.New("peer sent a message on a one-way connection") },
		}
		group.Go(func() error { peerLink.MaintainConnection(ctx); return nil })
	}
	<-ctx.Done()
	s.options.Listener.Close()
	return group.Wait()
}

// runLoop steps all messages that arrived during one fsync before it starts the next.
func (s *server) runLoop(ctx context.Context) (err error) {
	for ticks := time.Tick(tickInterval); err == nil; s.publishStatus() {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			s.handleTick()
		case task := <-s.tasks:
			err = task()
		}
		for taskCount := len(s.tasks); err == nil && taskCount > 0; taskCount-- {
			err = (<-s.tasks)()
		}
		for err == nil && s.node.HasReady() {
			err = s.handleReady(s.node.Ready())
		}
	}
	return err
}

func (s *server) isLeader() bool { return s.node.BasicStatus().RaftState == raft.StateLeader }

func (s *server) handleTick() {
	s.node.Tick()
	if s.node.BasicStatus().Lead == raft.None || s.storage.getGeneration() == 0 {
		s.requestMembership()
	}
	if s.tickCount++; s.tickCount%ticksPerExpiry == 0 {
		s.proposeExpiry()
		s.reclaimLeadership()
		maps.DeleteFunc(s.watchers, func(_ *link.SendQueue, watchTime time.Time) bool { return time.Since(watchTime) > 2*watchInterval })
	}
}

func (s *server) handleReady(ready raft.Ready) error {
	term, isLeader := s.node.BasicStatus().GetTerm(), s.isLeader()
	if isLeader && term > s.announcedTerm {
		s.announcedTerm = term
		s.options.Logger.Info("store replica is the leader", "term", term)
		for client := range s.watchers {
			s.announceLeadership(client)
		}
	}
	send := func() error { return s.sendMessages(ready.Messages) }
	save := func() error { return s.saveReady(&ready) }
	apply := func() error { return s.applyEntries(&ready) }
	steps := []func() error{save, send, apply}
	// A leader whose term is durable replicates in parallel with its own fsync. Its committed entries
	// were saved by an earlier Ready, so their replies do not wait for this one.
	if isLeader && term == s.storage.hardState.GetTerm() {
		steps = []func() error{send, apply, save}
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	if !isLeader {
		clear(s.proposals)
	}
	s.node.Advance(ready)
	return nil
}

func (s *server) applyEntries(ready *raft.Ready) error {
	for _, entry := range ready.CommittedEntries {
		if err := s.applyEntry(entry); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) saveReady(ready *raft.Ready) error {
	startTime := time.Now()
	if err := s.storage.saveReady(ready); err != nil || !ready.MustSync {
		return err
	}
	endTime := time.Now()
	s.lastSyncDuration = endTime.Sub(startTime)
	s.commitCount++
	s.commitDuration += s.lastSyncDuration
	for _, entry := range ready.Entries {
		s.syncTimes[entry.GetIndex()] = endTime
	}
	return nil
}

func (s *server) publishStatus() {
	status, node := s.storage.machine.status(), s.node.BasicStatus()
	status.Voting = node.Lead != raft.None && s.storage.appliedTerm == node.GetTerm()
	status.CommitCount, status.CommitDuration = s.commitCount, s.commitDuration
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	s.status = status
}

func (s *server) GetStatus() replica.ServerStatus {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	return s.status
}

func (s *server) SetFsyncDelay(minimum, maximum time.Duration) {
	s.disk.SetFsyncDelay(minimum, maximum)
}
