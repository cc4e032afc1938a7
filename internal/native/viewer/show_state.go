package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// stateRetryDelay lets a relay that has just opened the show's feed report its state before stallTimeout.
const stateRetryDelay = stallTimeout / 2

// stateReport is the show's state in the latest answer to a check.
type stateReport struct {
	state       control.ShowState
	receiveTime time.Time
	// hasLackedHost is set once an answer has said that the show had no host.
	hasLackedHost bool
}

func (r *stateReport) recordState(now time.Time, state control.ShowState) {
	r.state, r.receiveTime = state, now
	r.hasLackedHost = r.hasLackedHost || state != control.ShowStateUnknown && state != control.ShowStateLive
}

// ShowState returns control.ShowStateUnknown while the viewer cannot tell, as during its own outage.
func (e *Engine) ShowState() control.ShowState {
	report := e.stateReport
	hasNoHost := report.state == control.ShowStateNotStarted || report.state == control.ShowStateEnded
	switch stall := e.stalls.stall; {
	case e.IsReceivingFrames():
		return control.ShowStateLive
	case hasNoHost && report.receiveTime.After(e.playout.FrameTime()):
		return report.state
	case stall == nil || stall.roundCount == 0: // A round starts only on a connection that works.
		return control.ShowStateUnknown
	case !e.hasHadFrames() && report.state == control.ShowStateUnknown:
		return control.ShowStateNotStarted
	default:
		return control.ShowStateHostReconnecting
	}
}

// IsReceivingFrames reports whether a frame has arrived, and no EventStalled has followed the latest.
func (e *Engine) IsReceivingFrames() bool { return e.stalls.stall == nil && e.hasHadFrames() }

func (e *Engine) hasHadFrames() bool { return e.playout.FrameTime().After(e.startTime) }

func (c *connection) recordShowState(now time.Time, state control.ShowState) {
	e := c.engine
	if state == control.ShowStateUnknown && e.stateReport.receiveTime.IsZero() && !e.hasHadFrames() {
		c.checkTime = now.Add(stateRetryDelay)
	}
	e.stateReport.recordState(now, state)
	if !e.IsReceivingFrames() && (state == control.ShowStateEnded || state == control.ShowStateHostReconnecting) {
		e.playout.RecordSuspension() // The picture of an absent host is neither watched nor frozen.
	}
}
