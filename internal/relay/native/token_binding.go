package native

import (
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
)

// tokenBinding authenticates a connection's checks and restarts. Every key after a join's first derives from the
// session token (P5), and the counter only rises, so a replay from another address moves nothing.
type tokenBinding struct {
	// key is the STUN key that derives from secret and counter.
	secret, key control.Key
	// counter counts the viewer's restarts.
	counter uint32
	// confirmedCounter is the counter of the latest check. Its restart is complete, so copies are replays.
	confirmedCounter uint32
}

func (b *tokenBinding) initialize(dtls *dtls13.Conn, tokenHash [32]byte) error {
	secret, err := dtls.ExportKeyingMaterial(control.ConnectionSecretLabel, len(b.secret))
	if err != nil {
		return err
	}
	b.secret = control.Key(secret)
	b.key = control.DeriveConnectionKey(b.secret, tokenHash, 0)
	return nil
}

// verifyRequest returns the key of request.Counter, and whether it authenticates request.
func (b *tokenBinding) verifyRequest(request inboundRequest, tokenHash [32]byte) (control.Key, bool) {
	key := b.key
	if request.Counter != b.counter {
		key = control.DeriveConnectionKey(b.secret, tokenHash, request.Counter)
	}
	return key, request.VerifyIntegrity(key)
}

// advanceCounter adopts the counter and key of a verified request.
func (b *tokenBinding) advanceCounter(counter uint32, key control.Key) {
	b.counter = counter
	b.key = key
}

// boundResume is the content of a resume whose sender has both a ticket and the session token (P5).
type boundResume struct {
	tickets  auth.TicketWindow
	key, psk control.Key
}

// verifyResume returns false unless request has a ticket for its epoch and this relay, and is bound to the token.
func (s *Server) verifyResume(request inboundRequest) (boundResume, bool) {
	tickets, secret, err := s.options.Keyring.OpenTickets(request.SealedTickets)
	isInWindow := request.Epoch >= tickets.FirstEpoch && request.Epoch <= tickets.LastEpoch
	if err != nil || request.Target != s.group.RelayID || !isInWindow {
		return boundResume{}, false
	}
	s.options.Tokens.TrackSigningKey(tickets.Identity.SigningKey)
	key, psk := control.DeriveResumeKeys(secret, tickets.Identity.TokenHash, request.Epoch, request.Target)
	return boundResume{tickets, key, psk}, request.VerifyIntegrity(key)
}
