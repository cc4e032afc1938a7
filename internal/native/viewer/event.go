package viewer

import (
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// EventKind selects the fields of an Event.
type EventKind string

// An attempt is one join, probe, restart or resume at one relay, with all its retransmissions. It
// begins with EventAttemptStarted and ends with EventAnswered, EventConnected or EventAbandoned. A relay
// can refuse one copy of a request and admit the next, so EventConnected may follow EventAnswered.
const (
	EventAttemptStarted EventKind = "attempt_started"
	// EventChallenged means that a join must echo an address challenge first.
	EventChallenged EventKind = "challenged"
	// EventHandshake means that a join has verified the server flight and sends its token.
	EventHandshake EventKind = "handshake"
	// EventAnswered is a probe's answer, or another attempt's refusal. It sets Status and RetryAfter.
	EventAnswered EventKind = "answered"
	// EventConnected means that a join was admitted or has early media, or that a restart or resume succeeded.
	// After early media, EventAnswered follows if the relay refuses the token.
	EventConnected EventKind = "connected"
	// EventAbandoned means that an unanswered attempt timed out or is no longer needed.
	EventAbandoned EventKind = "abandoned"
	// EventFirstPacket is the first SRTP packet after the attempt's EventConnected.
	EventFirstPacket EventKind = "first_packet"
	// EventSession reports the session ID of a join. Media can arrive before it.
	EventSession EventKind = "session"
	// EventSessionRotated reports a new session ID. The ticket store has lost the records of the previous one.
	EventSessionRotated EventKind = "session_rotated"
	// EventTickets sets FirstEpoch, LastEpoch, Expiry and SealedTickets.
	EventTickets EventKind = "tickets"
	// EventInterrupted starts a recovery, and sets Cause.
	EventInterrupted EventKind = "interrupted"
	// EventTokenExpired means that the Engine waits for SetToken.
	EventTokenExpired EventKind = "token_expired"
	// EventUntrusted means that a join has got a certificate that Config.Trust does not accept.
	EventUntrusted EventKind = "untrusted"
	// EventStalled means that no frame has arrived for 1.5 to 2 s, whatever the reason. EventStallEnded follows
	// with the next frame. Neither belongs to an attempt.
	EventStalled    EventKind = "stalled"
	EventStallEnded EventKind = "stall_ended"
	// EventPrepared reports the first keyframe of a preparation.
	EventPrepared EventKind = "prepared"
)

// Cause is the reason for a recovery.
type Cause string

// The causes.
const (
	CauseSilence       Cause = "silence"
	CauseNetworkChange Cause = "network_change"
	// CausePathChange means that the relay saw a new source address, or that UDP works again.
	CausePathChange Cause = "path_change"
	CauseDrain      Cause = "drain"
	CauseClosed     Cause = "closed"
	// CauseStall means that the relay sends only keepalives.
	CauseStall Cause = "stall"
)

// Event reports a step of the protocol.
type Event struct {
	Kind EventKind
	Time time.Time
	// Attempt numbers an Engine's attempts from 1. An event about a connection names the attempt that
	// created it or last restarted it.
	Attempt   int
	Request   control.Kind
	StartTime time.Time
	Path      udpio.Path
	// Cause is the reason for the latest recovery, and empty before the first.
	Cause Cause
	// Session is zero in a join's events before EventSession.
	Session    ids.SessionID
	Epoch      ids.Epoch
	Connection control.ConnectionID
	// IsConditional marks a resume that its target declines if the viewer's relay is alive.
	IsConditional bool

	Status     control.Status
	RetryAfter time.Duration

	FirstEpoch, LastEpoch ids.Epoch
	Expiry                time.Time
	SealedTickets         []byte
}

// KeyLog holds the SRTP keys of one connection, for an audit. For a join, Session is zero and the
// EventSession of the same Attempt reports it.
type KeyLog struct {
	Attempt        int
	Session        ids.SessionID
	Epoch          ids.Epoch
	Connection     control.ConnectionID
	Path           udpio.Path
	Client, Server srtp.Keys
}

// ErrLeft is the result of Err after Leave.
var ErrLeft = errors.New("the viewer has left")

// StatusError is the result of Err when a relay has ended or refused the session.
type StatusError struct{ Status control.Status }

func (e StatusError) Error() string {
	switch e.Status {
	case control.StatusUnauthorized:
		return "unauthorized: the token is not a valid viewer token for this show"
	case control.StatusTokenExpired:
		return "the token has expired"
	case control.StatusRevoked:
		return "the token or its subject is revoked"
	case control.StatusShowEnded:
		return "the show has ended"
	case control.StatusSessionLimit:
		return "the token's subject has opened too many newer sessions"
	default:
		return "the relay answered with status " + e.Status.String()
	}
}

// eventEmitter reports events to Config.OnEvent.
type eventEmitter struct {
	onEvent func(Event)
	// cause is the reason for the latest recovery.
	cause Cause
}

func (emitter *eventEmitter) setCause(cause Cause) { emitter.cause = cause }

// emit reports an event of kind with the other fields of subject.
func (emitter *eventEmitter) emit(now time.Time, kind EventKind, subject Event) {
	if emitter.onEvent != nil {
		subject.Kind = kind
		subject.Time = now
		subject.Cause = emitter.cause
		emitter.onEvent(subject)
	}
}
