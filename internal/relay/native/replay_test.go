package native

import (
	"bytes"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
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
	v.replayDatagram(v.buildUpdate(control.Update{}), SlotTimeout)
	if count := h.viewerCount(); count != 0 {
		t.Fatalf("viewer count = %d after only replays, expected 0", count)
	}
	v.acceptGrant(v.send(v.buildUpdate(control.Update{})))
	if count := h.viewerCount(); count != 1 {
		t.Fatalf("viewer count = %d after a new check, expected 1", count)
	}
}

func TestReplayedRequestDoesNotExtendConsent(t *testing.T) {
	for name, buildRequest := range map[string]func(*scriptedViewer) []byte{
		"check":               func(v *scriptedViewer) []byte { return v.buildUpdate(control.Update{}) },
		"unfinished resume":   func(v *scriptedViewer) []byte { return v.buildResume(1) },
		"unconfirmed restart": (*scriptedViewer).buildRestart,
	} {
		h := newHarness(t, 10)
		v := h.joinViewer()
		v.replayDatagram(buildRequest(v), ConsentTimeout+SlotTimeout)
		if count := h.viewerCount(); count != 0 || len(h.shard.ListSessions()) != 0 {
			t.Errorf("%s: %d slots and %d sessions remain, expected none", name, count, len(h.shard.ListSessions()))
		}
	}
}
