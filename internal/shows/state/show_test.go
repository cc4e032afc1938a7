package state

import (
	"slices"
	"testing"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

func (r *testRegistry) endShow(endTime int64) {
	r.apply(Command{Show: testShow, End: &succession.End{Time: endTime, Message: "sold out"}})
}

func (r *testRegistry) expectSettings(expected shows.Settings) {
	r.t.Helper()
	if settings := r.GetShowInfo(testShow).Settings; settings != expected {
		r.t.Fatalf("settings = %+v, expected %+v", settings, expected)
	}
}

func TestCrashedPublisherIsAbsentFromItsLastFrame(t *testing.T) {
	r := newTestRegistry(t)
	report := r.publish(1, 1)
	r.setStatus(1, &report, succession.StatusSilent)
	r.advance(30 * second)
	report.Status = succession.StatusClosed
	r.report(1, report)
	r.advance(29 * second)
	r.expectEvents("live", "host_reconnecting")
	r.advance(second)
	r.expectEvents("ended host_absent")
	if r.advance(hour - second); r.GetShowInfo(testShow).State != control.ShowStateEnded {
		t.Fatalf("state = %v within an hour, expected ended", r.GetShowInfo(testShow).State)
	}
	if r.advance(second); r.GetStatistics().ShowCount != 0 || r.deadlines.Len() != 0 {
		t.Fatalf("statistics = %+v after an hour, expected no show", r.GetStatistics())
	}
}

func TestSilentPublisherThatStaysConnectedDoesNotEndItsShow(t *testing.T) {
	r := newTestRegistry(t)
	report := r.publish(1, 1)
	r.setStatus(1, &report, succession.StatusSilent)
	r.advance(2 * hour)
	r.setStatus(1, &report, succession.StatusSending)
	r.expectEvents("live", "host_reconnecting", "live")
}

func TestLostRelayEndsItsShowAfterAMinuteUnlessItsRegionIsSilent(t *testing.T) {
	for id, expected := range map[SessionID]struct {
		timeout int64
		event   string
	}{1: {absenceTimeout, "ended host_absent"}, 3: {unreachableTimeout, "ended region_unreachable"}} {
		r := newTestRegistry(t)
		r.publish(id, 1)
		r.advance(5 * second)
		r.apply(Command{ExpireSession: id})
		r.advance(expected.timeout - 6*second)
		if r.expectEvents("live", "host_reconnecting"); r.GetShowInfo(testShow).IsOriginUnreachable != (id == 3) {
			t.Fatalf("session %d: info = %+v", id, r.GetShowInfo(testShow))
		}
		r.advance(second)
		r.expectEvents(expected.event)
	}
}

func TestRelayThatIsLostTogetherWithAGatewayIsUnreachable(t *testing.T) {
	machine, zone := Node{Region: "eu", Address: "10.0.0.1:1"}, Node{Region: "eu", Zone: "a", Address: "10.0.0.1:1"}
	for name, test := range map[string]struct {
		relay, gateway Node
		// lead is the time from the gateway's loss to the relay's, and returnDelay that from the relay's loss to the gateway's return.
		lead, returnDelay, expectedTimeout int64
	}{
		"machine":               {machine, Node{Region: "eu", Address: "10.0.0.1:2"}, 2 * second, hour, unreachableTimeout},
		"zone":                  {zone, Node{Region: "eu", Zone: "a", Address: "10.0.0.2:1"}, 0, hour, unreachableTimeout},
		"gateway that returns":  {machine, machine, 0, 3 * minute, 3*minute + SessionTimeout.Microseconds() + maxReturnSpread},
		"reboot":                {machine, machine, 0, 30 * second, absenceTimeout},
		"earlier gateway crash": {zone, zone, unreachableTimeout, hour, absenceTimeout},
		"other machine":         {machine, Node{Region: "eu", Address: "10.0.0.2:1"}, 0, hour, absenceTimeout},
		"other zone":            {zone, Node{Region: "eu", Zone: "b", Address: "10.0.0.1:1"}, 0, hour, absenceTimeout},
		"other region":          {machine, Node{Region: "us", Address: "10.0.0.1:1"}, 0, hour, absenceTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			r, gateway := newTestRegistry(t), &test.gateway
			test.relay.Name, gateway.Name, gateway.Role = "relay", "gateway", gatewayRole
			r.reportNumber++
			r.apply(Command{Reports: &Reports{Session: 1, Number: r.reportNumber, Node: &test.relay}})
			r.apply(Command{Reports: &Reports{Session: 4, Number: 1, Node: gateway}})
			r.publish(1, 1)
			r.apply(Command{ExpireSession: 4})
			r.advance(test.lead)
			r.apply(Command{ExpireSession: 1})
			r.expectEvents("live", "host_reconnecting")
			for elapsed := second; elapsed < test.expectedTimeout-SessionTimeout.Microseconds(); elapsed += second {
				if r.advance(second); elapsed == test.returnDelay {
					r.apply(Command{Reports: &Reports{Session: 5, Number: 1, Node: gateway}})
				}
			}
			if r.expectEvents(); r.GetShowInfo(testShow).IsOriginUnreachable != (test.expectedTimeout == unreachableTimeout) {
				t.Errorf("info before the end = %+v", r.GetShowInfo(testShow))
			}
			r.advance(second)
			r.expectEvents("ended host_absent")
		})
	}
}

func TestRegionThatReturnsHasTimeToReport(t *testing.T) {
	r := newTestRegistry(t)
	r.publish(3, 1)
	r.apply(Command{ExpireSession: 3})
	r.advance(5 * minute)
	r.apply(Command{Reports: &Reports{Session: 4, Number: 1, Node: &Node{Name: "gateway", Region: "us"}}})
	r.advance(maxReturnSpread - second)
	r.expectEvents("live", "host_reconnecting")
	r.advance(2 * second)
	r.expectEvents("ended host_absent")
}

func TestShowThatRanWithoutTheRegistryGetsItsEvents(t *testing.T) {
	r := newTestRegistry(t)
	report := r.makeReport(1)
	r.setStatus(1, &report, succession.StatusClosed)
	r.report(1, report)
	r.advance(minute)
	r.expectEvents("live", "host_reconnecting", "ended host_absent")

	r = newTestRegistry(t)
	report = r.makeReport(1)
	r.endShow(r.now)
	r.expectEvents()
	r.setStatus(1, &report, succession.StatusClosed)
	r.expectEvents("live", "ended operator")

	// The name is used again, and that show has ended too before its first report arrives.
	r.advance(5 * second)
	next := r.makeReport(2)
	r.advance(3 * second)
	r.endShow(r.now)
	r.report(1, next)
	r.setStatus(1, &next, succession.StatusClosed)
	r.report(1, report)
	r.expectEvents("live", "ended operator")
}

func TestEndClosesEveryEarlierOfferAndCoveredToken(t *testing.T) {
	r := newTestRegistry(t)
	first, unreported := r.publish(1, 1), r.makeReport(2)
	unreported.Publisher.TokenIssuedAt += 3600
	end := succession.End{Time: r.now, Cutoff: r.now / second, Message: "sold out"}
	r.apply(Command{Show: testShow, End: &end})
	r.report(2, unreported)
	r.expectCloseReason(1, first, succession.CloseEnded)
	r.expectCloseReason(2, unreported, succession.CloseEnded)
	r.expectCloseReason(3, r.publish(3, 3), succession.CloseEnded)
	r.endShow(end.Time + 1)
	if event := r.expectEvents("live", "ended operator")[1]; event.Message != "sold out" || event.Subject != "seller-1" {
		t.Fatalf("event = %+v, expected the reason and the subject", event)
	}
	next := r.publish(1, 4)
	r.apply(Command{Show: testShow, End: &end})
	r.expectSource(next)
	r.expectEvents("live")
}

func TestReportedEndPrecedesTheClose(t *testing.T) {
	r := newTestRegistry(t)
	report := r.publish(1, 1)
	report.End = succession.End{Time: r.now}
	r.setStatus(1, &report, succession.StatusClosed)
	r.endShow(report.End.Time)
	r.expectEvents("live", "ended operator")
}

func TestLateEndPrecedesTheEventsOfTheNextShow(t *testing.T) {
	r := newTestRegistry(t)
	r.publish(1, 1)
	endTime := r.now
	r.advance(second)
	next := r.publish(2, 2)
	r.endShow(endTime)
	r.endShow(endTime)
	r.expectSource(next)
	if event := r.expectEvents("live", "ended operator", "host_reconnecting", "live")[1]; event.Subject != "seller-1" {
		t.Fatalf("event = %+v, expected the first publisher's subject", event)
	}
}

func TestBackendsSettingsOutrankClaimsUntilTheEnd(t *testing.T) {
	r := newTestRegistry(t)
	r.apply(Command{Show: testShow, Patch: &shows.SettingsPatch{PresentationDelayMillis: new(0)}})
	r.advance(24 * hour)
	report := r.makeReport(1)
	report.Publisher.Settings = shows.Settings{PresentationDelayMillis: 400, Record: true}
	r.report(1, report)
	r.expectSettings(shows.Settings{Record: true})
	r.apply(Command{Show: testShow, Patch: &shows.SettingsPatch{PresentationDelayMillis: new(500)}})
	r.apply(Command{Show: testShow, Patch: &shows.SettingsPatch{Record: new(false)}})
	r.setStatus(1, &report, succession.StatusClosed)
	r.advance(5 * hour)
	r.publish(1, 2)
	r.expectSettings(shows.Settings{PresentationDelayMillis: 500})
	r.endShow(r.now)
	r.publish(1, 3)
	r.expectSettings(shows.Settings{})
}

func TestLateEndKeepsOnlyTheSettingsThatFollowIt(t *testing.T) {
	r := newTestRegistry(t)
	r.apply(Command{Show: testShow, Patch: &shows.SettingsPatch{Record: new(true)}})
	endTime := r.now
	r.advance(second)
	r.apply(Command{Show: testShow, Patch: &shows.SettingsPatch{PresentationDelayMillis: new(500)}})
	r.endShow(endTime)
	r.expectSettings(shows.Settings{PresentationDelayMillis: 500})
	if r.advance(patchRetention); r.GetStatistics().ShowCount != 0 {
		t.Fatalf("statistics = %+v after a week, expected no show", r.GetStatistics())
	}
}

func TestVideoEventsHaveTheirOwnSequence(t *testing.T) {
	r := newTestRegistry(t)
	report := r.publish(1, 1)
	for _, hasStopped := range []bool{true, true, false} {
		report.HasVideoStopped = hasStopped
		r.report(1, report)
	}
	events := r.expectEvents("video_stopped", "video_resumed", "live")
	if events[1].Sequence != 0 || events[1].VideoSequence <= events[0].VideoSequence || events[0].ID == events[1].ID {
		t.Fatalf("events = %+v, expected rising video sequences, no sequence and distinct IDs", events)
	}
}

func TestListShowsHasPages(t *testing.T) {
	r := newTestRegistry(t)
	for _, name := range []string{"c", "a", "d", "b"} {
		report := r.makeReport(1)
		report.Show = name
		r.report(1, report)
	}
	r.apply(Command{Show: "aa", End: &succession.End{Time: r.now}})
	var names []string
	for _, info := range slices.Concat(r.ListShows("", 3), r.ListShows("c", 3)) {
		names = append(names, info.Show)
	}
	if !slices.Equal(names, []string{"a", "b", "c", "d"}) {
		t.Fatalf("names = %q, expected a to d", names)
	}
}

func TestOutboxDropsEventsAfterADay(t *testing.T) {
	r := newTestRegistry(t)
	for range 2 {
		r.apply(Command{PostEvent: &Event{ID: "recording-1", Type: "recording.ready"}})
	}
	if r.advance(eventLifetime - second); r.GetStatistics() != (Statistics{PendingEventCount: 1}) {
		t.Fatalf("statistics = %+v, expected one pending event", r.GetStatistics())
	}
	if r.advance(second); r.GetStatistics() != (Statistics{DroppedEventCount: 1}) {
		t.Fatalf("statistics = %+v, expected one dropped event", r.GetStatistics())
	}
}

func TestPublisherThatHasLeftADeadRegionEndsItsShowAsUsual(t *testing.T) {
	for token, duration := range map[succession.TokenDigest]int64{1: second, 2: hour} {
		r := newTestRegistry(t)
		r.publish(3, 1)
		r.apply(Command{ExpireSession: 3})
		moved := r.publish(1, token)
		r.advance(duration)
		r.setStatus(1, &moved, succession.StatusClosed)
		r.advance(absenceTimeout)
		r.expectEvents("live", "host_reconnecting", "live", "host_reconnecting", "ended host_absent")
	}
}

func TestSecondPublisherThatStopsDoesNotEndAShowBeyondAPartition(t *testing.T) {
	r := newTestRegistry(t)
	r.publish(3, 1)
	r.apply(Command{ExpireSession: 3})
	other := r.publish(1, 2)
	r.setStatus(1, &other, succession.StatusClosed)
	r.advance(9 * minute)
	r.expectEvents("live", "host_reconnecting", "live", "host_reconnecting")
	r.advance(minute)
	r.expectEvents("ended region_unreachable")
}

func TestNodeThatRestartsBeforeItsSessionExpiresIsNotLost(t *testing.T) {
	r := newTestRegistry(t)
	r.apply(Command{Reports: &Reports{Session: 4, Number: 1, Node: new(r.Sessions[3].Node)}})
	r.apply(Command{ExpireSession: 3})
	if nodes := r.ListNodes(r.now, "us"); len(nodes) != 1 || nodes[0].LossTime != 0 {
		t.Fatalf("nodes = %+v, expected one with an open session", nodes)
	}
}
