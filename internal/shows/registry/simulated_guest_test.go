package registry_test

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/shows/state"
)

// guestParents are the parent claims of the guest show's encoders, in turn.
var guestParents = [...]string{"first", "first", "second", ""}

// changeGuestShow acts about every 4 s. The first encoder runs undisturbed for a while, so that there is always an event.
func (s *simulation) changeGuestShow() {
	show, elapsed := s.guestShow, s.now.Sub(s.startTime)
	if len(show.encoders) == 0 {
		show.encoders = []*encoder{{relayIndex: faultyRelayCount, usesReconnect: true}}
		show.encoders[0].publisher.Token = 1
	} else if elapsed > 10*time.Second && show.random.IntN(80) == 0 {
		s.changeShow(show.random, show, s.now.Add(min(time.Duration(show.random.Int64N(int64(20*time.Second))), faultDuration-elapsed)))
	}
	for index, e := range show.encoders {
		e.publisher.Parent = guestParents[index%len(guestParents)]
	}
}

// checkGuestEvents replays the events of the guest show's name as a backend does. It must be on in at most one role at a
// time, and at the end in that of its source.
func (s *simulation) checkGuestEvents(eventsByID map[string]state.Event) {
	show := s.guestShow
	events := slices.DeleteFunc(slices.Collect(maps.Values(eventsByID)), func(event state.Event) bool {
		return cmp.Or(event.Guest, event.Show) != show.name || event.VideoSequence != 0
	})
	slices.SortFunc(events, func(a, b state.Event) int { return cmp.Compare(a.Sequence+a.GuestSequence, b.Sequence+b.GuestSequence) })
	presentParent, ownState := "", "show.ended"
	for _, event := range events {
		isValid := presentParent == ""
		switch event.Type {
		case state.TypeGuestJoined:
			isValid, presentParent = isValid && ownState == "show.ended", event.Show
		case state.TypeGuestLeft:
			isValid, presentParent = presentParent == event.Show && event.Reason != "", ""
		default:
			// The late end of a publisher that was never on air is dated before the next one.
			isValid, ownState = isValid || event.Reason == state.ReasonOperator, event.Type
		}
		if !isValid || (event.Guest != "") != (event.Sequence == 0) {
			s.fail("event %+v does not follow from the earlier ones of %+v", event, events)
		}
	}
	expectedParent, expectedState := "", "show.ended"
	if s.checkPublishers(show) && s.failure == nil {
		if expectedParent = show.feeds[0].route.connection.Publisher.Parent; expectedParent == "" {
			expectedState = "show.live"
		}
	}
	if presentParent != expectedParent || ownState != expectedState || len(events) == 0 {
		s.fail("after %d events the guest show is %s with parent %q, expected %s with %q", len(events), ownState, presentParent, expectedState, expectedParent)
	}
}
