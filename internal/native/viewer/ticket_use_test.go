package viewer

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

// checkTicket requires that the starting resume has a new ticket, unless each earlier offer of it had a condition, had
// no answer or met a full relay. No ticket has more than one hedge without a condition.
func (s *simulation) checkTicket(resume Event) {
	if s.conditions == nil {
		s.conditions = map[int]control.ResumeCondition{}
	}
	pending := s.engine.transactions.pending
	s.conditions[resume.Attempt] = pending[len(pending)-1].request.Condition
	unansweredCount := 0
	for _, earlier := range s.listEvents(EventAttemptStarted, control.KindResume) {
		if earlier.Session != resume.Session || earlier.Epoch < resume.Epoch {
			continue
		}
		status, isAnswered := s.findAnswer(earlier.Attempt)
		var isReusable bool
		switch {
		case earlier.Epoch > resume.Epoch:
		case s.conditions[earlier.Attempt].IsSet():
			isReusable = !isAnswered || status == control.StatusPathChanged || status == control.StatusRetryAfter
		case isAnswered:
			isReusable = s.allowsTicketReuse && status == control.StatusRetryAfter && resume.Epoch == s.engine.session.tickets.LastEpoch
		default:
			unansweredCount++
			isReusable = unansweredCount == 1 && earlier.Path.Remote != resume.Path.Remote
		}
		if !isReusable {
			s.failf("epoch %d is not above that of attempt %d", resume.Epoch, earlier.Attempt)
		}
	}
}

// isSpeculativeResume matches a resume that no answer to a probe has preceded.
func (s *simulation) isSpeculativeResume(d queuedDatagram) bool {
	return isRequest(d.data, control.KindResume) && s.engine.recovery != nil && s.engine.recovery.answerTime.IsZero()
}

func (s *simulation) findAnswer(attempt int) (status control.Status, isAnswered bool) {
	index := slices.IndexFunc(s.events, func(event Event) bool {
		return event.Attempt == attempt && (event.Kind == EventAnswered || event.Kind == EventConnected)
	})
	if index < 0 {
		return 0, false
	}
	return s.events[index].Status, true
}

// requireSpentTickets counts the tickets that the viewer has offered and cannot use again. It returns all resumes.
func (s *simulation) requireSpentTickets(expected int) []Event {
	s.t.Helper()
	resumes, epochs := s.listEvents(EventAttemptStarted, control.KindResume), map[ids.Epoch]bool{}
	next, _ := s.engine.PeekTicket()
	for _, resume := range resumes {
		if resume.Session != next.Session || resume.Epoch != next.Epoch || s.redeemedEpochs[resume.Session] >= resume.Epoch {
			epochs[resume.Epoch] = true
		}
	}
	if len(epochs) != expected {
		s.failf("spent %d tickets, expected %d", len(epochs), expected)
	}
	return resumes
}

// requireResumeCounts requires the numbers of started resumes with and without a condition.
func (s *simulation) requireResumeCounts(conditionalCount, unconditionalCount int) {
	s.t.Helper()
	counts := map[bool]int{}
	for _, resume := range s.listEvents(EventAttemptStarted, control.KindResume) {
		counts[resume.IsConditional]++
	}
	if counts[true] != conditionalCount || counts[false] != unconditionalCount {
		s.failf("started %d resumes with a condition and %d without, expected %d and %d",
			counts[true], counts[false], conditionalCount, unconditionalCount)
	}
}

// runUntilUnconditionalResume returns the start of the next resume that has no condition.
func (s *simulation) runUntilUnconditionalResume() Event {
	s.t.Helper()
	for {
		if resume := s.runUntilResumeAttempt(); !resume.IsConditional {
			return resume
		}
	}
}

// getHold returns for how long its target may hold resume.
func (s *simulation) getHold(resume Event) time.Duration { return s.conditions[resume.Attempt].Hold }
