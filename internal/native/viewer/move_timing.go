package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// journal/recovery-timing.md has the measurements behind these values.
const (
	// maxRelayPause is the longest silence that a viewer tolerates while other relays answer. It covers a pause
	// of 200 ms, a batch of 2 frames before it, and the relay's backlog after it. Any more is taken from the time
	// that other relays have for the herd of a crash.
	maxRelayPause = 340 * time.Millisecond
	// A resume brings the next frame after one round trip and resumeMargin, for the store and the frame's transfer.
	resumeMargin = 100 * time.Millisecond
	// A viewer waits for a silent relay only while its buffer also covers repairRoundTrips after the resume.
	repairRoundTrips = 2
	// A resume waits in the relay's socket, in its queue and for the store, and a probe only in the socket.
	lateAnswerFactor = 2
)

// planMove spends the viewer's buffer at the start of a silence. A long buffer gives the relay time to return. One
// that would not outlast the probes' round trip gets a resume at once.
func (r *recovery) planMove(now time.Time) {
	e := r.engine
	rtt := e.network.rtt()
	bufferLevel := e.playout.BufferLevel(now)
	spareTime := bufferLevel - rtt - resumeMargin
	remainingPause := maxRelayPause - now.Sub(e.current.inputTime)
	r.earliestMoveTime = now.Add(min(spareTime-repairRoundTrips*rtt, remainingPause))
	// A relay that has announced a delay is more likely late than dead, and its neighbours may be too.
	if e.estimateRelayDelay(now) == 0 && bufferLevel > 0 && spareTime < rtt+r.answerMargin() {
		r.startSpeculativeResume(now)
	}
}

// startSpeculativeResume sends a resume to the best alternate, without knowing that the link works. It is not
// retransmitted, so that an outage ends with a restart. It never takes the last tickets.
func (r *recovery) startSpeculativeResume(now time.Time) {
	e := r.engine
	hasSpareTicket := e.session.canResume(now) && e.session.countTickets() >= control.MinTicketCount
	targets := r.listProbeTargets(now)
	if !hasSpareTicket || e.resumer.isActive() || len(targets) == 0 || targets[0].id == 0 {
		return
	}
	t := e.resumer.start(now, targets[0])
	t.isSpeculative = true
	t.expiry = now.Add(resumeTimeout)
	r.earliestRestartTime = now.Add(e.network.rtt() + r.answerMargin())
}

// confirmSpeculativeResume makes a speculative resume at relay, which has answered a probe, an ordinary one.
func (r *recovery) confirmSpeculativeResume(now time.Time, relay target) {
	for _, t := range r.engine.transactions.pending {
		if t.isSpeculative && !t.isAnswered && t.request.Target == relay.id {
			t.isSpeculative = false
			t.expiry = time.Time{}
			r.engine.resumer.repeatOnPresentPath(now, t)
		}
	}
}

// awaitsSpeculativeResume reports whether the relay of a speculative resume may be busy rather than dead. In a herd, the
// first probe's answer is late too, and the relay gets lateAnswerFactor times that lateness.
func (r *recovery) awaitsSpeculativeResume(now time.Time) bool {
	e := r.engine
	t := e.transactions.find(func(t *transaction) bool { return t.isSpeculative && !t.isAnswered })
	if t == nil || t.subject.StartTime.Before(r.startTime) {
		return false
	}
	lateness := r.linkTime.Sub(t.subject.StartTime) - t.request.RTT
	return now.Sub(r.linkTime) < lateAnswerFactor*lateness
}
