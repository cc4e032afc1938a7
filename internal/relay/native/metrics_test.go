package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/metric/metrictest"
)

func TestHandshakeFailuresAreCountedByReason(t *testing.T) {
	h := newHarness(t, 10)
	v := h.joinViewer()
	v.send(v.buildResume(1, func(psk []byte) { psk[0]++ }))
	v.send(v.buildResume(2))
	v.send(v.buildResume(1)) // A rejection is an answer, and no failure.
	v.send(v.buildJoin())
	h.advanceTime(ConsentTimeout + time.Second)
	for reason, expected := range map[string]int{"dtls": 1, "timeout": 2} {
		count := metrictest.ReadCounter(t, h.registry, "liverelay_handshake_failures_total", reason)
		if count != expected {
			t.Errorf("%d failures of reason %s, expected %d", count, reason, expected)
		}
	}
}

func TestSentPacketsAreCountedDuringAndAfterAConnection(t *testing.T) {
	const name = "liverelay_native_sent_packets_total"
	h := newHarness(t, 10)
	h.publishKeyframe()
	v := h.joinViewer()
	h.advanceTime(3 * deliveryReportInterval / 2)
	countWhileOpen := metrictest.ReadCounter(t, h.registry, name, "sdk")
	v.send(v.buildUpdate(control.Update{Leave: true}))
	_, expected := h.takeOutput(v.path)
	if count := metrictest.ReadCounter(t, h.registry, name, "sdk"); countWhileOpen == 0 || count != expected {
		t.Errorf("%s = %d while open and %d at the end, expected above 0 and %d", name, countWhileOpen, count, expected)
	}
}
