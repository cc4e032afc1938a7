// Package webhook tells the app's backend when a show's state changes.
//
// Every gateway of the origin's region derives the same events from the origin's announcements and from gossip, so
// no event depends on the origin or on one gateway. journal/show-state-and-cues.md gives the reasons.
package webhook

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	tickInterval = 500 * time.Millisecond
	// absenceDelay lets an operator's end of the show arrive, which may be why the origin has closed the host.
	absenceDelay = time.Second
	// showRetention exceeds the time for which an origin repeats an ended record.
	showRetention = time.Minute
	// sequencesPerGeneration keeps a sequence below 2^53, so that JavaScript reads it exactly.
	sequencesPerGeneration = 1000
	// statesPerCycle counts live, host_reconnecting and ended.
	statesPerCycle = 3
	maxCycle       = sequencesPerGeneration/statesPerCycle - 1
)

// The values of Event.Reason.
const (
	ReasonOperator   = "operator"
	ReasonHostAbsent = "host_absent"
)

// Event is one change of a show's state.
type Event struct {
	Show  string            `json:"show"`
	State control.ShowState `json:"-"`
	// Sequence orders the events of a show across gateways and regions.
	Sequence uint64 `json:"sequence"`
	// Reason is set for control.ShowStateEnded.
	Reason string `json:"reason,omitempty"`
}

// ID is the same on every gateway. It omits the show's name, because a webhook-id must not contain a full stop.
func (e Event) ID() string {
	return fmt.Sprintf("msg_%016x_%d", rendezvous.HashShow(e.Show), e.Sequence)
}

// Tracker derives the events of the shows whose origin is in a gateway's region.
type Tracker struct {
	members     membership.Region
	isShowEnded origin.EndCheck
	emitEvent   func(Event)

	mutex sync.Mutex
	shows map[string]*trackedShow
	// hasSeenOtherGateway means that another gateway reports the shows while this one is cut off.
	hasSeenOtherGateway bool
}

// trackedShow is one generation of a show.
type trackedShow struct {
	record origin.CachedRecord
	// state is that of the latest event.
	state control.ShowState
	// cycle counts the generation's returns to live, as after a pause of its origin.
	cycle uint64
	// absenceTime is when the host's absence was confirmed, or zero. Silence confirms nothing, because this gateway
	// may be the node that is cut off or paused.
	absenceTime            time.Time
	messageTime, watchTime time.Time
}

// NewTracker returns a Tracker that already calls emitEvent, which must not block.
func NewTracker(members membership.Region, isShowEnded origin.EndCheck, emitEvent func(Event)) *Tracker {
	t := &Tracker{members: members, isShowEnded: isShowEnded, emitEvent: emitEvent, shows: map[string]*trackedShow{}}
	membership.HandleJSON(members, membership.KindOriginAnnouncement, t.handleAnnouncement)
	membership.HandleJSON(members, membership.KindOriginAnswer, t.handleAnnouncement)
	return t
}

// Run notices absent hosts until ctx ends.
func (t *Tracker) Run(ctx context.Context) {
	periodic.Run(ctx, tickInterval, func() { t.updateShows(time.Now()) })
}

func (t *Tracker) handleAnnouncement(now time.Time, received origin.Announcement) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	show := t.shows[received.Show]
	if show == nil || received.CompareVersion(&show.record.Record) > 0 {
		if show != nil && show.state == control.ShowStateLive {
			// The host has returned before gossip found its origin dead.
			t.setState(show, control.ShowStateHostReconnecting, "")
		}
		show = &trackedShow{}
		t.shows[received.Show] = show
	}
	show.record.MergeAnnouncement(now, received)
	show.messageTime = now
	t.updateShow(now, show, true)
}

func (t *Tracker) updateShows(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	gatewayCount := len(rankGateways(t.members, ""))
	t.hasSeenOtherGateway = t.hasSeenOtherGateway || gatewayCount > 1
	isCutOff := t.hasSeenOtherGateway && gatewayCount == 1
	areAllRelaysDown := gatewayCount == len(t.members.GetSnapshot().Members) && !isCutOff
	for name, show := range t.shows {
		t.updateShow(now, show, areAllRelaysDown)
		isIdle := show.state == control.ShowStateUnknown || show.state == control.ShowStateEnded
		if isIdle && now.Sub(show.messageTime) > showRetention {
			delete(t.shows, name)
		}
	}
}

// updateShow takes an absence as confirmed if isCurrent, which means that no relay has newer information.
func (t *Tracker) updateShow(now time.Time, show *trackedShow, isCurrent bool) {
	record := &show.record
	isLive := record.IsLive(now) && t.members.GetSnapshot().FindMember(record.Origin.Relay) != nil
	switch {
	case record.Origin.Region != t.members.GetSelf().Region: // That region's gateways report it.
	case show.state == control.ShowStateUnknown && !isLive:
	case record.IsEndedByOperator(t.isShowEnded):
		show.cycle = maxCycle
		t.setState(show, control.ShowStateEnded, ReasonOperator)
	case isLive:
		show.absenceTime = time.Time{}
		if show.state > control.ShowStateLive {
			show.cycle = min(show.cycle+1, maxCycle)
		}
		t.setState(show, control.ShowStateLive, "")
	case show.state != control.ShowStateEnded:
		if isCurrent && show.absenceTime.IsZero() {
			show.absenceTime = now
		}
		t.reportAbsence(now, show)
	}
}

func (t *Tracker) reportAbsence(now time.Time, show *trackedShow) {
	if now.Sub(show.watchTime) >= origin.RefreshInterval {
		show.watchTime = now
		// The answer confirms the absence, or names a new origin in another region.
		origin.WatchRecord(t.members, show.record.Show)
	}
	switch absence := now.Sub(show.absenceTime); {
	case show.absenceTime.IsZero():
	case absence >= origin.AbsenceTimeout:
		t.setState(show, control.ShowStateEnded, ReasonHostAbsent)
	case absence >= absenceDelay:
		t.setState(show, control.ShowStateHostReconnecting, "")
	}
}

func (t *Tracker) setState(show *trackedShow, state control.ShowState, reason string) {
	if state == show.state {
		return
	}
	show.state = state
	index := show.cycle*statesPerCycle + uint64(state-control.ShowStateLive)
	sequence := uint64(show.record.Generation)*sequencesPerGeneration + index
	t.emitEvent(Event{Show: show.record.Show, State: state, Sequence: sequence, Reason: reason})
}

func rankGateways(members membership.Region, show string) []*membership.Member {
	isGateway := func(member *membership.Member) bool { return member.Role == membership.RoleGateway }
	return rendezvous.HashShow(show).RankMembers(members.GetSnapshot().Members, rendezvous.AllRanks, isGateway)
}
