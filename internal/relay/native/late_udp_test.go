package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func TestProbeOverTCPReportsALateUDPSocket(t *testing.T) {
	h := newHarness(t, 1)
	request := control.Request{Kind: control.KindProbe, Transaction: control.NewTransactionID(0), Show: testShow}
	probe := request.Encode(request.ReplyKey, control.MinJoinSize)
	tcpPath := h.newPath()
	tcpPath.TCP = true
	requireLateness := func(expected bool) {
		t.Helper()
		if actual := h.sendDatagram(tcpPath, probe).IsUDPLate; actual != expected {
			t.Errorf("IsUDPLate = %t, expected %t", actual, expected)
		}
	}
	requireLateness(false)
	late := udpio.Datagram{Path: h.newPath(), Data: probe, ReceiveTime: h.Now().Add(-200 * time.Millisecond)}
	h.shard.RunStep(h.Now(), []udpio.Datagram{late})
	requireLateness(true)
	h.advanceTime(time.Second)
	requireLateness(false)
}
