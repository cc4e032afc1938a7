package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// A viewer who has joined another region cannot tell this relay, and counts there already.
func TestSilentViewerLeavesTheAudienceCountUntilItReturns(t *testing.T) {
	h := newHarness(t, 1)
	requireAudienceCount := func(expected int) {
		t.Helper()
		if count := h.server.group.Cascade.ListViewerCounts()[testShow]; count != expected {
			t.Fatalf("audience count = %d, expected %d", count, expected)
		}
	}
	v := h.joinViewer()
	requireAudienceCount(1)
	h.advanceTime(SlotTimeout + time.Second)
	requireAudienceCount(0)
	v.acceptGrant(v.send(v.buildUpdate(control.Update{})))
	requireAudienceCount(1)
	h.advanceTime(ConsentTimeout + time.Second)
	h.joinViewer()
	requireAudienceCount(1)
}
