package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// relayTimer sums the time inside the shard, without the viewer's work, system calls and the store.
type relayTimer struct{ total time.Duration }

func (r *relayTimer) send(v *scriptedViewer, datagram []byte) *control.Response {
	start := time.Now()
	response := v.send(datagram)
	r.total += time.Since(start)
	clear(v.h.output.sent)
	return response
}

func measureRelayTime(b *testing.B, capacity int, runExchange func(*relayTimer, *scriptedViewer)) {
	v := newHarness(b, capacity).joinViewer()
	var timer relayTimer
	for b.Loop() {
		runExchange(&timer, v)
	}
	b.ReportMetric(float64(timer.total)/float64(b.N), "ns/op")
}

func BenchmarkJoin(b *testing.B) {
	measureRelayTime(b, 2, func(timer *relayTimer, v *scriptedViewer) {
		v.acceptFlight(timer.send(v, v.buildJoin()))
		v.acceptGrant(timer.send(v, v.buildHello()))
		v.acceptGrant(timer.send(v, v.buildUpdate(control.Update{RequestTickets: true})))
		timer.send(v, v.buildUpdate(control.Update{Leave: true}))
	})
}

// BenchmarkPassJoin sends each request twice, as the SDK does, and leaves after the first burst of the keyframe.
func BenchmarkPassJoin(b *testing.B) {
	measureRelayTime(b, 2, func(timer *relayTimer, v *scriptedViewer) {
		if timer.total == 0 {
			v.h.publishKeyframe()
		}
		sendTwice := func(datagram []byte) *control.Response {
			defer timer.send(v, datagram)
			return timer.send(v, datagram)
		}
		v.acceptFlight(sendTwice(v.buildPassJoin()))
		v.acceptGrant(sendTwice(v.buildHello()))
		sendTwice(v.buildUpdate(control.Update{Leave: true}))
	})
}

func BenchmarkResume(b *testing.B) {
	measureRelayTime(b, 2, func(timer *relayTimer, v *scriptedViewer) {
		v.acceptFlight(timer.send(v, v.buildResume(v.grant.Tickets.FirstEpoch)))
		v.acceptGrant(timer.send(v, v.buildUpdate(control.Update{RequestTickets: true})))
	})
}

func BenchmarkRefusal(b *testing.B) {
	measureRelayTime(b, 1, func(timer *relayTimer, v *scriptedViewer) {
		v.h.requireStatus(timer.send(v, v.buildJoin()), control.StatusRetryAfter)
	})
}
