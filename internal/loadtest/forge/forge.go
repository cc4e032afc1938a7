// Package forge builds restarts and resumes outside a viewer.Engine, from the credentials that it exports. Tests
// send them to check that a relay rejects a request with a spent ticket (P2) or another token (P5).
package forge

import (
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
)

// Request is one signed request.
type Request struct {
	Datagram    []byte
	Transaction control.TransactionID
	Key         control.Key
	// handshake is nil except for a resume.
	handshake *dtls13.Client
}

func signRequest(request control.Request, key control.Key) Request {
	request.Transaction = control.NewTransactionID(request.Connection)
	return Request{Datagram: request.Encode(key, control.PaddedRequestSize), Transaction: request.Transaction, Key: key}
}

// BuildResume returns a resume of ticket at relay, bound to token.
func BuildResume(ticket viewer.Ticket, relay ids.RelayID, token string) Request {
	key, psk := control.DeriveResumeKeys(ticket.Secret, control.HashToken(token), ticket.Epoch, relay)
	handshake := dtls13.NewClient(psk[:])
	request := signRequest(control.Request{
		Kind: control.KindResume, DTLS: handshake.GetHello(), SealedTickets: ticket.Sealed,
		Epoch: ticket.Epoch, Target: relay,
	}, key)
	request.handshake = handshake
	return request
}

// BuildRestart returns the restart that follows state, bound to token.
func BuildRestart(state viewer.SessionState, token string) Request {
	request := control.Request{Kind: control.KindRestart, Connection: state.Connection, Counter: state.Counter + 1}
	return signRequest(request, control.DeriveConnectionKey(state.Secret, control.HashToken(token), request.Counter))
}

// ParseResponse returns the response in datagram if it is an authentic answer to r, and otherwise nil.
func (r *Request) ParseResponse(datagram []byte) *control.Response {
	var response control.Response
	if response.Parse(datagram) != nil || response.Transaction != r.Transaction || !response.VerifyIntegrity(r.Key) {
		return nil
	}
	return &response
}
