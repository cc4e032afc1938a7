package registry

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/support/netdelay"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// handshakeDuration is a voter's CPU time for one new stream. A client spaces its attempts by the time in which a
	// voter could accept every session, up to maxRedialDelay. So a small deployment reaches all voters almost at once.
	handshakeDuration = time.Millisecond
	// The delay between the starts of two attempts to reach a voter doubles from minRedialDelay to maxRedialDelay, with jitter.
	minRedialDelay = 50 * time.Millisecond
	maxRedialDelay = time.Second
	// redialInterval is how long an attempt in a small deployment may take before another starts beside it, which finds a
	// healed network sooner than TCP's retransmissions do.
	redialInterval = 2 * time.Second
)

// voterStream is a stream to the voter at address.
type voterStream struct {
	*rpc.Stream
	address string
}

// leaderSearch lasts until a client has a stream on which the leader speaks. It dials the previous leader, one other voter
// and each leader that a voter names, and the remaining voters one by one. See journal/registry-at-fleet-size.md.
type leaderSearch struct {
	*Client
	// ctx ends with the search, and streamContext is the lifetime of its result.
	ctx, streamContext context.Context
	spacing            time.Duration
	results            chan *voterStream
	redirects          chan redirect
}

// findLeader returns nil once ctx has ended. previousAddress is empty before the first stream.
func (c *Client) findLeader(ctx context.Context, previousAddress string) *voterStream {
	searchContext, stopSearch := context.WithCancel(ctx)
	defer stopSearch()
	c.mutex.Lock()
	s := &leaderSearch{
		Client: c, ctx: searchContext, streamContext: ctx, spacing: min(time.Duration(c.sessionCount)*handshakeDuration, maxRedialDelay),
		results: make(chan *voterStream), redirects: make(chan redirect),
	}
	remaining := slices.Clone(c.voterOrder)
	c.mutex.Unlock()
	addVoter := func(address string) {
		if index := slices.Index(remaining, address); index >= 0 {
			remaining = slices.Delete(remaining, index, index+1)
			go s.dialVoter(address)
		}
	}
	addVoter(previousAddress)
	nextVoterTimer := time.NewTimer(0)
	for hasAnswer := false; ; {
		select {
		case <-nextVoterTimer.C:
			if len(remaining) > 0 {
				addVoter(remaining[0])
				nextVoterTimer.Reset(c.options.RPCClient.GetDelayMeter().Extend(time.Now(), s.spacing, netdelay.DatagramRoundTrips))
			}
		case received := <-s.redirects:
			if index := received.LeaderIndex; index != nil && *index < uint(len(c.options.Voters)) {
				addVoter(c.options.Voters[*index])
			}
			if !hasAnswer { // This voter will name the next leader, unless it is cut off from the others.
				hasAnswer = true
				nextVoterTimer.Reset(2 * s.spacing)
			}
		case stream := <-s.results:
			return stream
		case <-ctx.Done():
			return nil
		}
	}
}

// dialVoter keeps a stream to address until the search ends.
func (s *leaderSearch) dialVoter(address string) {
	for delay := max(minRedialDelay, s.spacing); s.ctx.Err() == nil; delay = min(2*delay, maxRedialDelay) {
		attempt, endAttempt := context.WithCancel(s.ctx)
		interval := s.options.RPCClient.GetDelayMeter().Extend(time.Now(), redialInterval+4*s.spacing, netdelay.ConnectionRoundTrips)
		timer, nextAttemptTime := time.AfterFunc(interval, endAttempt), time.Now().Add(delay/2+rand.N(delay/2))
		go func() {
			defer endAttempt()
			s.waitAtVoter(address, func() { timer.Stop() })
		}()
		<-attempt.Done()
		periodic.Sleep(s.ctx, time.Until(nextAttemptTime))
	}
}

// waitAtVoter returns when its stream has become the search's result, or has failed.
func (s *leaderSearch) waitAtVoter(address string, onOpen func()) {
	streamContext, closeStream := context.WithCancel(s.streamContext)
	keepStream := context.AfterFunc(s.ctx, closeStream)
	stream, err := s.options.RPCClient.OpenStream(streamContext, address, streamPath)
	if err == nil {
		onOpen()
		err = s.waitForGreeting(stream)
	}
	if err == nil && keepStream() {
		select {
		case s.results <- &voterStream{stream, address}:
			return
		case <-s.ctx.Done():
		}
	}
	closeStream()
}

func (s *leaderSearch) waitForGreeting(stream *rpc.Stream) error {
	for {
		var message leaderMessage
		encoded, err := stream.Receive(state.SessionTimeout)
		if err == nil {
			err = state.Decode(encoded, &message)
		}
		if err != nil || message.Redirect == nil {
			return err
		}
		s.mutex.Lock()
		s.redirectTime = time.Now()
		s.mutex.Unlock()
		select {
		case s.redirects <- *message.Redirect:
		case <-s.ctx.Done():
		}
	}
}
