package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/liverelay/liverelay/internal/shows/succession"
)

func (r *testRegistry) publishGuest(token succession.TokenDigest, parent string) succession.Report {
	report := r.makeReport(token)
	report.Publisher.Parent = parent
	r.report(1, report)
	r.advance(second)
	return report
}

func (r *testRegistry) expectGuestEvents(expected ...string) {
	r.t.Helper()
	var actual []string
	for serial, event := r.FindEvent(0); event != nil; serial, event = r.FindEvent(0) {
		if isOfGuest := event.Show != testShow; isOfGuest != (event.Guest == testShow && event.Sequence == 0 && event.GuestSequence != 0) {
			r.t.Errorf("event = %+v, expected a guest and its sequence exactly in a parent's events", event)
		}
		actual = append(actual, fmt.Sprint([]string{event.Type, event.Show, event.Subject, event.Reason}))
		r.apply(Command{AcknowledgeEvents: []Serial{serial}})
	}
	if !slices.Equal(actual, expected) {
		r.t.Fatalf("events = %q, expected %q", actual, expected)
	}
}

func TestGuestHasOnlyItsParentsEvents(t *testing.T) {
	r := newTestRegistry(t)
	guest := r.publishGuest(1, "host")
	guest.HasVideoStopped = true
	r.setStatus(1, &guest, succession.StatusSending)
	r.expectGuestEvents("[guest.joined host seller-1 ]")
	if listed := r.ListShows("", 10); len(listed) != 0 {
		t.Errorf("shows = %+v, expected none", listed)
	}
	r.setStatus(1, &guest, succession.StatusSilent)
	r.setStatus(1, &guest, succession.StatusSending)
	r.expectGuestEvents("[guest.left host seller-1 timeout]", "[guest.joined host seller-1 ]")

	moved := r.reconnect(2, guest)
	guest.ExitReason = succession.ExitDisconnected
	r.setStatus(1, &guest, succession.StatusClosed)
	r.expectGuestEvents()
	moved.ExitReason = succession.ExitParentEnded
	r.setStatus(2, &moved, succession.StatusClosed)
	r.advance(2 * absenceTimeout)
	r.expectGuestEvents("[guest.left host seller-1 parent_ended]")

	r.publishGuest(2, "host")
	r.apply(Command{Show: testShow, End: &succession.End{Time: r.now}})
	r.expectGuestEvents("[guest.joined host seller-2 ]", "[guest.left host seller-2 removed]")
}

func TestReusedNameEndsItsEarlierRole(t *testing.T) {
	r := newTestRegistry(t)
	r.publishGuest(1, "")
	r.publishGuest(2, "first")
	r.publishGuest(3, "second")
	r.publishGuest(4, "")
	r.expectGuestEvents("[show.live shoes seller-1 ]", "[show.host_reconnecting shoes seller-1 ]", "[show.ended shoes seller-1 host_absent]",
		"[guest.joined first seller-2 ]", "[guest.left first seller-2 replaced]",
		"[guest.joined second seller-3 ]", "[guest.left second seller-3 replaced]", "[show.live shoes seller-4 ]")
}

func TestGuestThatWasRefusedBeforeItsStartHasNoEvent(t *testing.T) {
	r := newTestRegistry(t)
	guest := r.makeReport(1)
	guest.Publisher.Parent, guest.ExitReason = "host", succession.ExitLimit
	r.setStatus(1, &guest, succession.StatusClosed)
	r.expectGuestEvents()
}
