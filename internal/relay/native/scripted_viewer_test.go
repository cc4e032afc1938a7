package native

import (
	"crypto/ecdsa"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const requestSize = 1200

// scriptedViewer builds one protocol message at a time.
type scriptedViewer struct {
	h          *harness
	path       udpio.Path
	token      string
	handshake  *dtls13.Client
	dtls       *dtls13.Conn
	secret     control.Key
	connection control.ConnectionID
	challenge  control.Challenge
	counter    uint32
	grant      control.Grant
	proofs     []control.AddressProof
	condition  control.ResumeCondition
}

func (h *harness) newViewer() *scriptedViewer {
	return &scriptedViewer{h: h, path: h.newPath(), token: h.deployment.SignToken(testShow, auth.RoleViewer)}
}

// joinViewer returns an admitted viewer that has requested tickets.
func (h *harness) joinViewer() *scriptedViewer {
	v := h.newViewer()
	v.acceptFlight(v.send(v.buildJoin()))
	v.acceptGrant(v.send(v.buildHello()))
	v.acceptGrant(v.send(v.buildUpdate(control.Update{RequestTickets: true})))
	return v
}

func (v *scriptedViewer) send(datagram []byte) *control.Response {
	return v.h.sendDatagram(v.path, datagram)
}

func (v *scriptedViewer) buildJoin() []byte {
	v.handshake = dtls13.NewClient(nil)
	request := control.Request{Kind: control.KindJoin, Transaction: control.NewTransactionID(0), Show: testShow, Challenge: v.challenge, DTLS: v.handshake.GetHello()}
	return request.Encode(request.ReplyKey, requestSize)
}

func (v *scriptedViewer) buildResume(epoch ids.Epoch, modifyPSK ...func(psk []byte)) []byte {
	key, psk := control.DeriveResumeKeys(v.grant.Tickets.Secret, control.HashToken(v.token), epoch, v.h.server.group.RelayID)
	for _, modify := range modifyPSK {
		modify(psk[:])
	}
	v.handshake = dtls13.NewClient(psk[:])
	request := control.Request{
		Kind: control.KindResume, Transaction: control.NewTransactionID(0), SealedTickets: v.grant.Tickets.Sealed,
		Epoch: epoch, Target: v.h.server.group.RelayID, DTLS: v.handshake.GetHello(), AddressProofs: v.proofs, Condition: v.condition,
	}
	return request.Encode(key, requestSize)
}

func (v *scriptedViewer) acceptFlight(response *control.Response) {
	v.h.requireStatus(response, control.StatusOK)
	v.dtls = must(v.handshake.HandleFlight(response.DTLS, func([]byte) (*ecdsa.PublicKey, error) {
		return &v.h.deployment.Keyring.GetCertificate().PrivateKey.(*ecdsa.PrivateKey).PublicKey, nil
	}))
	v.secret = control.Key(must(v.dtls.ExportKeyingMaterial(control.ConnectionSecretLabel, 32)))
	v.connection, v.challenge, v.counter = response.Connection, response.Challenge, 0
}

func (v *scriptedViewer) buildRequest(kind control.Kind, dtls []byte, size int) []byte {
	request := control.Request{Kind: kind, Transaction: control.NewTransactionID(v.connection), Connection: v.connection, Counter: v.counter, Challenge: v.challenge, DTLS: dtls}
	request.AddressProofs = v.proofs
	return request.Encode(control.DeriveConnectionKey(v.secret, control.HashToken(v.token), v.counter), size)
}

func (v *scriptedViewer) buildCheck(record []byte) []byte {
	return v.buildRequest(control.KindCheck, v.dtls.AppendRecord(v.dtls.AppendFinished(nil), record), 0)
}

func (v *scriptedViewer) buildHello() []byte {
	return v.buildCheck((&control.Hello{Token: v.token, RTT: 20 * time.Millisecond}).EncodeParts()[0])
}

func (v *scriptedViewer) buildUpdate(update control.Update) []byte {
	return v.buildCheck(update.Encode())
}

func (v *scriptedViewer) buildRestart() []byte {
	v.counter++
	return v.buildRequest(control.KindRestart, nil, requestSize)
}

func (v *scriptedViewer) acceptGrant(response *control.Response) {
	v.grant = must(control.ParseGrant(must(v.dtls.HandleDatagram(v.h.requireStatus(response, control.StatusOK).DTLS))[0]))
}
