package relay

import (
	"crypto/rand"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/prefetch"
	"github.com/liverelay/liverelay/internal/support/timerwheel"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

type sessionKind uint8

const (
	kindSDK sessionKind = iota
	kindWHEP
	kindWHIP
	kindChild
	sessionKindCount
)

func (k sessionKind) String() string { return [...]string{"sdk", "whep", "whip", "relay"}[k] }

// sessionPeer is the protocol-specific part of a session.
type sessionPeer interface {
	// poll sends what is due and returns the next deadline. It may close the session.
	poll(now time.Time) time.Time
	// requestMove asks the remote side to use another relay. It is called once, and may close the session.
	requestMove(now time.Time)
	// release frees the peer's state. Unless reason is StatusOK, it tells the remote side.
	release(now time.Time, reason control.Status)
	getPath() udpio.Path
	addPollState(*prefetch.WorkingSet)
	addFeedbackState(*prefetch.WorkingSet)
}

// session is the state that all kinds of peer share. Only its shard's goroutine uses it.
type session struct {
	timer timerwheel.Timer[*session]
	// holdEndTime is the time before which a new frame needs no poll.
	holdEndTime time.Time
	peer        sessionPeer
	shard       *shard

	kind                sessionKind
	isOpen, isClosed    bool
	holdsSlot, isMoving bool

	workingSets workingSets

	feed          *cascade.Feed
	audience      *audience
	audienceIndex int

	id       control.SessionID
	epoch    control.Epoch
	show     string
	identity auth.Identity
	// startTime and expiry are wall times.
	startTime, expiry time.Time
}

// initialize makes the session schedulable. It is not yet listed, checked for access or drained.
func (s *session) initialize(shard *shard, peer sessionPeer, kind sessionKind, show string) {
	s.shard, s.peer, s.kind, s.show, s.timer.Value = shard, peer, kind, show, s
}

// assignIdentity starts a new session with a random ID and a whole lifetime.
func (s *session) assignIdentity(identity auth.Identity) {
	options := &s.shard.relay.options
	_, _ = rand.Read(s.id[:])
	s.identity, s.expiry = identity, options.GetWallTime().Add(options.SessionLifetime)
}

// rotateID gives an open session an ID under which no epoch has been used. Identity and expiry stay.
func (s *session) rotateID() {
	s.shard.relay.epochs.removeSession(s)
	_, _ = rand.Read(s.id[control.SessionPrefixSize:])
	s.shard.relay.epochs.addSession(s)
}

// open registers an authorized session. The session takes over feed, which is nil for a host.
func (s *session) open(feed *cascade.Feed) {
	s.isOpen, s.feed, s.startTime = true, feed, s.shard.relay.options.GetWallTime()
	s.shard.sessions[s] = struct{}{}
	s.shard.relay.sessionCounts[s.kind].Add(1)
	s.shard.relay.epochs.addSession(s)
	if feed != nil {
		s.joinAudience()
	}
	s.requestPoll()
}

func (s *session) requestPoll() { s.shard.wheel.Expire(&s.timer) }

// close ends the session. StatusOK means that the remote side needs no reason.
func (s *session) close(now time.Time, reason control.Status) {
	if s.isClosed {
		return
	}
	s.isClosed = true
	s.peer.release(now, reason)
	s.timer.Cancel()
	s.releaseSlot()
	s.leaveAudience()
	if s.feed != nil {
		s.feed.Release()
	}
	if s.isOpen {
		delete(s.shard.sessions, s)
		s.shard.relay.sessionCounts[s.kind].Add(-1)
		s.shard.relay.epochs.removeSession(s)
	}
}

// acquireSlot reports whether the session holds a viewer slot or needs none.
func (s *session) acquireSlot() bool {
	if s.holdsSlot || s.kind == kindWHIP || s.kind == kindChild {
		return true
	}
	relay := s.shard.relay
	for count := relay.viewerCount.Load(); count < int64(relay.self.Capacity) && !s.holdsSlot; count = relay.viewerCount.Load() {
		s.holdsSlot = relay.viewerCount.CompareAndSwap(count, count+1)
	}
	return s.holdsSlot
}

func (s *session) releaseSlot() {
	if s.holdsSlot {
		s.holdsSlot = false
		s.shard.relay.viewerCount.Add(-1)
	}
}
