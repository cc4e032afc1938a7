package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	silentRelayID ids.RelayID = 7
	testHold                  = 100 * time.Millisecond
)

// pausedPeer is a region with one other relay, which answers liveness queries only in answerQueries.
type pausedPeer struct {
	cascade.Membership
	queries   [][]byte
	isLagging bool
}

func (h *harness) addPausedPeer() *pausedPeer {
	peer := &pausedPeer{Membership: h.server.options.Members}
	h.server.liveness = newLivenessMonitor(h.server.group.RelayID, peer)
	return peer
}

func (*pausedPeer) GetSnapshot() *membership.Snapshot {
	return &membership.Snapshot{Members: []membership.Member{{ID: silentRelayID}}}
}

func (p *pausedPeer) SendMessage(_ ids.RelayID, _ byte, payload []byte) {
	p.queries = append(p.queries, payload)
}

func (p *pausedPeer) answerQueries(h *harness) {
	replies := &pausedPeer{Membership: p.Membership}
	monitor := newLivenessMonitor(silentRelayID, replies)
	monitor.isLagging.Store(p.isLagging)
	for _, query := range p.queries {
		monitor.handleQuery(query)
	}
	for _, reply := range replies.queries {
		h.server.liveness.handleReply(reply)
	}
	p.queries = nil
}

// sendConditionalResume offers the first ticket from a new address.
func (v *scriptedViewer) sendConditionalResume(condition control.ResumeCondition) {
	v.path, v.condition = v.h.newPath(), condition
	v.h.takeOutput(v.path)
	v.send(v.buildResume(1))
}

// findResponse returns the first response to the viewer's address, or nil.
func (v *scriptedViewer) findResponse() *control.Response {
	for _, datagram := range v.h.output.sent[v.path] {
		if response := new(control.Response); response.Parse(datagram) == nil {
			return response
		}
	}
	return nil
}

func TestConditionalResumeSpendsItsTicketOnlyIfTheRelayStaysSilent(t *testing.T) {
	h := newHarness(t, 10)
	peer, v := h.addPausedPeer(), h.joinViewer()
	condition := control.ResumeCondition{SilentRelay: silentRelayID, Hold: testHold}
	for _, pause := range []time.Duration{0, testHold - livenessQueryInterval} {
		v.sendConditionalResume(condition)
		h.advanceTime(pause)
		peer.answerQueries(h)
		h.advanceTime(2 * livenessQueryInterval)
		h.requireStatus(v.findResponse(), control.StatusPathChanged)
		if h.store.redeemCount != 0 || h.viewerCount() != 1 {
			t.Fatalf("pause of %v: %d redemptions and %d slots, expected 0 and 1", pause, h.store.redeemCount, h.viewerCount())
		}
		h.advanceTime(2 * livenessQueryInterval)
	}
	v.sendConditionalResume(condition)
	if h.advanceTime(testHold - time.Millisecond); v.findResponse() != nil {
		t.Fatal("the relay answered before the end of the hold")
	}
	h.advanceTime(livenessQueryInterval)
	v.acceptFlight(v.findResponse())
}

func TestHoldOfAConditionalResumeIsBounded(t *testing.T) {
	for condition, expected := range map[control.ResumeCondition]time.Duration{
		{SilentRelay: silentRelayID}:                  maxUnansweredQueries * livenessQueryInterval,
		{SilentRelay: silentRelayID, Hold: time.Hour}: control.MaxResumeHold,
		{SilentRelay: silentRelayID + 1}:              0,
	} {
		h := newHarness(t, 10)
		h.addPausedPeer()
		v, startTime := h.joinViewer(), h.Now()
		for v.sendConditionalResume(condition); v.findResponse() == nil && h.Now().Sub(startTime) < time.Second; {
			h.advanceTime(time.Millisecond)
		}
		h.requireStatus(v.findResponse(), control.StatusOK)
		if delay := h.Now().Sub(startTime); delay < expected || delay > expected+livenessQueryInterval {
			t.Errorf("%+v: answered after %v, expected %v", condition, delay, expected)
		}
	}
}

func TestHerdSharesItsLivenessQueries(t *testing.T) {
	const viewerCount = 50
	h := newHarness(t, 2*viewerCount)
	peer := h.addPausedPeer()
	for range viewerCount {
		h.joinViewer().sendConditionalResume(control.ResumeCondition{SilentRelay: silentRelayID, Hold: testHold})
	}
	h.advanceTime(2 * livenessLifetime)
	if limit := int(testHold/livenessQueryInterval) + 2; len(peer.queries) > limit || h.store.redeemCount != viewerCount {
		t.Errorf("%d queries and %d redemptions, expected at most %d and %d", len(peer.queries), h.store.redeemCount, limit, viewerCount)
	}
	if count := len(h.server.liveness.records); count != 0 {
		t.Errorf("%d liveness records remain, expected 0", count)
	}
}

func TestTrailingRelayDeclinesAConditionalResume(t *testing.T) {
	h := newHarness(t, 10)
	h.publishKeyframe()
	v := h.joinViewer()
	viewerTime := time.Duration(h.Now().UnixNano()) + 2*control.TrailMargin
	v.sendConditionalResume(control.ResumeCondition{SilentRelay: silentRelayID, NewestVideoTime: viewerTime})
	h.requireStatus(v.findResponse(), control.StatusPathChanged)
}
