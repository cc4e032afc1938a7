package native

import (
	"bytes"
	"time"

	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
)

const (
	// handshakeTimeout ends an unfinished join or resume, or a cached rejection, counted from the first request.
	handshakeTimeout = 5 * time.Second
	// maxReplyCopies limits the replies to the copies that arrived before the answer was ready.
	maxReplyCopies = 3
)

// handshakeKind is how a connection began.
type handshakeKind uint8

const (
	// handshakeJoin is a full certificate handshake, which starts a new session.
	handshakeJoin handshakeKind = iota
	// handshakeResume redeems a ticket for a later epoch of an existing session.
	handshakeResume
)

type handshakeState uint8

const (
	// handshakeQueued waits for public-key work or for the store. Nothing closes the connection meanwhile.
	handshakeQueued handshakeState = iota
	// handshakeHeld precedes handshakeQueued in a resume with a condition, or a hedge with a pass, until another relay's
	// liveness is known.
	handshakeHeld
	// handshakeAnswered has sent the server flight. A join waits for the Hello, and a resume for the client's Finished.
	handshakeAnswered
	handshakeFinished
	// handshakeRejected repeats the rejection to retransmissions.
	handshakeRejected
)

// handshake is a connection's progress from the first request to the viewer's admission.
type handshake struct {
	state       handshakeState
	kind        handshakeKind
	transaction control.TransactionID
	// attempt is nil in handshakeFinished, to free its memory.
	*attempt
}

// attempt is the data of an unfinished handshake. It is also the reply cache for copies of the first request.
type attempt struct {
	deadline time.Time
	key      control.Key
	// offer may have its answer before its turn in the queue, from the batch of an earlier handshake.
	offer      dtls13.Offer
	maxBitrate int
	// answer is the server flight without a challenge, or the rejection.
	answer          control.Response
	unansweredCount int

	priority admission.Priority     // Only for handshakeJoin.
	hello    control.HelloAssembler // Only for handshakeJoin.
	pass     *pass.Pass             // Only for a handshakeJoin whose pass may stand for its token's signature.
	early    *earlyMedia            // Only for a handshakeJoin with an accepted pass.
	resume   *resumeAttempt         // Only for handshakeResume.
}

// newHandshake returns the queued handshake of a request that key has authenticated.
func newHandshake(now time.Time, kind handshakeKind, request inboundRequest, key control.Key) handshake {
	return handshake{kind: kind, transaction: request.Transaction, attempt: &attempt{
		deadline: now.Add(handshakeTimeout), key: key, offer: dtls13.Offer{ClientHello: bytes.Clone(request.DTLS)}, unansweredCount: 1,
		maxBitrate: int(int32(request.MaxBitrate)),
	}}
}

func (h *handshake) finish() {
	h.state = handshakeFinished
	h.attempt = nil
}

func (h *handshake) reject(status control.Status) {
	h.state = handshakeRejected
	h.answer = control.Response{Transaction: h.transaction, Status: status}
}

// isWaiting reports whether the handshake has no answer yet.
func (h *handshake) isWaiting() bool { return h.state == handshakeHeld || h.state == handshakeQueued }

// rejection returns StatusOK unless the state is handshakeRejected.
func (h *handshake) rejection() control.Status {
	if h.state != handshakeRejected {
		return control.StatusOK
	}
	return h.answer.Status
}

// isUnfinishedResume reports whether the handshake is a resume that still lacks a check with the client's Finished.
// Its path stays unvalidated, and it ends handshakeTimeout after its first request, whatever arrives meanwhile.
func (h *handshake) isUnfinishedResume() bool {
	return h.kind == handshakeResume && h.state != handshakeFinished
}

// isUnfinishedPassJoin reports whether the handshake has earlyMedia.
func (h *handshake) isUnfinishedPassJoin() bool {
	return h.state != handshakeFinished && h.early != nil
}

func (h *handshake) hasTimedOut(now time.Time) bool {
	return h.state != handshakeFinished && !now.Before(h.deadline)
}

// isCopy reports whether request repeats the first request of an unfinished handshake.
func (h *handshake) isCopy(request inboundRequest, key control.Key) bool {
	return h.state != handshakeFinished && h.key == key && bytes.Equal(h.offer.ClientHello, request.DTLS)
}

// buildAnswer returns the server flight with challenge, or the rejection.
func (h *handshake) buildAnswer(challenge control.Challenge) *control.Response {
	response := h.answer
	if h.state != handshakeRejected {
		response.Challenge = challenge
	}
	return &response
}

// sendAnswer sends the server flight or the rejection once.
func (h *handshake) sendAnswer(path *path) {
	path.sendResponse(&h.key, h.buildAnswer(path.challenge()))
}

// answerCopies sends response once for each unanswered copy.
func (h *handshake) answerCopies(path *path, response *control.Response) {
	for range min(h.unansweredCount, maxReplyCopies) {
		path.sendResponse(&h.key, response)
	}
	h.unansweredCount = 0
}
