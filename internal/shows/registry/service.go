package registry

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/consensus"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// forwardingDelay is how long a follower lets a client try to reach the leader by itself.
	forwardingDelay = time.Second
	// maxForwardingDials bounds a follower's concurrent handshakes with the leader, so that a leader which is slow to accept
	// its clients does not get each of them twice.
	maxForwardingDials = 32
	// slewDivisor makes a log's time that is ahead of the region's run 5% slower, until they meet.
	slewDivisor = 20
)

// ServiceOptions configures a Service.
type ServiceOptions struct {
	RPCClient     *rpc.Client
	GetRegionTime func() time.Time
	// IsImporting, if set, reports whether this store has a show log that the registry may lack.
	IsImporting func() bool
	Logger      *slog.Logger
}

// Service is a voter's consensus.StateMachine, and serves the clients.
type Service struct {
	options ServiceOptions
	group   *consensus.Group
	// forwardingDials has an item for each one in progress.
	forwardingDials chan struct{}

	// mutex also guards each leadership. Group.Submit may call back at once, so its caller must not hold it.
	mutex priorityMutex
	state *state.State
	// isRestoring means that state is an empty placeholder.
	isRestoring bool
	// term is nil after Run.
	term *term

	// The Raft loop reads the clock, so it must not need mutex. logTime is state.Time.
	logTime    atomic.Int64
	clockMutex sync.Mutex
	// clockTime continues the time of the latest entry. It was read at localTime.
	clockTime, localTime time.Time
}

// term lasts while the voter's view of the leader stays the same.
type term struct {
	ctx    context.Context
	end    context.CancelFunc
	leader consensus.Leader
	// leadership is nil unless this voter leads.
	leadership *leadership
}

// appliedCommand is the result of Service.Apply.
type appliedCommand struct {
	state.Command
	state.Effects
}

// NewService returns the state machine for a group, whose clock must be GetTime. Call RegisterHandlers and Run next.
func NewService(options ServiceOptions) *Service {
	s := &Service{options: options, state: state.New(), term: &term{}, forwardingDials: make(chan struct{}, maxForwardingDials)}
	s.term.ctx, s.term.end = context.WithCancel(context.Background())
	return s
}

// Apply implements consensus.StateMachine.
func (s *Service) Apply(entry consensus.Entry) any {
	var applied appliedCommand
	if err := state.Decode(entry.Command, &applied.Command); err != nil {
		return &appliedCommand{Effects: state.Effects{Refusal: &state.Refusal{Status: http.StatusBadRequest, Message: err.Error()}}}
	}
	s.mutex.LockWithPriority()
	defer s.mutex.Unlock()
	applied.Effects = s.state.Apply(entry.Time.UnixMicro(), &applied.Command)
	s.logTime.Store(s.state.Time)
	return &applied
}

// Snapshot implements consensus.StateMachine.
func (s *Service) Snapshot() func(io.Writer) error {
	s.mutex.LockWithPriority()
	defer s.mutex.Unlock()
	return s.state.Snapshot()
}

// Restore implements consensus.StateMachine. It drops the old state first, so that the voter never holds two.
func (s *Service) Restore(input io.Reader) error {
	s.setState(state.New(), true)
	restored, err := state.Restore(input)
	if err == nil {
		s.setState(restored, false)
	}
	return err
}

func (s *Service) setState(next *state.State, isRestoring bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state, s.isRestoring = next, isRestoring
	s.logTime.Store(next.Time)
}

// GetStatistics returns the sizes of the applied state.
func (s *Service) GetStatistics() state.Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.GetStatistics()
}

// GetTime returns the region's time. If an earlier leader's clock was ahead, it continues from the log's time instead,
// because no deadline would pass while that stood still.
func (s *Service) GetTime() time.Time {
	regionTime := s.options.GetRegionTime().Round(0)
	s.clockMutex.Lock()
	defer s.clockMutex.Unlock()
	now := time.Now()
	if elapsed := now.Sub(s.localTime); !s.localTime.IsZero() {
		s.clockTime = s.clockTime.Add(elapsed - elapsed/slewDivisor)
	}
	s.localTime = now
	if logTime := time.UnixMicro(s.logTime.Load()); logTime.After(s.clockTime) {
		s.clockTime = logTime
	}
	if regionTime.After(s.clockTime) {
		return regionTime // It is not kept, so that a wrong clock has no lasting effect unless it dates an entry.
	}
	return s.clockTime
}

// RegisterHandlers serves the clients of group, whose state machine is s.
func (s *Service) RegisterHandlers(mux *http.ServeMux, group *consensus.Group) {
	s.group = group
	rpc.Handle(mux, localQueryPath, s.answerLocalQuery)
	rpc.HandleStream(mux, sparePath, s.serveSpare)
	for path, mayForward := range map[string]bool{streamPath: true, forwardedStreamPath: false} {
		rpc.HandleStream(mux, path, func(stream *rpc.Stream) { s.serveStream(stream, mayForward) })
	}
}

// Run follows the group's leader until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.replaceTerm(nil)
	for ctx.Err() == nil {
		leader, leaderChanged := s.group.GetLeader()
		next := &term{leader: leader}
		if next.ctx, next.end = context.WithCancel(context.WithoutCancel(ctx)); leader.IsLocal {
			next.leadership = newLeadership(next.ctx, s)
			go next.leadership.run()
		}
		s.replaceTerm(next)
		select {
		case <-leaderChanged:
		case <-ctx.Done():
		}
	}
}

func (s *Service) replaceTerm(next *term) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.term.end()
	s.term = next
}

func (s *Service) getTerm() *term {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.term
}

// serveStream redirects the client until this voter leads, or the client has found no other way to the leader.
func (s *Service) serveStream(primary *rpc.Stream, mayForward bool) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stream := newRedundantStream(ctx, primary, 0)
	for current := s.getTerm(); current != nil && stream.ctx.Err() == nil; current = s.getTerm() {
		if current.leadership != nil {
			defer context.AfterFunc(current.ctx, stream.Close)()
			current.leadership.serveClient(stream)
			return
		}
		if leaderStream := s.redirectClient(stream, current, mayForward); leaderStream != nil {
			forwardStream(stream, leaderStream)
			return
		}
	}
}

// redirectClient returns a stream to the leader for forwarding, or nil once stream or current has ended.
func (s *Service) redirectClient(stream *redundantStream, current *term, mayForward bool) *rpc.Stream {
	ctx, cancel := context.WithCancel(stream.ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	var message redirect
	leaderStreams := make(chan *rpc.Stream)
	if current.leader.Address != "" {
		if message.LeaderIndex = new(uint(current.leader.Index)); mayForward {
			go s.dialLeader(ctx, current, leaderStreams)
		}
	}
	// The numbers of a redundantStream start with the leader's first message.
	for stream.primary.Send(state.Encode(leaderMessage{Redirect: &message})) == nil {
		select {
		case leaderStream := <-leaderStreams:
			return leaderStream
		case <-ctx.Done():
			return nil
		case <-time.After(idleHeartbeatInterval):
		}
	}
	stream.Close()
	<-ctx.Done()
	return nil
}

// dialLeader makes an attempt after each forwardingDelay, until one succeeds or ctx ends.
func (s *Service) dialLeader(ctx context.Context, current *term, results chan<- *rpc.Stream) {
	for periodic.Sleep(ctx, forwardingDelay); ctx.Err() == nil; periodic.Sleep(ctx, forwardingDelay) {
		select {
		case s.forwardingDials <- struct{}{}:
		case <-ctx.Done():
			return
		}
		leaderStream, err := s.options.RPCClient.OpenStream(current.ctx, current.leader.Address, forwardedStreamPath)
		if <-s.forwardingDials; err != nil {
			continue
		}
		select {
		case results <- leaderStream:
		case <-ctx.Done():
			leaderStream.Close()
		}
		return
	}
}

func forwardStream(stream *redundantStream, leaderStream *rpc.Stream) {
	defer leaderStream.Close()
	go func() {
		defer stream.Close()
		for {
			if message, err := leaderStream.Receive(state.SessionTimeout); err != nil || stream.Send(message) != nil {
				return
			}
		}
	}()
	for {
		if message, err := stream.Receive(); err != nil || leaderStream.Send(message) != nil {
			return
		}
	}
}

func (s *Service) serveSpare(spare *rpc.Stream) {
	key, err := spare.Receive(state.SessionTimeout)
	if current := s.getTerm(); err == nil && current != nil && current.leadership != nil {
		if stream, found := current.leadership.spareOffers.Load(string(key)); found {
			stream.(*redundantStream).runSpare(spare)
		}
	}
}

func (s *Service) answerLocalQuery(_ context.Context, query localQuery) (localAnswer, error) {
	status, now := s.group.GetStatus(), s.GetTime()
	isImporting := s.options.IsImporting != nil && s.options.IsImporting()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !status.IsCurrent || s.isRestoring {
		return localAnswer{}, rpc.NewError(http.StatusServiceUnavailable, "this voter has not caught up with the registry")
	}
	answer := localAnswer{HasLeader: status.Leader != ""}
	if query.Region != "" {
		answer.Nodes = s.state.ListNodes(now.UnixMicro(), query.Region)
	}
	if query.StartingShow != "" {
		decision := s.state.MakeDecision(query.StartingShow, 0)
		answer.Cues, answer.Patch = decision.Cues, decision.Patch
	}
	for _, show := range query.Shows {
		showState := s.state.GetShowInfo(show).State
		if isImporting && showState == control.ShowStateNotStarted {
			return localAnswer{}, rpc.NewError(http.StatusServiceUnavailable, "this voter has not imported its show log")
		}
		answer.States = append(answer.States, showState)
	}
	return answer, nil
}
