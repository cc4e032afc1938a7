package origin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// This file applies the rules for guests, which need only the routes. See journal/guests.md.

// ErrTooManyGuests is the refusal of a guest beyond the limit.
var ErrTooManyGuests = fmt.Errorf("the parent show has %d guests, which is the limit", shows.MaxGuestCount)

var (
	errParentIsGuest = errors.New("the parent show is itself a guest, and a guest cannot have guests")
	errHasGuests     = errors.New("the show has guests, so it cannot be a guest")
)

// ListGuestRoutes returns the guests that hold one of parent's positions, oldest first. hasHadGuests is that of
// route.Table.ListGuests.
func ListGuestRoutes(now time.Time, routes *route.Table, findEnd EndLookup, parent string) (_ []route.Entry, hasHadGuests bool) {
	guests, hasHadGuests := routes.ListGuests(now, parent)
	guests = slices.DeleteFunc(guests, func(guest route.Entry) bool { return findEnd.isEnded(guest.Show, parent, guest.TokenIssuedAt) })
	return guests[:min(len(guests), shows.MaxGuestCount)], hasHadGuests
}

// DescribeGuests returns the list that players get, which omits the silent guests.
func DescribeGuests(routes []route.Entry) (guests []shows.Guest) {
	for _, entry := range routes {
		if !entry.IsSilent {
			guests = append(guests, shows.Guest{Show: entry.Show, Subject: entry.Subject})
		}
	}
	return guests
}

// isEnded reports whether an end of show, or of its parent if that is not empty, covers the iat claim issuedAt.
func (findEnd EndLookup) isEnded(show, parent string, issuedAt int64) bool {
	_, isEnded := findEnd(show, issuedAt)
	if !isEnded && parent != "" {
		_, isEnded = findEnd(parent, issuedAt)
	}
	return isEnded
}

// CheckGuest returns why show cannot be a guest of parent now, or nil. Any goroutine may call it.
func (r *Relay) CheckGuest(now time.Time, show, parent string) error {
	if r.Routes.FindLiveParent(parent) != "" {
		return errParentIsGuest
	}
	if guests, _ := ListGuestRoutes(now, r.Routes, r.FindEnd, show); len(guests) > 0 {
		return errHasGuests
	}
	if !r.hasGuestPosition(now, show, parent) {
		return ErrTooManyGuests
	}
	return nil
}

// hasGuestPosition reports whether show holds one of parent's positions, or one is free. Of guests that have started
// together, every origin counts the same as the latest.
func (r *Relay) hasGuestPosition(now time.Time, show, parent string) bool {
	guests, _ := ListGuestRoutes(now, r.Routes, r.FindEnd, parent)
	return len(guests) < shows.MaxGuestCount || slices.ContainsFunc(guests, func(guest route.Entry) bool { return guest.Show == show })
}

// refuseExcessGuests closes the publications whose parent has no position for them.
func (s *Source) refuseExcessGuests(now time.Time) {
	for _, p := range slices.Backward(s.publications) {
		if parent := p.report.Publisher.Parent; parent != "" && !s.mustClose(p) && !s.relay.hasGuestPosition(now, s.route.Show, parent) {
			s.removePublication(now, p, StateRefused)
		}
	}
}

// findExitReason returns "" unless the publication, which enters the final state, is a guest.
func (p *Publication) findExitReason(state State) string {
	publisher := &p.report.Publisher
	if publisher.Parent == "" {
		return ""
	}
	switch _, isParentEnded := p.source.relay.FindEnd(publisher.Parent, publisher.TokenIssuedAt); {
	case isParentEnded:
		return succession.ExitParentEnded
	case state == StateRefused:
		return succession.ExitLimit
	default:
		return succession.ExitDisconnected
	}
}

// describeGuest completes next, which follows previous, if it has a Parent.
func describeGuest(next, previous *route.Route, subject string) {
	if next.Parent == "" {
		return
	}
	if next.LinkGeneration = next.Generation; previous.Parent == next.Parent && !previous.HasEnded {
		next.LinkGeneration = previous.LinkGeneration
	}
	if len(subject) <= shows.MaxGuestSubjectSize {
		next.Subject = subject
	}
}

// inheritSettings returns those of parent's latest route, or settings if parent is empty or has none.
func (s *Source) inheritSettings(parent string, settings shows.Settings) shows.Settings {
	if parent != "" {
		if entry := s.relay.Routes.Find(parent); entry.Generation != 0 {
			return entry.Settings
		}
	}
	return settings
}

// updateGuests gives the active publication the guests of its show, or of its parent.
func (s *Source) updateGuests(now time.Time) {
	p, show := s.active, s.route.Show
	if s.route.Parent != "" {
		show = s.route.Parent
	}
	routes, hasHadGuests := ListGuestRoutes(now, s.relay.Routes, s.relay.FindEnd, show)
	if !hasHadGuests {
		return
	}
	guests := DescribeGuests(routes)
	firstRevision := uint64(s.route.Generation)
	if previous := p.guests.Load(); previous != nil && slices.Equal(*previous, guests) && p.guestRevision >= firstRevision {
		return
	}
	p.guests.Store(&guests)
	// The next generation exceeds this one by more than the number of changes that fit into its duration.
	p.guestRevision = max(p.guestRevision+1, firstRevision)
	if s.route.Parent == "" {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.guestWriter.SetGuests(p.guestRevision, guests)
	}
}

// GetGuests returns the guests of the publication's show or of its parent, or nil if that has had none. The pointer
// changes when the list does.
func (p *Publication) GetGuests() *[]shows.Guest { return p.guests.Load() }
