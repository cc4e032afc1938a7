package native

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func TestOverdueJoinsExtendTheRetryAfter(t *testing.T) {
	h := newHarness(t, 1000)
	var v *scriptedViewer
	for range 200 {
		v = h.newViewer()
		h.HandleDatagram(h.Now(), &udpio.Datagram{Path: v.path, Data: v.buildJoin()})
	}
	h.RefuseOverdueHandshakes(h.Now().Add(time.Second))
	var refusal control.Response
	if err := refusal.Parse(h.output.sent[v.path][0]); err != nil || refusal.RetryAfter <= 3*admission.MinRetryAfter {
		t.Errorf("last retry-after = %v with error %v, expected over %v", refusal.RetryAfter, err, 3*admission.MinRetryAfter)
	}
}

func TestPassWithoutEarlyMediaStandsForTheSignature(t *testing.T) {
	h := newHarness(t, 1)
	unfinished, v := h.newViewer(), h.newViewer()
	unfinished.send(unfinished.buildJoin())
	v.token = v.token[:strings.LastIndexByte(v.token, '.')] + ".AAAA"
	v.acceptFlight(v.send(v.buildPassJoin()))
	v.acceptGrant(v.send(v.buildHello()))
}

func TestFinishingCheckGetsTwoAnswersAndItsEarlyCopyNone(t *testing.T) {
	h := newHarness(t, 1)
	v := h.newViewer()
	v.acceptFlight(v.send(v.buildJoin()))
	countAnswers := func(datagram []byte) (count int) {
		h.takeOutput(v.path)
		v.send(datagram)
		for _, sent := range h.output.sent[v.path] {
			if control.IsControl(sent) {
				count++
			}
		}
		return count
	}
	hello := v.buildHello()
	counts := []int{countAnswers(hello), countAnswers(hello), countAnswers(v.buildUpdate(control.Update{}))}
	h.advanceTime(maxCopyDelay)
	if counts = append(counts, countAnswers(hello)); !slices.Equal(counts, []int{2, 0, 1, 2}) {
		t.Errorf("answers to the Hello, its copy, another check and a later copy = %v, expected [2 0 1 2]", counts)
	}
}

func TestOnlyTheCopyOfALeaveGetsNoAnswer(t *testing.T) {
	h := newHarness(t, 1)
	v := h.joinViewer()
	leave := v.buildUpdate(control.Update{Leave: true})
	v.send(leave)
	if response := v.send(leave); response != nil {
		t.Errorf("response to the copy = %+v, expected none", response)
	}
	h.requireStatus(v.send(v.buildUpdate(control.Update{})), control.StatusUnknownConnection)
}

func TestCopyOfARefusedJoinIsRefusedUntilTheRetryAfter(t *testing.T) {
	h := newHarness(t, 1)
	admitted, v := h.joinViewer(), h.newViewer()
	join := v.buildJoin()
	h.requireStatus(v.send(join), control.StatusRetryAfter)
	admitted.send(admitted.buildUpdate(control.Update{Leave: true}))
	h.requireStatus(v.send(join), control.StatusRetryAfter)
	h.advanceTime(admission.MinRetryAfter)
	h.requireStatus(v.send(join), control.StatusOK)
}

func TestOverloadedRelayAnswersRetransmissionsButNotSecondCopies(t *testing.T) {
	h := newHarness(t, 1)
	h.joinViewer()
	for range 1000 {
		h.handshakes.RecordJoinRefusal(admission.MinRetryAfter)
	}
	v := h.newViewer()
	join := v.buildJoin()
	h.requireStatus(v.send(join), control.StatusRetryAfter)
	if response := v.send(join); response != nil {
		t.Errorf("response to the second copy = %+v, expected none", response)
	}
	h.advanceTime(maxCopyDelay)
	h.requireStatus(v.send(join), control.StatusRetryAfter)
}
