package relay

import (
	"bytes"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/transport/dtls13"
	"github.com/liverelay/liverelay/internal/wire"
)

// replayDatagram sends datagram from the viewer's address once a second, for longer than duration.
func (v *scriptedViewer) replayDatagram(datagram []byte, duration time.Duration) {
	for range duration/time.Second + 2 {
		v.send(bytes.Clone(datagram))
		v.h.advanceTime(time.Second)
	}
}

func TestReplayedCheckHoldsNoSlot(t *testing.T) {
	h := newHarness(t, 1)
	v := h.joinViewer()
	v.replayDatagram(v.buildUpdate(wire.Update{}), slotTimeout)
	if count := h.relay.viewerCount.Load(); count != 0 {
		t.Fatalf("viewer count = %d after only replays, expected 0", count)
	}
	v.acceptGrant(v.send(v.buildUpdate(wire.Update{})))
	if count := h.relay.viewerCount.Load(); count != 1 {
		t.Fatalf("viewer count = %d after a new check, expected 1", count)
	}
}

func TestReplayedRequestDoesNotExtendConsent(t *testing.T) {
	for name, buildRequest := range map[string]func(*scriptedViewer) []byte{
		"check":               func(v *scriptedViewer) []byte { return v.buildUpdate(wire.Update{}) },
		"unfinished resume":   func(v *scriptedViewer) []byte { return v.buildResume(1) },
		"unconfirmed restart": (*scriptedViewer).buildRestart,
	} {
		h := newHarness(t, 10)
		v := h.joinViewer()
		v.replayDatagram(buildRequest(v), consentTimeout+slotTimeout)
		if count := h.relay.viewerCount.Load(); count != 0 || len(h.sessions) != 0 {
			t.Errorf("%s: %d slots and %d sessions remain, expected none", name, count, len(h.sessions))
		}
	}
}

func TestNodeProofStartsOneHandshake(t *testing.T) {
	h := newHarness(t, 1)
	buildChildJoin := func() []byte {
		request := wire.Request{Kind: wire.KindJoin, Transaction: wire.NewTransactionID(0), Show: testShow, DTLS: dtls13.NewClient(nil).GetHello()}
		proof := h.deployment.Keyring.SignNodeMessage(request.Transaction[:])
		request.NodeProof = proof[:]
		return request.Encode(request.ReplyKey, requestSize)
	}
	path, join := h.newPath(), buildChildJoin()
	for range 2 { // A retransmission gets the cached server flight.
		h.requireStatus(h.sendDatagram(path, bytes.Clone(join)), wire.StatusOK)
	}
	h.advanceTime(handshakeTimeout + time.Second)
	h.requireStatus(h.sendDatagram(h.newPath(), join), wire.StatusRetryAfter)
	h.requireStatus(h.sendDatagram(path, buildChildJoin()), wire.StatusOK)
}
