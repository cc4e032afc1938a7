package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const testParent = "parent"

// replacePublisher makes testShow a guest of parent, or a show of its own.
func (h *harness) replacePublisher(parent string) {
	h.publication.Close()
	manager := h.server.group.Cascade
	h.publication = registrytest.WaitUntilActive(manager.AddHost(testShow, origin.Host{OfferTime: manager.NewOfferTime(), Parent: parent}))
}

// sendParentsHello returns a viewer of testShow with a token for testParent, and the answer to its Hello.
func (h *harness) sendParentsHello() (*scriptedViewer, *control.Response) {
	v := h.newViewer()
	v.token = h.deployment.SignToken(testParent, auth.RoleViewer)
	v.acceptFlight(v.send(v.buildJoin()))
	return v, v.send(v.buildHello())
}

func TestJoinWaitsForTheRouteOfAGuest(t *testing.T) {
	h := newHarness(t, 10)
	h.publication.Close()
	v, response := h.sendParentsHello()
	h.requireStatus(response, control.StatusPending)
	h.replacePublisher(testParent)
	v.acceptGrant(v.send(v.buildHello()))
}

func TestGuestsTicketResumesOnlyWhereTheLinkHolds(t *testing.T) {
	h := newHarness(t, 10)
	h.replacePublisher(testParent)
	v, response := h.sendParentsHello()
	v.acceptGrant(response)
	v.acceptGrant(v.send(v.buildUpdate(control.Update{RequestTickets: true})))

	v.h = h.addRelay()
	for _, parent := range []string{"", "other"} {
		v.h.replacePublisher(parent)
		v.h.publishKeyframe()
		v.h.requireStatus(v.send(v.buildResume(1)), control.StatusGuestLeft)
	}
	v.h.replacePublisher(testParent)
	v.acceptFlight(v.send(v.buildResume(1)))
	v.acceptGrant(v.send(v.buildUpdate(control.Update{})))

	v.h.takeOutput(v.path)
	v.h.replacePublisher("other")
	v.h.publishKeyframe()
	v.h.advanceTime(time.Second)
	if _, mediaPacketCount := v.h.takeOutput(v.path); mediaPacketCount != 0 || v.h.viewerCount() != 0 {
		t.Errorf("%d media packets and %d viewers after the link's end, expected none", mediaPacketCount, v.h.viewerCount())
	}
}

func TestGuestJoinsLeaveTheLastSlotsToOthers(t *testing.T) {
	h := newHarness(t, 10)
	h.replacePublisher(testParent)
	for range 9 {
		v, response := h.sendParentsHello()
		v.acceptGrant(response)
	}
	_, response := h.sendParentsHello()
	h.requireStatus(response, control.StatusRetryAfter)
	h.joinViewer()
}

func TestConversationJoinPrecedesTheViewersJoinsOfAGuest(t *testing.T) {
	const viewerCount = 30
	h := newHarness(t, 2*viewerCount)
	h.replacePublisher(testParent)
	var joins []udpio.Datagram
	for index := range viewerCount + 1 {
		v := h.newViewer()
		var request control.Request
		if err := request.Parse(v.buildJoin()); err != nil {
			t.Fatal(err)
		}
		request.IsConversation = index == viewerCount
		joins = append(joins, udpio.Datagram{Path: v.path, Data: request.Encode(request.ReplyKey, requestSize)})
	}
	h.shard.RunStep(h.Now(), joins)
	for range viewerCount {
		if len(h.output.sent[joins[viewerCount].Path]) == 0 {
			h.shard.RunStep(h.Now(), nil)
		}
	}
	conversationCount, lastViewerCount := len(h.output.sent[joins[viewerCount].Path]), len(h.output.sent[joins[viewerCount-1].Path])
	if conversationCount == 0 || lastViewerCount > 0 {
		t.Errorf("answers = %d for the conversation and %d for the viewer before it, expected only the former", conversationCount, lastViewerCount)
	}
}

func TestGuestsResumeRetriesAtARelayWithoutItsRoute(t *testing.T) {
	h := newHarness(t, 10)
	identity := auth.Identity{}.LinkToGuest(testParent)
	request := admission.Request{Role: admission.RoleViewer, Need: admission.NeedResume, Show: "unknown", Identity: &identity}
	if status := h.server.group.Admission.Admit(request); status != control.StatusRetryAfter {
		t.Errorf("status = %v, expected %v", status, control.StatusRetryAfter)
	}
}
