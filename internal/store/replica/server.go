package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/link"
	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/support/descriptors"
	"github.com/liverelay/liverelay/internal/support/fileio"
)

// maxConnectionCount is ten times the relays of the largest region.
const maxConnectionCount = 4096

// ServerOptions configures a Server.
type ServerOptions struct {
	Index           int // This replica's index in Addresses.
	Directory       string
	Listener        net.Listener // Plain TCP. Run closes it.
	Addresses       [store.ReplicaCount]string
	ServerTLSConfig *tls.Config
	ClientTLSConfig *tls.Config
	Logger          *slog.Logger     // Defaults to slog.Default().
	Now             func() time.Time // The wall clock for expiry. Defaults to time.Now.
	Testing         TestingOptions
}

// TestingOptions support fault tests and the audit (journal/ticket-store.md). They are off by
// default because they cost memory copies and unbounded disk space. Only load tests turn them on.
type TestingOptions struct {
	// LoseUnsyncedWrites keeps writes in process memory until fsync, so that SIGKILL loses them as a
	// power loss would.
	LoseUnsyncedWrites bool
	// HistoryFile receives every call and verdict, after its fsync and before its reply. See ReadHistory.
	HistoryFile string
}

// Server runs one replica.
type Server struct {
	options    ServerOptions
	lock       *flock.Flock
	disk       *FileDisk
	peerQueues [store.ReplicaCount]*link.SendQueue
	wake       link.WakeSignal

	mutex          sync.Mutex
	replica        *Replica
	isVoting       bool
	commitCount    uint64
	commitDuration time.Duration
}

// NewServer locks and reads the replica's directory, which it creates if needed. Run releases the lock.
func NewServer(options ServerOptions) (*Server, error) {
	if options.Index < 0 || options.Index >= store.ReplicaCount {
		return nil, fmt.Errorf("replica index is %d, expected 0 to %d", options.Index, store.ReplicaCount-1)
	}
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.Now == nil {
		options.Now = time.Now
	}
	lock, err := LockDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	s := &Server{options: options, lock: lock, wake: link.NewWakeSignal()}
	s.disk = &FileDisk{Directory: options.Directory, BuffersUntilSync: options.Testing.LoseUnsyncedWrites}
	contents, err := ReplayLog(s.disk, DefaultLimits)
	if err != nil {
		lock.Close()
		return nil, fmt.Errorf("read store directory %s: %w", options.Directory, err)
	}
	if contents.DiscardedBytes > 0 {
		options.Logger.Warn("discarded torn or corrupt log blocks", "bytes", contents.DiscardedBytes)
	}
	for peerIndex := range s.peerQueues {
		s.peerQueues[peerIndex] = link.NewSendQueue()
	}
	s.replica = New(Config{
		Index:      options.Index,
		DrawRandom: protocol.NewRandomSource(),
		SendToPeer: func(peerIndex int, message []byte) { s.peerQueues[peerIndex].EnqueueMessage(message) },
	}, contents.Ledger)
	return s, nil
}

// LockDirectory creates directory if needed, and fails if another replica holds its lock.
func LockDirectory(directory string) (*flock.Flock, error) {
	if err := fileio.MakeDirectory(directory); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, "lock"))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("store directory %s is in use by another replica", directory)
	}
	return lock, err
}

// Run serves until ctx ends or the disk fails. After a failed write or fsync the file's content is
// unknown, so the replica stops and the next start recovers from its peers.
func (s *Server) Run(ctx context.Context) error {
	defer s.lock.Close()
	defer s.disk.CloseSegment()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.writeCommits(ctx) })
	group.Go(func() error { return AcceptConnections(ctx, group, &s.options, s.newRequestHandler) })
	for peerIndex := range store.ReplicaCount {
		if peerIndex != s.options.Index {
			group.Go(func() error {
				s.newPeerLink(peerIndex).MaintainConnection(ctx)
				return nil
			})
		}
	}
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for previousTickCount := 1; ; {
		select {
		case <-ticker.C:
			if tickCount := s.runTicks(); tickCount != previousTickCount {
				previousTickCount = tickCount
				ticker.Reset(time.Duration(tickCount) * TickInterval)
			}
		case <-ctx.Done():
			s.options.Listener.Close()
			return group.Wait()
		}
	}
}

// runTicks runs the tick that is due and, to save wake-ups, the following ones if the replica allows it.
// It returns their number. See journal/idle-cost.md.
func (s *Server) runTicks() (tickCount int) {
	for canContinue := true; canContinue && tickCount < maxTicksPerWakeup; tickCount++ {
		s.updateReplica(func() {
			s.replica.HandleTick(s.options.Now())
			canContinue = s.replica.canBatchTicks()
		})
	}
	return tickCount
}

func (s *Server) updateReplica(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	if s.replica.HasPendingCommit() {
		s.wake.NotifyWaiter()
	}
}

func (s *Server) newPeerLink(peerIndex int) *link.Link {
	return &link.Link{
		Address:   s.options.Addresses[peerIndex],
		TLSConfig: s.options.ClientTLSConfig,
		Logger:    s.options.Logger,
		Queue:     s.peerQueues[peerIndex],
		OnDialed: func(isConnected bool) {
			if isConnected {
				s.updateReplica(func() { s.replica.handlePeerConnected(peerIndex) })
			}
		},
		HandleMessage: func(message []byte) (err error) {
			s.updateReplica(func() { err = s.replica.HandlePeerReply(s.options.Now(), peerIndex, message) })
			return err
		},
	}
}

// AcceptConnections serves each connection in group, with a handler of its own, until the listener closes.
func AcceptConnections(
	ctx context.Context,
	group *errgroup.Group,
	options *ServerOptions,
	newHandler func(replies *link.SendQueue) func(message []byte) error,
) error {
	listener := netutil.LimitListener(descriptors.RetryingListener{Listener: options.Listener, Logger: options.Logger},
		descriptors.CapConnections(maxConnectionCount))
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			group.Go(func() error {
				queue := link.NewSendQueue()
				serveConnection(ctx, conn, options, queue, newHandler(queue))
				return nil
			})
		case ctx.Err() != nil:
			return nil
		default:
			return err
		}
	}
}

func serveConnection(
	ctx context.Context,
	conn net.Conn,
	options *ServerOptions,
	queue *link.SendQueue,
	handleMessage func([]byte) error,
) {
	level := slog.LevelDebug
	err := link.ExchangeFrames(
		ctx,
		tls.Server(conn, options.ServerTLSConfig),
		options.ServerTLSConfig,
		queue,
		func(message []byte) (err error) {
			if err = handleMessage(message); err != nil {
				level = slog.LevelWarn
			}
			return err
		},
	)
	options.Logger.Log(ctx, level, "store connection closed", "remote_address", conn.RemoteAddr(), "error", err)
}

func (s *Server) newRequestHandler(replies *link.SendQueue) func([]byte) error {
	sendReply := replies.EnqueueMessage
	return func(message []byte) (err error) {
		s.updateReplica(func() { err = s.replica.HandleRequest(message, sendReply) })
		return err
	}
}

// writeCommits is the group commit loop: the requests that arrive during one fsync share the next.
func (s *Server) writeCommits(ctx context.Context) error {
	var history *os.File
	if path := s.options.Testing.HistoryFile; path != "" {
		var err error
		if history, err = OpenHistory(path); err != nil {
			return err
		}
		defer history.Close()
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.wake:
		}
		s.mutex.Lock()
		taken, isVoting := s.replica.TakeCommit(), s.replica.Phase == PhaseVoting
		s.mutex.Unlock()
		startTime := time.Now()
		if err := taken.WriteToDisk(s.disk); err != nil {
			return fmt.Errorf("write store directory %s: %w", s.options.Directory, err)
		}
		endTime := time.Now()
		if history != nil {
			if err := writeHistory(history, endTime, taken.replies); err != nil {
				return err
			}
		}
		taken.SendReplies()
		s.recordCommit(&taken, endTime.Sub(startTime), isVoting)
	}
}

func (s *Server) recordCommit(written *Commit, duration time.Duration, isVoting bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(written.Records) > 0 {
		s.commitCount++
		s.commitDuration += duration
	}
	if isVoting && !s.isVoting {
		s.options.Logger.Info("store replica is voting",
			"incarnation", s.replica.State.Incarnations[s.options.Index], "sessions", s.replica.Table.entryCount)
	}
	s.isVoting = isVoting
}

// SetFsyncDelay makes each later fsync take at least a log-uniform draw from [minimum, maximum]
// (uniform if minimum is 0). It emulates a slow disk in fault tests.
func (s *Server) SetFsyncDelay(minimum, maximum time.Duration) {
	s.disk.SetFsyncDelay(minimum, maximum)
}

// GetStatus returns the replica's state and the totals since NewServer.
func (s *Server) GetStatus() ServerStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.replica.getStatus()
	status.Voting, status.CommitCount, status.CommitDuration = s.isVoting, s.commitCount, s.commitDuration
	return status
}
