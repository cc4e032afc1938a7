package native

import (
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

const (
	// SlotTimeout frees the slot of a silent viewer, who needs a free slot to return.
	SlotTimeout = 5 * time.Second
	// ConsentTimeout ends a silent connection (RFC 7675 5.1).
	ConsentTimeout = 30 * time.Second
	// supersededTimeout stops the media of a superseded session at the first missing feedback.
	supersededTimeout = chunk.FeedbackInterval + 50*time.Millisecond
)

type sessionState uint8

const (
	// sessionUnauthorized gets no media.
	sessionUnauthorized sessionState = iota
	// sessionEarly gets the media that a pass authorizes, until the Hello.
	sessionEarly
	// sessionPrepared gets only occasional keyframes, and never becomes sessionPlaying.
	sessionPrepared
	sessionPlaying
	// sessionSuperseded lasts from the redemption of a higher epoch until the viewer's next input.
	sessionSuperseded
)

// session is who the viewer of a connection is, and what it may receive.
type session struct {
	shard.Session
	state         sessionState
	lastInputTime time.Time
	// consentTime is the latest input that cannot be a replay. Copies of a resume or a restart can be.
	consentTime time.Time

	epochReports reportSchedule
	tickets      ticketState
	// preparation is nil unless the state is sessionPrepared.
	preparation *preparation
	server      *Server
}

// isOpen reports whether the viewer has a session ID, and may get tickets.
func (s *session) isOpen() bool { return s.state == sessionPlaying || s.state == sessionSuperseded }

// verifyToken saves the verification of the signature if joinPass vouches for token. joinPass may be nil.
func (s *session) verifyToken(token string, joinPass *pass.Pass, isGuestOf func(parent string) bool) (auth.Identity, error) {
	wallTime := s.server.group.GetWallTime()
	if joinPass != nil {
		if identity, isMatch := joinPass.MatchToken(token, wallTime); isMatch {
			return joinPass.MakeSessionIdentity(identity), nil
		}
	}
	verified, err := s.server.options.Tokens.VerifyPlayback(token, s.Show, wallTime, isGuestOf)
	return verified.MakeSessionIdentity(), err
}

// admitToken verifies a viewer's token and its access to the show. It takes no slot. joinAge is the time since the join's
// first request.
func (s *session) admitToken(hello *control.Hello, joinPass *pass.Pass, joinAge time.Duration) (auth.Identity, control.Status) {
	group := s.server.group
	lacksLiveRoute := false
	identity, err := s.verifyToken(hello.Token, joinPass, func(parent string) bool {
		entry := group.Cascade.Routes().Find(s.Show)
		lacksLiveRoute = !entry.IsLive(time.Now())
		return entry.Parent == parent
	})
	switch {
	case errors.Is(err, auth.ErrKeyPending), lacksLiveRoute && joinAge < route.MaxArrivalDelay:
		return identity, control.StatusPending
	case lacksLiveRoute && err == nil:
		return identity, control.StatusGuestLeft
	case errors.Is(err, auth.ErrTokenExpired):
		return identity, control.StatusTokenExpired
	case err != nil:
		group.Logger.Debug("refused a token", "show", s.Show, "address", s.Peer().Path().Remote, "error", err)
		return identity, control.StatusUnauthorized
	}
	request := admission.Request{Role: admission.RoleViewer, Show: s.Show, Identity: &identity}
	if hello.IsPreparation {
		request.Need = admission.NeedOptional
	}
	return identity, group.Admission.Admit(request)
}

// join opens a new session for an admitted identity, or returns why not.
func (s *session) join(identity auth.Identity) control.Status {
	if s.server.isPostponed(identity.GetLimitedSubject(s.Show), s.Show) || !s.AcquireSlot() {
		return control.StatusRetryAfter
	}
	s.AssignIdentity(identity)
	s.server.group.Metrics.Joins[s.Kind].Inc()
	s.startPlaying()
	return control.StatusOK
}

// startPlaying opens a session that has an identity and a slot.
func (s *session) startPlaying() {
	s.state = sessionPlaying
	s.Open(s.server.group.Cascade.Acquire(s.Show))
}

// recordInput notes authenticated input. It returns false for a viewer who lost the slot and finds none.
func (s *session) recordInput(now time.Time) bool {
	if s.State() == shard.StateSilent {
		if isActive := s.Reactivate(); !isActive {
			return false
		}
	}
	s.lastInputTime = now
	if s.state == sessionSuperseded {
		s.state = sessionPlaying
	}
	return true
}

// recordUpdate takes the ticket request, the prior age and the playback totals of an open session's Update.
func (s *session) recordUpdate(update *control.Update) {
	s.recordTicketRequest(update)
	s.RecordPriorAge(update.PriorAge)
	s.RecordPlayback(toPlaybackReport(update))
}

func (s *session) isResponsive(now time.Time) bool {
	return now.Sub(s.lastInputTime) < SlotTimeout && now.Sub(s.consentTime) < ConsentTimeout
}

// isSuspended reports whether the viewer seems to have left for a higher epoch.
func (s *session) isSuspended(now time.Time) bool {
	return s.state == sessionSuperseded && now.Sub(s.lastInputTime) >= supersededTimeout
}

// pollSilent frees the slot of an unresponsive viewer, and closes the session when its consent ends.
func (s *session) pollSilent(now time.Time) (deadline time.Time) {
	if !s.IsEvacuating() {
		s.MarkSilent()
		deadline = s.consentTime.Add(ConsentTimeout)
	}
	if !now.Before(deadline) {
		s.Close(now, control.StatusOK)
	}
	return deadline
}
