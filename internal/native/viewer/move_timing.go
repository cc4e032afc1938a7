package viewer

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

// journal/recovery-timing.md and journal/conditional-resume.md have the measurements behind these values.
const (
	// maxRelayPause is the longest silence that a viewer tolerates while other relays answer. It covers a pause
	// of 200 ms, a usual pause between bundles before it, and the relay's backlog after it. Any more is taken from the time
	// that other relays have for the herd of a crash.
	maxRelayPause = 340 * time.Millisecond
	// maxQueriedPause replaces it for a conditional resume, whose target hears the relay before that backlog.
	maxQueriedPause = 280 * time.Millisecond
	// It covers coveredSenderPause between bundles. A longer pause extends it by up to maxPauseExtension.
	coveredSenderPause = 92 * time.Millisecond
	maxPauseExtension  = 20 * time.Millisecond
	// A resume brings the next frame after one round trip and resumeMargin, for the store and the frame's transfer.
	resumeMargin = 100 * time.Millisecond
	// A viewer waits for a silent relay only while its buffer also covers repairRoundTrips after the resume.
	repairRoundTrips = 2
	// A resume waits in the relay's socket, in its queue and for the store, and a probe only in the socket.
	lateAnswerFactor = 2
	// hedgeStagger separates two redemptions of one ticket. Simultaneous ones can each get one replica, and both fail.
	hedgeStagger = 20 * time.Millisecond
	// A dead target costs one round trip, so the few viewers with an RTT of rttPerExtraTarget use a third one.
	rttPerExtraTarget = 150 * time.Millisecond
	// provenCopyCount applies where a credit should replace the copies' budget. More would delay the restart.
	provenCopyCount = 2
	// lateResumeDelay is how long a relay that answers probes may hold a resume before it gets a hedge.
	lateResumeDelay = 150 * time.Millisecond
)

// planMove spends the viewer's buffer at the start of a silence. A long buffer gives the relay time to return.
func (r *recovery) planMove(now time.Time) {
	e := r.engine
	rtt, silence := e.network.rtt(), now.Sub(e.current.inputTime)
	bufferLevel := e.playout.BufferLevel(now)
	spareTime := bufferLevel - rtt - resumeMargin
	maxWait := spareTime - repairRoundTrips*rtt
	r.earliestMoveTime = now.Add(min(maxWait, maxRelayPause-silence))
	// A relay that has announced a delay is more likely late than dead, and its neighbours may be too.
	if e.estimateRelayDelay(now) > 0 || bufferLevel <= 0 {
		return
	}
	// A buffer that would not outlast the probes' round trip and a repair leaves no time to find that the first target is dead too.
	targetCount := 1
	if spareTime < 2*rtt+r.answerMargin() {
		targetCount = min(2+int(rtt/rttPerExtraTarget), maxPendingResumes)
	}
	extension := min(max(e.playout.GetSenderPause()-coveredSenderPause, 0), maxPauseExtension)
	r.startSpeculativeResumes(now, targetCount, max(min(maxWait, maxQueriedPause+extension-silence-rtt), 0))
}

// startSpeculativeResumes offers one ticket to the best alternates, without knowing that the link works, on the condition
// that the relay does not answer them within hold. The resumes are not retransmitted, so that an outage ends with a
// restart. They never take the last tickets.
func (r *recovery) startSpeculativeResumes(now time.Time, targetCount int, hold time.Duration) {
	e := r.engine
	if !e.session.canResume(now) || e.session.countTickets() < control.MinTicketCount ||
		e.transactions.find(isPendingResume) != nil {
		return
	}
	e.transactions.remove(now, isSpeculativeResume) // Those of an earlier silence.
	targets := r.listProbeTargets(now)
	for index, relay := range targets[:min(targetCount, len(targets))] {
		isRepeated := slices.ContainsFunc(targets[:index], func(earlier target) bool { return earlier.id == relay.id })
		if relay.id == 0 || relay.id == r.relay.id || isRepeated {
			return
		}
		t := e.resumer.makeResume(relay)
		t.state, t.subject.IsConditional, t.expiry = transactionSpeculative, true, now.Add(maxAnswerDelay)
		t.request.Condition = control.ResumeCondition{SilentRelay: r.relay.id, Hold: hold, NewestVideoTime: e.playout.NewestVideoTime()}
		if len(e.proofs.list) > 0 {
			t.copyCount = provenCopyCount
		}
		e.transactions.start(now, t).sendTime = now.Add(time.Duration(index) * hedgeStagger)
		e.session.shareTicket(t.request.Epoch)
	}
}

// confirmSpeculativeResume makes a speculative resume at relay, which has answered a probe, an ordinary one.
func (r *recovery) confirmSpeculativeResume(now time.Time, relay target) {
	for _, t := range r.engine.transactions.pending {
		if isSpeculativeResume(t) && t.request.Target == relay.id {
			r.engine.resumer.awaitAnswer(now, t)
		}
	}
}

// hedgeLateResume offers the ticket of the only awaited resume to relay too, once that resume is late. The store admits
// one of them, so only one relay sends media. Late probes show that all relays are busy, and postpone the hedge.
func (r *recovery) hedgeLateResume(now time.Time, relay target) {
	e := r.engine
	t, rtt := e.transactions.find(isAwaitedResume), e.network.rtt()
	delay := t.request.Condition.Hold + rtt + lateResumeDelay + lateAnswerFactor*max(r.probeDelay-rtt, 0)
	isLate := now.Sub(transport.PickLater(t.subject.StartTime, r.linkTime)) >= delay
	if isLate && t.ticketUse != ticketHedged && e.estimateRelayDelay(r.startTime) == 0 && e.session.shareTicket(t.request.Epoch) {
		hedge := e.transactions.start(now, e.resumer.makeResume(relay))
		t.ticketUse, hedge.ticketUse = ticketHedged, ticketHedged
	}
}
