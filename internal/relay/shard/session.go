package shard

import (
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/overload"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
	"github.com/liverelay/liverelay/internal/support/hugepages"
	"github.com/liverelay/liverelay/internal/support/prefetch"
	"github.com/liverelay/liverelay/internal/support/timerwheel"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// Kind labels a session in metrics, logs and the admin API, and selects its admission role.
type Kind uint8

// The values of Kind.
const (
	KindSDK Kind = iota
	KindWHEP
	KindWHIP
	KindChildRelay
	kindCount
)

func (k Kind) String() string { return [kindCount]string{"sdk", "whep", "whip", "relay"}[k] }

// Role returns the role whose limits apply to sessions of this kind.
func (k Kind) Role() admission.Role {
	switch k {
	case KindWHIP:
		return admission.RoleHost
	case KindChildRelay:
		return admission.RoleChildRelay
	default:
		return admission.RoleViewer
	}
}

// State is the stage of a session's life. An active or silent session is called open.
type State uint8

const (
	// StatePending can be polled, but is not yet listed, checked for access or drained.
	StatePending State = iota
	// StateActive holds a slot, and is polled at each new frame of its feed.
	StateActive
	// StateSilent is a viewer who has stopped answering. It has no slot and gets no media.
	StateSilent
	// StateClosed is final.
	StateClosed
)

// Peer is the protocol-specific part of a session.
type Peer interface {
	// Poll sends what is due and returns the next deadline. It may close the session.
	Poll(now time.Time) time.Time
	// RequestMove asks the remote side to use another relay. It may close the session, and
	// returns false if it could not ask.
	RequestMove(now time.Time, move Move) bool
	// Release frees the peer's state. Unless reason is StatusOK, it tells the remote side.
	Release(now time.Time, reason control.Status)
	Path() udpio.Path
	// AddPollState and AddFeedbackState list the memory that the next Poll and the next feedback will use.
	AddPollState(*prefetch.WorkingSet)
	AddFeedbackState(*prefetch.WorkingSet)
}

// Descriptor identifies one epoch of a session. Once the session is open, only RotateID, FinishHandshake and
// RecordPriorAge change it.
type Descriptor struct {
	Kind     Kind
	ID       ids.SessionID
	Epoch    ids.Epoch
	Show     string
	Identity auth.Identity
	// StartTime and Expiry are wall times.
	StartTime, Expiry time.Time
	// PriorAge is the time from a viewer's first session to this one, as the viewer has stated it.
	PriorAge time.Duration
	// AwaitsHandshake is true for an open session that has never connected, and so does not count toward the session limit.
	AwaitsHandshake bool
}

// Session is the state that all kinds of peer share. A Peer embeds it. Only its shard's goroutine uses it.
type Session struct {
	timer       timerwheel.Timer[*Session]
	holdEndTime time.Time
	// wheel belongs to the session's urgency.
	wheel *timerwheel.Wheel[*Session]
	peer  Peer
	shard *Shard
	// owner is shard, for other goroutines.
	owner atomic.Pointer[Shard]

	state     State
	holdsSlot bool
	// playsGuest means that the session may read its feed only between BeginRead and EndRead.
	playsGuest bool
	// isConversation is that of Identity.Link, in the cache line that each poll reads.
	isConversation bool

	workingSets workingSets

	feed          *cascade.Feed
	audience      *audience
	audienceIndex int

	firstPollTime time.Time
	move          moveState
	loadHistory   overload.ViewerHistory

	Descriptor
	Activity sessionlog.Activity
	logEntry *sessionlog.Entry
}

// RecordPriorAge takes only the first positive value. A false one makes the limit close this session sooner, but two
// viewers could escape the limit by raising theirs in turn.
func (s *Session) RecordPriorAge(priorAge time.Duration) {
	if s.PriorAge == 0 && priorAge > 0 {
		s.PriorAge = priorAge
	}
}

// Initialize attaches a pending session to shard.
func (s *Session) Initialize(shard *Shard, peer Peer, kind Kind, show string) {
	s.peer = peer
	s.Kind = kind
	s.Show = show
	s.timer.Value = s
	s.bindToShard(shard)
	s.owner.Store(shard)
	hugepages.CountNewSession()
}

// bindToShard sets the fields that refer to the session's shard.
func (s *Session) bindToShard(shard *Shard) {
	s.shard = shard
	s.wheel = shard.scheduler[s.findUrgency(s.firstPollTime, time.Time{})]
}

// Peer returns the session's protocol-specific part.
func (s *Session) Peer() Peer { return s.peer }

// State returns the stage of the session's life.
func (s *Session) State() State { return s.state }

// AssignIdentity starts a new session with a random ID and a whole lifetime.
func (s *Session) AssignIdentity(identity auth.Identity) {
	s.generateID(0)
	s.Identity = identity
	s.Expiry = s.shard.group.GetWallTime().Add(s.shard.group.SessionLifetime)
	// The session limit orders the sessions of one second by ID.
	s.ID[0] = byte(time.Duration(s.Expiry.Nanosecond()) * 256 / time.Second)
}

// RotateID gives an open session an ID under which no epoch has been used. Identity and expiry stay.
func (s *Session) RotateID() {
	s.shard.group.index.removeSession(s)
	s.generateID(ids.SessionPrefixSize)
	s.shard.group.index.addSession(s)
}

// Open activates an authorized session that holds a slot. The session takes over feed, which is nil for a host.
func (s *Session) Open(feed *cascade.Feed) {
	s.OpenWithoutPolling(s.feed)
	if feed != nil {
		s.AttachFeed(feed)
	}
	s.RequestPoll()
}

// OpenWithoutPolling is Open for a session whose frames another Peer sends.
func (s *Session) OpenWithoutPolling(feed *cascade.Feed) {
	group := s.shard.group
	s.state = StateActive
	s.feed = feed
	s.StartTime = group.GetWallTime()
	s.shard.sessions[s] = struct{}{}
	group.Metrics.sessions[s.Kind].Inc()
	group.index.addSession(s)
	if !s.AwaitsHandshake {
		s.reportJoin()
	}
}

// FinishHandshake clears AwaitsHandshake.
func (s *Session) FinishHandshake() {
	if s.AwaitsHandshake {
		s.AwaitsHandshake = false
		s.reportJoin()
	}
}

func (s *Session) reportJoin() {
	if onJoin := s.shard.group.OnViewerJoin; onJoin != nil && s.Epoch == 0 && s.Kind.Role() == admission.RoleViewer {
		onJoin(s.Descriptor)
	}
}

// AttachFeed makes the session take over feed in place of any earlier one, and be polled at its new frames.
func (s *Session) AttachFeed(feed *cascade.Feed) {
	s.releaseFeed()
	s.playsGuest, s.isConversation = s.Identity.Link.RequiresGuest(s.Show), s.Identity.Link.IsConversation()
	if s.feed = feed; s.Identity.IsHidden {
		feed.SetViewerHidden(true)
	}
	s.joinAudience()
}

func (s *Session) releaseFeed() {
	s.leaveAudience()
	if s.feed != nil {
		s.feed.Release()
	}
}

// setOpenState keeps a silent viewer out of the backend's counts, because it may be playing in another region.
func (s *Session) setOpenState(state State) {
	if s.state != state && s.feed != nil {
		s.feed.SetViewerHidden(s.Identity.IsHidden || state == StateSilent)
	}
	s.state = state
}

// MarkSilent frees the slot of an open viewer who has stopped answering.
func (s *Session) MarkSilent() {
	s.setOpenState(StateSilent)
	s.ReleaseSlot()
	s.leaveAudience()
}

// Reactivate makes a silent viewer active again, or returns false if the relay has no capacity.
func (s *Session) Reactivate() bool {
	if s.shard.group.Admission.IsDraining() {
		return false
	}
	hasSlot := s.AcquireSlot()
	if hasSlot {
		s.setOpenState(StateActive)
		s.move.isEvacuating = false
		s.shard.load.hasLimits = true // The limits from before the silence must be replaced.
		s.joinAudience()
	}
	return hasSlot
}

// RequestPoll makes the shard poll the session as soon as it can.
func (s *Session) RequestPoll() {
	if s.state != StateClosed {
		s.wheel.Expire(&s.timer)
	}
}

// Close ends the session. StatusOK means that the remote side needs no reason.
func (s *Session) Close(now time.Time, reason control.Status) {
	previousState := s.state
	if previousState == StateClosed {
		return
	}
	s.recordEnd(now, reason)
	s.state = StateClosed
	s.peer.Release(now, reason)
	s.timer.Cancel()
	s.ReleaseSlot()
	s.releaseFeed()
	if previousState != StatePending {
		delete(s.shard.sessions, s)
		s.shard.group.Metrics.sessions[s.Kind].Dec()
		s.shard.group.index.removeSession(s)
	}
}

// AcquireSlot takes a slot of the session's role unless it has one, and reports whether it then has one.
func (s *Session) AcquireSlot() bool {
	if !s.holdsSlot {
		s.holdsSlot = s.shard.group.Admission.Slots(s.Kind.Role()).Acquire()
	}
	if !s.holdsSlot {
		s.shard.group.Admission.CountRefusal(availability.ReasonSlots)
	}
	return s.holdsSlot
}

// ReleaseSlot frees the session's slot, if it has one.
func (s *Session) ReleaseSlot() {
	if s.holdsSlot {
		s.holdsSlot = false
		s.shard.group.Admission.Slots(s.Kind.Role()).Release()
	}
}

// Feed returns the feed of Open or AttachFeed.
func (s *Session) Feed() *cascade.Feed { return s.feed }
