package native

import (
	"bytes"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// buildCheckWithoutFinished echoes the challenge, but leaves the DTLS handshake unfinished.
func (v *scriptedViewer) buildCheckWithoutFinished() []byte {
	return v.buildRequest(control.KindCheck, nil, 0)
}

func TestResumeWithoutFinishedStaysUnvalidatedAndEndsAtItsDeadline(t *testing.T) {
	h := newHarness(t, 10)
	h.publishKeyframe()
	v := h.joinViewer()
	v.path = h.newPath()
	resume := v.buildResume(1)
	v.acceptFlight(v.send(bytes.Clone(resume)))
	sentSize := len(resume)
	for range handshakeTimeout / time.Second {
		for _, datagram := range [][]byte{v.buildRestart(), v.buildCheckWithoutFinished()} {
			v.send(datagram)
			sentSize += len(datagram)
		}
		h.advanceTime(time.Second + time.Millisecond)
	}
	if byteCount, _ := h.takeOutput(v.path); byteCount > 3*sentSize {
		t.Errorf("the unfinished resume got %d bytes for %d", byteCount, sentSize)
	}
	h.requireStatus(v.send(v.buildRestart()), control.StatusUnknownConnection)
	// A viewer who never got the reply must keep its other tickets, which StatusSpent would make it drop.
	h.requireStatus(v.send(resume), control.StatusRetryAfter)
	h.requireStatus(v.send(v.buildResume(2)), control.StatusOK)
}

func TestSessionHasAtMostOneUnfinishedResume(t *testing.T) {
	h := newHarness(t, 10)
	v := h.joinViewer()
	for epoch := range ids.Epoch(ticketWindowSize) {
		h.requireStatus(h.sendDatagram(h.newPath(), v.buildResume(epoch+1)), control.StatusOK)
	}
	if count := h.viewerCount(); count != 2 {
		t.Errorf("viewer count = %d, expected 2: the join and the latest resume", count)
	}
}

func TestFinishedBesideMalformedUpdateClosesEarlierEpoch(t *testing.T) {
	h := newHarness(t, 10)
	v := h.joinViewer()
	earlierConnection := v.connection
	v.acceptFlight(v.send(v.buildResume(1)))
	v.send(v.buildCheck([]byte{control.RecordUpdate}))
	if h.connections[earlierConnection] != nil {
		t.Error("the earlier epoch is still open")
	}
}

func TestOneTicketTakesOneSlotAndOneRedemption(t *testing.T) {
	h := newHarness(t, 10)
	v := h.joinViewer()
	for range 20 {
		h.HandleDatagram(h.Now(), &udpio.Datagram{Path: h.newPath(), Data: v.buildResume(1)})
	}
	queuedCount := h.viewerCount() - 1
	h.advanceTime(10 * time.Millisecond)
	if queuedCount != 1 || h.store.redeemCount != 1 {
		t.Errorf("%d slots and %d redemptions, expected 1 of each", queuedCount, h.store.redeemCount)
	}
}

func TestResumeThatEndsInTheQueueKeepsItsTicket(t *testing.T) {
	h := newHarness(t, 10)
	v := h.joinViewer()
	h.HandleDatagram(h.Now(), &udpio.Datagram{Path: v.path, Data: v.buildResume(1)})
	h.RefuseOverdueHandshakes(h.Now().Add(time.Second))
	v.send(v.buildResume(1, func(psk []byte) { psk[0]++ }))
	h.requireStatus(v.send(v.buildResume(1)), control.StatusOK)
}

func TestEvictedSessionDoesNotResume(t *testing.T) {
	for _, storeDowntime := range []time.Duration{0, 3 * time.Second} {
		h := newHarness(t, 10)
		realStore := newExpiringStore(h, 1)
		h.server.options.Store = realStore
		evicted, bystander := h.joinViewer(), h.joinViewer()
		if storeDowntime > 0 {
			h.store.err = store.ErrNoQuorum
			h.server.options.Store = h.store
		}
		h.connections[evicted.connection].session.Close(h.Now(), control.StatusSessionLimit)
		h.advanceTime(storeDowntime)
		h.server.options.Store = realStore
		h.advanceTime(storeDowntime / 2)
		for _, epoch := range []ids.Epoch{1, ticketWindowSize} {
			h.requireStatus(evicted.send(evicted.buildResume(epoch)), control.StatusSpent)
		}
		h.requireStatus(bystander.send(bystander.buildResume(1)), control.StatusOK)
	}
}

func TestMalformedUpdateWithTheLeaveFlagKeepsOnlyOneEpoch(t *testing.T) {
	h := newHarness(t, 10)
	earlier := h.joinViewer()
	resumed := *earlier
	resumed.path = h.newPath()
	resumed.acceptFlight(resumed.send(resumed.buildResume(1)))
	update := (&control.Update{Leave: true}).Encode()
	resumed.send(resumed.buildCheck(update[:2]))
	h.advanceTime(time.Second)
	h.requireStatus(earlier.send(earlier.buildUpdate(control.Update{})), control.StatusUnknownConnection)
}
