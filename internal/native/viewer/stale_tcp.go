package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// An unreported change of the viewer's address silently ends all its TCP connections, including those of earlier probes.

// tcpRepairTime exceeds the 200 ms that Linux adds to the round trip before it retransmits a segment.
const tcpRepairTime = 250 * time.Millisecond

// closeProbeConnections makes the next request to each other relay dial again.
func (e *Engine) closeProbeConnections(output udpio.Output) {
	if closer, ok := output.(udpio.TCPCloser); ok && e.current != nil && e.join == nil {
		closer.CloseOtherTCPConnections(e.current.subject.Path)
	}
}

// closeSilentConnections calls closeProbeConnections if a viewer on TCP has had no answer since an overdue probe. The
// timeout grows with the silence, so that a slow dial can finish.
func (r *recovery) closeSilentConnections(now time.Time, output udpio.Output) {
	e := r.engine
	silenceTime := e.network.activityTime
	minTimeout := max(2*e.network.rtt(), r.probeDelay) + tcpRepairTime + e.estimateRelayDelay(r.startTime)
	isOverdue := func(t *transaction) bool {
		sendTime := t.subject.StartTime
		return t.request.Kind == control.KindProbe && t.subject.Path.TCP && sendTime.After(transport.PickLater(silenceTime, r.tcpCloseTime)) &&
			now.Sub(sendTime) > max(minTimeout, sendTime.Sub(silenceTime))
	}
	if e.network.useTCP && e.transactions.find(isOverdue) != nil {
		r.tcpCloseTime = now
		e.closeProbeConnections(output)
	}
}
