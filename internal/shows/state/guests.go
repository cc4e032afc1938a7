package state

import (
	"cmp"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// A show whose latest publisher has a parent goes through the same states as any other. Only its events differ.

// The types of a guest's events, and the reasons of TypeGuestLeft besides those of succession.Report.ExitReason.
const (
	TypeGuestJoined = "guest.joined"
	TypeGuestLeft   = "guest.left"

	ReasonRemoved  = "removed"
	ReasonReplaced = "replaced"
	ReasonTimeout  = "timeout"
)

// addGuestEvent follows a change of a guest's state from previous. A guest is on exactly while it is live.
func (s *State) addGuestEvent(sh *show, previous control.ShowState, event Event) {
	switch {
	case sh.State == control.ShowStateLive:
		event.Type = TypeGuestJoined
	case previous != control.ShowStateLive:
		return
	case event.Reason == ReasonOperator:
		event.Type, event.Reason = TypeGuestLeft, ReasonRemoved
	default:
		event.Type, event.Reason = TypeGuestLeft, cmp.Or(sh.ExitReason, ReasonTimeout)
	}
	event = completeEvent(sh, event)
	event.Show, event.Guest, event.GuestSequence, event.Sequence = sh.Live.Parent, sh.Name, event.Sequence, 0
	s.addEvent(event)
}

// recordGuestExit notes why the guest that is on air has closed its connection, for the event that may follow.
func (sh *show) recordGuestExit(report *succession.Report) {
	if report.Status == succession.StatusClosed && report.Publisher.ID == sh.Live.ID {
		sh.ExitReason = report.ExitReason
	}
}

// endBeforeGuest ends a show of its own whose name a guest has taken, because none of its events would follow.
func (s *State) endBeforeGuest(sh *show, next succession.Publisher) {
	if next.Parent != "" && sh.Live.Parent == "" && sh.State == control.ShowStateHostReconnecting {
		s.setState(sh, control.ShowStateEnded, ReasonHostAbsent)
	}
}
