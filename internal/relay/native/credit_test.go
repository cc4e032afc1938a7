package native

import (
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/addressproof"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

// getsCredit sends request, and reports whether the path then gets more than the request has earned.
func (v *scriptedViewer) getsCredit(request []byte) (*control.Response, bool) {
	const earnedSize = transport.AmplificationFactor * requestSize
	v.h.publishKeyframe()
	response := v.h.requireStatus(v.send(request), control.StatusOK)
	v.h.advanceTime(400 * time.Millisecond)
	byteCount, _ := v.h.takeOutput(v.path)
	if limit := earnedSize + 80_000; byteCount > limit {
		v.h.Fatalf("an unvalidated path got %d bytes, expected at most %d", byteCount, limit)
	}
	return response, byteCount > earnedSize
}

// restartsWithCredit restarts from a new port of the same IP address.
func (v *scriptedViewer) restartsWithCredit() bool {
	v.path = v.h.newPath()
	response, hasCredit := v.getsCredit(v.buildRestart())
	v.challenge = response.Challenge
	return hasCredit
}

func (h *harness) joinViewerWithProof() *scriptedViewer {
	v := h.joinViewer()
	v.proofs = []control.AddressProof{{1}, v.grant.AddressProof}
	return v
}

func TestOnlyAMatchingProofGetsACredit(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*scriptedViewer)
		expected bool
	}{
		"same address":    {func(*scriptedViewer) {}, true},
		"no proof":        {func(v *scriptedViewer) { v.proofs = nil }, false},
		"damaged proof":   {func(v *scriptedViewer) { v.proofs[1][addressproof.Size-1]++ }, false},
		"another address": {func(v *scriptedViewer) { v.path.Remote = netip.MustParseAddrPort("127.2.0.1:9") }, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 2)
			v := h.joinViewerWithProof()
			v.path = h.newPath()
			test.prepare(v)
			if _, hasCredit := v.getsCredit(v.buildResume(1)); hasCredit != test.expected {
				t.Errorf("credit = %t, expected %t", hasCredit, test.expected)
			}
		})
	}
}

func TestUnvalidatedCreditsAreLimitedPerAddress(t *testing.T) {
	const restartCount, unvalidatedLimit = 6, 2 + 1 // The join is one validation.
	for validates, expected := range map[bool]int{true: restartCount, false: unvalidatedLimit} {
		h := newHarness(t, 2)
		v := h.joinViewerWithProof()
		creditCount := 0
		for range restartCount {
			if v.restartsWithCredit() {
				creditCount++
			}
			if validates {
				v.acceptGrant(v.send(v.buildUpdate(control.Update{})))
			}
			h.advanceTime(addressproof.CreditTimeout)
		}
		if creditCount != expected {
			t.Errorf("validates = %t: %d credits, expected %d", validates, creditCount, expected)
		}
	}
}

func TestProbeReportsTheShowsActivity(t *testing.T) {
	h := newHarness(t, 1)
	requireActivity := func(show string, expected control.ShowActivity) {
		t.Helper()
		probe := control.Request{Kind: control.KindProbe, Transaction: control.NewTransactionID(0), Show: show}
		response := h.sendDatagram(h.newPath(), probe.Encode(probe.ReplyKey, control.MinJoinSize))
		if activity := h.requireStatus(response, control.StatusOK).Activity; activity != expected {
			t.Errorf("show %q has activity %d, expected %d", show, activity, expected)
		}
	}
	h.publishKeyframe()
	requireActivity(testShow, control.ShowActive)
	requireActivity("other", control.ShowUnknown)
	h.advanceTime(time.Minute)
	requireActivity(testShow, control.ShowIdle)
}

func TestProbeReportsTheNewestVideo(t *testing.T) {
	h := newHarness(t, 1)
	h.publishKeyframe()
	probe := control.Request{Kind: control.KindProbe, Transaction: control.NewTransactionID(0), Show: testShow}
	response := h.sendDatagram(h.newPath(), probe.Encode(probe.ReplyKey, control.MinJoinSize))
	if actual, expected := response.NewestVideoTime.Microseconds(), h.Now().UnixMicro(); actual != expected {
		t.Errorf("NewestVideoTime = %d µs, expected %d", actual, expected)
	}
}

func TestDeclinedResumeSettlesItsCreditAndKeepsTheEarlierEpoch(t *testing.T) {
	h := newHarness(t, 2)
	v := h.joinViewerWithProof()
	speculative := *v
	speculative.path = h.newPath()
	response, hasCredit := speculative.getsCredit(speculative.buildResume(1))
	speculative.acceptFlight(response)
	speculative.send(speculative.buildUpdate(control.Update{Leave: true}))
	h.advanceTime(time.Second)
	v.acceptGrant(v.send(v.buildUpdate(control.Update{})))
	creditCount, _ := h.server.credits.ledger.CountCredits(h.Now())
	if !hasCredit || creditCount != 0 || h.viewerCount() != 1 {
		t.Errorf("credit = %t; %d credits and %d viewers remain, expected 0 and 1",
			hasCredit, creditCount, h.viewerCount())
	}
}
