package state

import (
	"testing"

	"github.com/liverelay/liverelay/internal/shows/succession"
)

func TestLaterPublisherReplacesAnEarlierOneOnceItSends(t *testing.T) {
	r := newTestRegistry(t)
	first := r.publish(1, 1)
	later := r.makeReport(2)
	r.setStatus(2, &later, succession.StatusStalled)
	r.expectSource(first)
	r.expectCloseReason(1, first, 0)
	r.setStatus(2, &later, succession.StatusSending)
	r.expectSource(later)
	r.expectCloseReason(1, first, succession.CloseReplaced)
	if events := r.expectEvents("live", "host_reconnecting", "live"); events[1].Subject != "seller-1" || events[2].Subject != "seller-2" {
		t.Fatalf("events = %+v, expected each publisher's subject", events)
	}
}

func TestOffersOrderPublishersAndReportsDoNot(t *testing.T) {
	r := newTestRegistry(t)
	first := r.makeReport(1)
	later := r.publish(2, 2)
	r.report(1, first)
	r.expectSource(later)
	r.advance(5 * minute)
	r.expectCloseReason(3, r.reconnect(3, first), succession.CloseReplaced)
	r.expectEvents("live")
}

func TestReconnectionSupersedesItsConnectionWithoutAnEvent(t *testing.T) {
	r := newTestRegistry(t)
	first := r.publish(1, 1)
	r.expectSource(r.reconnect(2, first))
	r.expectCloseReason(1, first, succession.CloseSuperseded)
	r.expectEvents("live")
}

func TestReplacedTokenWaitsForAMinute(t *testing.T) {
	for delay, isWaiting := range map[int64]bool{55 * second: true, 65 * second: false} {
		r := newTestRegistry(t)
		r.publish(1, 1)
		expected := r.publish(2, 2)
		r.advance(delay)
		if restarted := r.publish(3, 1); !isWaiting {
			expected = restarted
		}
		r.expectSource(expected)
	}
}

func TestTokenOfAPublisherThatHasLeftDoesNotWait(t *testing.T) {
	r := newTestRegistry(t)
	first := r.publish(1, 1)
	r.setStatus(1, &first, succession.StatusClosed)
	r.publish(2, 2)
	r.expectSource(r.publish(1, 1))
}

func TestWaitingPublisherBridgesAStallAndNeverClosesThePrimary(t *testing.T) {
	r := newTestRegistry(t)
	first := r.publish(1, 1)
	primary := r.publish(2, 2)
	r.setStatus(1, &first, succession.StatusClosed)
	waiting := r.publish(1, 1)
	// The history of the replacement is dropped by age and by count.
	r.advance(2 * hour)
	for range 2 * maxPastPublisherCount {
		standby := r.makeReport(3)
		standby.Publisher.IsStandby = true
		r.setStatus(3, &standby, succession.StatusClosed)
	}
	if r.expectSource(primary); len(r.findShow(testShow).Publishers) > maxPastPublisherCount+3 {
		t.Fatalf("the show holds %d publishers", len(r.findShow(testShow).Publishers))
	}
	r.setStatus(2, &primary, succession.StatusStalled)
	r.expectSource(waiting)
	r.setStatus(2, &primary, succession.StatusSending)
	r.expectSource(primary)
	r.expectCloseReason(1, waiting, 0)
}

func TestRestartedPrimaryPrecedesAWaitingPublisher(t *testing.T) {
	r := newTestRegistry(t)
	for _, token := range []succession.TokenDigest{1, 2, 2} {
		r.publish(1, token)
	}
	r.apply(Command{ExpireSession: 1})
	r.publish(2, 1)
	restarted := r.publish(2, 2)
	r.publish(3, 1)
	r.expectSource(restarted)
}

func TestStandbyTakesOverOnlyAfterAnInterruption(t *testing.T) {
	r := newTestRegistry(t)
	regular, standby := r.publish(1, 1), r.makeReport(2)
	standby.Publisher.IsStandby = true
	r.report(2, standby)
	r.setStatus(1, &regular, succession.StatusStalled)
	r.expectSource(regular)
	r.setStatus(1, &regular, succession.StatusInterrupted)
	r.expectSource(standby)
	r.setStatus(2, &standby, succession.StatusInterrupted)
	r.setStatus(1, &regular, succession.StatusStalled)
	r.expectSource(standby)
	r.setStatus(1, &regular, succession.StatusSending)
	r.expectSource(regular)
	r.expectCloseReason(2, standby, 0)
}

func TestLaterReportsOverrideASuspicion(t *testing.T) {
	r := newTestRegistry(t)
	regular, standby := r.publish(1, 1), r.makeReport(2)
	standby.Publisher.IsStandby, standby.IsSourceSilent = true, true
	r.report(2, standby)
	suspicion := r.ListSuspicions()[0]
	r.apply(Command{Suspect: &suspicion})
	r.expectSource(standby)
	r.openSession(1, regular)
	r.apply(Command{Suspect: &suspicion})
	r.expectSource(regular)
}

func TestRevisionRisesWithTheClockAndOnRequest(t *testing.T) {
	r := newTestRegistry(t)
	report := r.publish(1, 1)
	revision := r.MakeDecision(testShow, 1).Revision
	if revision != succession.Revision(report.StatusTime/millisecond) {
		t.Fatalf("revision = %d, expected the time %d in ms", revision, report.StatusTime)
	}
	report.MinRevision = revision + 1e9
	for range 2 {
		if r.report(1, report); r.MakeDecision(testShow, 1).Revision != report.MinRevision {
			t.Fatalf("revision = %d, expected %d", r.MakeDecision(testShow, 1).Revision, report.MinRevision)
		}
	}
	if r.publish(2, 2); r.MakeDecision(testShow, 1).Revision != report.MinRevision+1 {
		t.Fatalf("revision = %d, expected %d", r.MakeDecision(testShow, 1).Revision, report.MinRevision+1)
	}
}

func TestSessionFencesItsReports(t *testing.T) {
	r := newTestRegistry(t)
	report := r.publish(1, 1)
	delayed := Command{Reports: &Reports{Session: 1, Number: r.reportNumber, Reports: []succession.Report{report}}}
	r.openSession(1)
	r.apply(delayed)
	r.expectSource(succession.Report{})
	r.apply(Command{ExpireSession: 1})
	r.report(1, report)
	r.expectSource(succession.Report{})
	r.openSession(1, report)
	r.expectSource(report)
}

func TestShowHasALimitedNumberOfConnections(t *testing.T) {
	r := newTestRegistry(t)
	regular, standbys := r.publish(1, 1), make([]succession.Report, 1000)
	for index := range standbys {
		standbys[index] = r.makeReport(2)
		standbys[index].Publisher.IsStandby = true
	}
	r.report(2, standbys...)
	r.expectSource(regular)
	r.expectCloseReason(2, standbys[len(standbys)-maxConnectionCount], succession.CloseReplaced)
	r.expectCloseReason(2, standbys[len(standbys)-maxConnectionCount+1], 0)
}
