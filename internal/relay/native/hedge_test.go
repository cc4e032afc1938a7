package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func (v *scriptedViewer) buildHedge(hedge control.Hedge, lateRelay ids.RelayID) []byte {
	v.handshake = dtls13.NewClient(nil)
	request := control.Request{
		Kind: control.KindJoin, Transaction: control.NewTransactionID(0), Show: testShow, DTLS: v.handshake.GetHello(), Hedge: hedge,
		LateRelay: lateRelay,
	}
	if hedge != control.HedgeOfKeyframe {
		sealed, secret := v.sealPass()
		request.Pass, request.PassSecret = sealed, &secret
	}
	return request.Encode(request.ReplyKey, requestSize)
}

func TestBusyRelayDeclinesTheWorkOfHedges(t *testing.T) {
	for _, test := range []struct {
		hedge           control.Hedge
		isBusy          bool
		expectedStatus  control.Status
		expectsKeyframe bool
	}{
		{control.HedgeNone, true, control.StatusOK, true},
		{control.HedgeOfRequest, false, control.StatusOK, true},
		{control.HedgeOfRequest, true, control.StatusRetryAfter, false},
		{control.HedgeOfKeyframe, false, control.StatusOK, false},
		{control.HedgeOfKeyframe, true, control.StatusRetryAfter, false},
	} {
		h := newHarness(t, 10)
		h.publishKeyframe()
		if test.isBusy {
			late := udpio.Datagram{Path: h.newPath(), Data: h.newViewer().buildJoin(), ReceiveTime: h.Now().Add(-130 * time.Millisecond)}
			h.shard.RunStep(h.Now(), []udpio.Datagram{late})
		}
		v := h.newViewer()
		status := v.send(v.buildHedge(test.hedge, 0)).Status
		if size := v.countBytes(); status != test.expectedStatus || (size >= keyframeSize) != test.expectsKeyframe {
			t.Errorf("%+v: status %v and %d bytes", test, status, size)
		}
	}
}

func TestHedgeGetsEarlyMediaOnlyIfTheLateRelayIsSilentOrLags(t *testing.T) {
	for _, test := range []struct{ answers, isLagging, expectsKeyframe bool }{
		{true, false, false}, {true, true, true}, {false, false, true},
	} {
		h := newHarness(t, 10)
		h.publishKeyframe()
		peer, v := h.addPausedPeer(), h.newViewer()
		peer.isLagging = test.isLagging
		v.send(v.buildHedge(control.HedgeOfRequest, silentRelayID))
		if test.answers {
			peer.answerQueries(h)
		}
		for range maxUnansweredQueries + 1 {
			h.advanceTime(livenessQueryInterval)
		}
		response := v.findResponse()
		if size := v.countBytes(); response == nil || response.Status != control.StatusOK || (size >= keyframeSize) != test.expectsKeyframe {
			t.Errorf("%+v: response %+v and %d bytes", test, response, size)
		}
	}
}
