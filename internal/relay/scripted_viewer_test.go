package relay

import (
	"crypto/ecdsa"
	"time"

	"github.com/liverelay/liverelay/internal/auth"
	"github.com/liverelay/liverelay/internal/transport/dtls13"
	"github.com/liverelay/liverelay/internal/udpio"
	"github.com/liverelay/liverelay/internal/wire"
)

const requestSize = 1200

// scriptedViewer builds one protocol message at a time.
type scriptedViewer struct {
	h          *harness
	path       udpio.Path
	token      string
	handshake  *dtls13.Client
	dtls       *dtls13.Conn
	secret     wire.Key
	connection wire.ConnectionID
	challenge  wire.Challenge
	counter    uint32
	grant      wire.Grant
}

func (h *harness) newViewer() *scriptedViewer {
	return &scriptedViewer{h: h, path: h.newPath(), token: h.deployment.SignToken(testShow, auth.RoleViewer)}
}

// joinViewer returns an admitted viewer that has requested tickets.
func (h *harness) joinViewer() *scriptedViewer {
	v := h.newViewer()
	v.acceptFlight(v.send(v.buildJoin()))
	v.acceptGrant(v.send(v.buildHello()))
	v.acceptGrant(v.send(v.buildUpdate(wire.Update{RequestTickets: true})))
	return v
}

func (v *scriptedViewer) send(datagram []byte) *wire.Response {
	return v.h.sendDatagram(v.path, datagram)
}

func (v *scriptedViewer) buildJoin() []byte {
	v.handshake = dtls13.NewClient(nil)
	request := wire.Request{Kind: wire.KindJoin, Transaction: wire.NewTransactionID(0), Show: testShow, Challenge: v.challenge, DTLS: v.handshake.GetHello()}
	return request.Encode(request.ReplyKey, requestSize)
}

func (v *scriptedViewer) buildResume(epoch wire.Epoch, modifyPSK ...func(psk []byte)) []byte {
	key, psk := wire.DeriveResumeKeys(v.grant.Tickets.Secret, wire.HashToken(v.token), epoch, v.h.relay.self.ID)
	for _, modify := range modifyPSK {
		modify(psk[:])
	}
	v.handshake = dtls13.NewClient(psk[:])
	request := wire.Request{
		Kind: wire.KindResume, Transaction: wire.NewTransactionID(0), SealedTickets: v.grant.Tickets.Sealed,
		Epoch: epoch, Target: v.h.relay.self.ID, DTLS: v.handshake.GetHello(),
	}
	return request.Encode(key, requestSize)
}

func (v *scriptedViewer) acceptFlight(response *wire.Response) {
	v.h.requireStatus(response, wire.StatusOK)
	v.dtls = must(v.handshake.HandleFlight(response.DTLS, func([]byte) (*ecdsa.PublicKey, error) {
		return &v.h.deployment.Keyring.GetCertificate().PrivateKey.(*ecdsa.PrivateKey).PublicKey, nil
	}))
	v.secret = wire.Key(must(v.dtls.ExportKeyingMaterial(wire.ConnectionSecretLabel, 32)))
	v.connection, v.challenge, v.counter = response.Connection, response.Challenge, 0
}

func (v *scriptedViewer) buildRequest(kind wire.Kind, dtls []byte, size int) []byte {
	request := wire.Request{Kind: kind, Transaction: wire.NewTransactionID(v.connection), Connection: v.connection, Counter: v.counter, Challenge: v.challenge, DTLS: dtls}
	return request.Encode(wire.DeriveConnectionKey(v.secret, wire.HashToken(v.token), v.counter), size)
}

func (v *scriptedViewer) buildCheck(record []byte) []byte {
	return v.buildRequest(wire.KindCheck, v.dtls.AppendRecord(v.dtls.AppendFinished(nil), record), 0)
}

func (v *scriptedViewer) buildHello() []byte {
	return v.buildCheck((&wire.Hello{Token: v.token, RTT: 20 * time.Millisecond}).EncodeParts()[0])
}

func (v *scriptedViewer) buildUpdate(update wire.Update) []byte { return v.buildCheck(update.Encode()) }

func (v *scriptedViewer) buildRestart() []byte {
	v.counter++
	return v.buildRequest(wire.KindRestart, nil, requestSize)
}

func (v *scriptedViewer) acceptGrant(response *wire.Response) {
	v.grant = must(wire.ParseGrant(must(v.dtls.HandleDatagram(v.h.requireStatus(response, wire.StatusOK).DTLS))[0]))
}
