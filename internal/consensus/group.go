// Package consensus replicates a state machine on one Raft group. It knows nothing of the commands.
//
// A voter runs three goroutines, none of which waits for another: the Raft loop (voter.go), the writer of the disk
// (storage.go) and the applier (applier.go). The members are those of the configuration, and never in the log.
// survey.go has the rules that make this safe, also with an old disk.
package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// Entry is one committed command.
type Entry struct {
	Index uint64    // Counts the commands, from 1.
	Time  time.Time // The leader's. It never decreases.
	// Command is read-only, and shares its memory with the other commands of its batch.
	Command []byte
}

// StateMachine is the replicated state. One goroutine calls all of its methods.
type StateMachine interface {
	// Apply must be deterministic. Its result goes to the proposer.
	Apply(Entry) any
	// Snapshot must be cheap. The returned function writes the state as of this call. It runs once, concurrently with
	// later calls and with other snapshots.
	Snapshot() func(io.Writer) error
	// Restore replaces the state by a snapshot. An empty reader stands for the initial state.
	Restore(io.Reader) error
}

// Options configures one voter.
type Options struct {
	// Voters holds an odd number of RPC addresses, as this voter reaches them, including Address.
	Voters []string
	// Names identifies the Voters, and must be equal on all of them, in order too. The default is Voters.
	Names        []string
	Address      string
	Disk         Disk
	Client       *rpc.Client
	StateMachine StateMachine
	// Now returns the time of new entries. The default is time.Now.
	Now func() time.Time
	// Version is the highest version of commands that StateMachine applies.
	Version int
	Logger  *slog.Logger
	// SegmentSize is the unit of the log's limits, in bytes. The default is 8 MiB.
	SegmentSize int
}

// Leader is a voter's view of who leads.
type Leader struct {
	Address string // Empty if there is none.
	Index   int    // In Options.Voters.
	Term    uint64
	// IsLocal is set if this voter leads, and has applied all entries of earlier terms.
	IsLocal bool
}

// State is the phase of a voter.
type State string

// A voter passes through the first three states at each start.
const (
	StateLoading    State = "loading"     // Reading its disk.
	StateSurveying  State = "surveying"   // Waiting to hear from enough voters.
	StateCatchingUp State = "catching_up" // Fetching entries that it may have lost.
	StateFollower   State = "follower"
	StateLeader     State = "leader"
	StateStopped    State = "stopped"
)

// IsVoting reports whether a voter in this state holds all that it has ever acknowledged.
func (s State) IsVoting() bool { return s == StateFollower || s == StateLeader }

// Status describes a voter by Options.Names. Its indexes count batches of commands.
type Status struct {
	State State `json:"state"`
	// Problem says why the voter has stopped, or what its survey waits for.
	Problem string `json:"problem,omitempty"`
	// IsCurrent is set once the state machine has all that was confirmed before this voter started.
	IsCurrent         bool     `json:"is_current"`
	Name              string   `json:"name"`
	Voters            []string `json:"voters"`
	Leader            string   `json:"leader,omitempty"`
	UnreachableVoters []string `json:"unreachable_voters,omitempty"`
	CommitIndex       uint64   `json:"commit_index"`
	AppliedIndex      uint64   `json:"applied_index"`
	LeaderChangeCount uint64   `json:"leader_change_count"`
	SnapshotCount     uint64   `json:"snapshot_count"`
	SnapshotSize      int64    `json:"snapshot_bytes"`
	PendingSize       int      `json:"pending_bytes"`
}

// Group is one voter's handle of the group. It is safe for concurrent use.
type Group struct {
	options Options
	// id is the index in Options.Voters, plus 1.
	id uint64
	// voter is nil while the disk is read, and after Run.
	voter atomic.Pointer[voter]

	mutex         sync.Mutex
	status        Status
	leader        Leader
	leaderChanged chan struct{}
	// commonVersion is the highest version of commands that all voters apply. A voter below it cannot join any more.
	commonVersion int
	proposals
}

// New returns a voter that does nothing before Run.
func New(options Options) *Group {
	if options.Names == nil {
		options.Names = options.Voters
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.SegmentSize = cmp.Or(options.SegmentSize, 8<<20)
	if options.Now == nil {
		options.Now = time.Now
	}
	index := slices.Index(options.Voters, options.Address)
	status := Status{State: StateLoading, Name: options.Names[index], Voters: options.Names}
	return &Group{options: options, id: uint64(index + 1), leaderChanged: make(chan struct{}), status: status}
}

// RegisterHandlers adds the streams that other voters open.
func (g *Group) RegisterHandlers(mux *http.ServeMux) {
	for path, serve := range map[string]func(*voter, *rpc.Stream){linkPath: (*voter).acceptLink, snapshotPath: (*voter).serveSnapshot} {
		rpc.HandleStream(mux, path, func(stream *rpc.Stream) {
			if v := g.voter.Load(); v != nil {
				defer context.AfterFunc(v.ctx, stream.Close)()
				serve(v, stream)
			}
		})
	}
}

// Run returns nil once ctx has ended, or the error of the disk or the panic that has stopped this voter.
func (g *Group) Run(ctx context.Context) error {
	err := errNewGeneration
	for errors.Is(err, errNewGeneration) {
		g.setState(StateLoading, "")
		tasks, taskContext := errgroup.WithContext(ctx)
		v := &voter{Group: g, ctx: taskContext, tasks: tasks}
		v.startTask(v.run)
		err = tasks.Wait()
		g.voter.Store(nil)
		g.setLeader(Leader{})
	}
	if ctx.Err() != nil {
		g.setState(StateStopped, "")
		return nil
	}
	g.setState(StateStopped, err.Error())
	return err
}

// startTask runs task until the voter stops. An error or a panic stops the voter, and nothing else of the process.
func (v *voter) startTask(task func() error) {
	v.tasks.Go(func() (err error) {
		defer func() {
			if value := recover(); value != nil {
				v.options.Logger.Error("panic in the voter", "value", value, "stack", string(debug.Stack()))
				err = fmt.Errorf("panic: %v", value)
			}
		}()
		return task()
	})
}

// GetLeader returns the leader, and a channel that is closed when that changes.
func (g *Group) GetLeader() (Leader, <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.leader, g.leaderChanged
}

// setLeader fails the requests that an earlier leadership has left.
func (g *Group) setLeader(leader Leader) {
	var abandoned proposals
	g.mutex.Lock()
	if leader != g.leader {
		if leader.Address != "" && leader.Address != g.leader.Address {
			g.status.LeaderChangeCount++
		}
		close(g.leaderChanged)
		g.leader, g.leaderChanged, abandoned, g.proposals = leader, make(chan struct{}), g.proposals, proposals{}
	}
	g.mutex.Unlock()
	abandoned.failAll()
}

// GetStatus returns the present status.
func (g *Group) GetStatus() Status {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	status := g.status
	if status.PendingSize = g.pendingSize; g.leader.Address != "" {
		status.Leader = g.options.Names[g.leader.Index]
	}
	return status
}

func (g *Group) updateStatus(update func(*Status)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	update(&g.status)
}

func (g *Group) setState(state State, problem string) {
	if previous := g.GetStatus(); previous.State != state || previous.Problem != problem {
		g.options.Logger.Info("voter state changed", "state", state, "problem", problem)
		g.updateStatus(func(s *Status) { s.State, s.Problem, s.IsCurrent = state, problem, s.IsCurrent && state.IsVoting() })
	}
}
