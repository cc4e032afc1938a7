package udpio

import (
	"container/list"
	"slices"
	"testing"
	"time"
)

func TestFullTCPSlotsEvictOnlyConnectionsWithoutASession(t *testing.T) {
	const stunByte, dtlsByte, srtpByte = 1, 22, 0x80
	slots, now := tcpSlots{capacity: 3}, time.Now()
	var evictedNames []string
	acceptConnection := func(name string, firstReplyByte byte) *list.Element {
		link := &tcpLink{}
		link.enqueueMessage(message{data: []byte{firstReplyByte}})
		return slots.acquireSlot(now, tcpSlot{link, func() { evictedNames = append(evictedNames, name) }})
	}
	acceptConnection("viewer 1", srtpByte)
	probe := acceptConnection("probe", stunByte)
	acceptConnection("handshake", dtlsByte)
	acceptConnection("viewer 2", srtpByte)
	lastViewer := acceptConnection("viewer 3", srtpByte)
	slots.releaseSlot(probe)
	if acceptConnection("excess", stunByte) != nil {
		t.Error("a connection was accepted beside 3 sessions, expected a refusal")
	}
	slots.releaseSlot(lastViewer)
	if acceptConnection("viewer 4", srtpByte) == nil {
		t.Error("a connection was refused, expected it to take the released slot")
	}
	now = time.Now().Add(tcpSessionTimeout)
	acceptConnection("viewer 5", srtpByte)
	if expected := []string{"probe", "handshake", "viewer 1"}; !slices.Equal(evictedNames, expected) {
		t.Errorf("evicted %q, expected %q", evictedNames, expected)
	}
}
