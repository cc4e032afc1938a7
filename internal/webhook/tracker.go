// Package webhook tells the app's backend when a show's state changes.
//
// Every gateway of the origin's region derives the same events from the origin's announcements and from gossip, and
// adds them to the show log. A gateway that restarts continues from that log, and so do the gateways of other regions
// if no event follows. So no event depends on the origin, on a gateway or on a region. journal/show-state-and-cues.md
// and journal/show-log.md give the reasons.
package webhook

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	tickInterval = 500 * time.Millisecond
	// absenceDelay lets an operator's end of the show arrive, which may be why the origin has closed the host.
	absenceDelay = time.Second
	// remoteDelay is the time that the origin's region has to derive or deliver an event before another region does.
	// It covers two announcements between regions.
	remoteDelay = 2 * origin.RemoteRefreshInterval
	// showRetention exceeds the time for which an origin repeats an ended record.
	showRetention = time.Minute
	// eventLifetime outlasts a night's outage of the backend.
	eventLifetime = 24 * time.Hour
	// maxWatchesPerTick takes less than a fifth of the gossip send queue.
	maxWatchesPerTick = 500
)

// The values of showlog.Event.Reason.
const (
	ReasonOperator   = "operator"
	ReasonHostAbsent = "host_absent"
)

// TrackerOptions configures a Tracker. Its functions must not block.
type TrackerOptions struct {
	Members     membership.Region
	Log         *showlog.Log
	IsShowEnded origin.EndCheck
	// IsRegionIsolated is RegionProbe.IsIsolated.
	IsRegionIsolated func() bool
}

// Tracker derives the events of the shows whose origin is in a gateway's region, and of the log's open shows.
type Tracker struct {
	TrackerOptions
	region string

	mutex sync.Mutex
	shows map[string]*trackedShow
	// hasSeenOtherGateway means that another gateway reports the shows while this one is cut off.
	hasSeenOtherGateway bool
	// hasSeenRelay is false while a gateway that has just started knows no other member.
	hasSeenRelay bool
	// watchCount counts the watches of the current tick.
	watchCount int
}

// NewTracker returns a Tracker that already adds events to options.Log.
func NewTracker(options TrackerOptions) *Tracker {
	t := &Tracker{TrackerOptions: options, region: options.Members.GetSelf().Region, shows: map[string]*trackedShow{}}
	membership.HandleJSON(t.Members, membership.KindOriginAnnouncement, t.handleAnnouncement)
	membership.HandleJSON(t.Members, membership.KindOriginAnswer, t.handleAnnouncement)
	return t
}

// Run notices absent hosts until ctx ends.
func (t *Tracker) Run(ctx context.Context) {
	periodic.Run(ctx, tickInterval, func() { t.updateShows(time.Now()) })
}

// getOrCreateShow returns the show, continued from the log.
func (t *Tracker) getOrCreateShow(now time.Time, name string) *trackedShow {
	show := t.shows[name]
	if show == nil {
		show = &trackedShow{}
		t.shows[name] = show
	}
	show.adoptEvent(now, name, t.Log.FindLatestEvent(now, name))
	return show
}

func (t *Tracker) handleAnnouncement(now time.Time, received origin.Announcement) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	show := t.getOrCreateShow(now, received.Show)
	if received.CompareVersion(&show.record.Record) > 0 {
		if show.state == control.ShowStateLive {
			// The host has returned before gossip found its origin dead.
			t.setState(now, show, control.ShowStateHostReconnecting, "")
		}
		*show = trackedShow{isOpen: show.isOpen}
	}
	show.record.MergeAnnouncement(now, received)
	show.messageTime = now
	t.updateShow(now, show, true)
}

func (t *Tracker) updateShows(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watchCount = 0
	gatewayCount := len(rankGateways(t.Members, ""))
	hasRelay := gatewayCount < len(t.Members.GetSnapshot().Members)
	t.hasSeenRelay = t.hasSeenRelay || hasRelay
	t.hasSeenOtherGateway = t.hasSeenOtherGateway || gatewayCount > 1
	isCutOff := t.hasSeenOtherGateway && gatewayCount == 1
	areAllRelaysDown := t.hasSeenRelay && !hasRelay && !isCutOff
	for _, name := range t.Log.ListOpenShows() {
		if t.shows[name] == nil {
			t.shows[name] = &trackedShow{}
		}
	}
	for name := range t.shows {
		show := t.getOrCreateShow(now, name)
		t.updateShow(now, show, areAllRelaysDown && !t.isRemote(show))
		isIdle := show.state == control.ShowStateUnknown || show.state == control.ShowStateEnded || t.isRemote(show)
		if isIdle && !show.isOpen && now.Sub(show.messageTime) > showRetention {
			delete(t.shows, name)
		}
	}
}

func (t *Tracker) isRemote(show *trackedShow) bool { return show.record.Origin.Region != t.region }

// updateShow takes an absence as confirmed if isCurrent, which means that no relay has newer information.
func (t *Tracker) updateShow(now time.Time, show *trackedShow, isCurrent bool) {
	record := &show.record
	isLive := show.hasLiveRecord(now)
	var delay time.Duration
	if t.isRemote(show) {
		delay = remoteDelay
	} else if t.Members.GetSnapshot().FindMember(record.Origin.Relay) == nil {
		isLive = false
	}
	switch {
	case show.cycle == finalCycle:
	case show.state == control.ShowStateUnknown && !isLive && !show.isOpen:
	case record.IsEndedByOperator(t.IsShowEnded):
		show.operatorEndTime = cmp.Or(show.operatorEndTime, now)
		if now.Sub(show.operatorEndTime) >= delay {
			show.cycle = finalCycle
			t.setState(now, show, control.ShowStateEnded, ReasonOperator)
		}
	case isLive:
		t.reportHost(now, show)
	case show.state == control.ShowStateEnded:
	case t.isRemote(show) && t.IsRegionIsolated():
		show.confirmTime = time.Time{}
	default:
		if isCurrent {
			show.confirmTime = cmp.Or(show.confirmTime, now)
			show.absenceTime = cmp.Or(show.absenceTime, now)
		}
		t.watchRecord(now, show)
		t.reportAbsence(now, show, delay)
	}
}

func (t *Tracker) reportHost(now time.Time, show *trackedShow) {
	// Another region only retracts the absence that a region other than the origin's has reported.
	isLeftToOrigin := show.state == control.ShowStateUnknown || show.reporterRegion == show.record.Origin.Region
	switch {
	case show.state == control.ShowStateLive:
		show.clearAbsence()
		t.renewEvent(now, show)
	case t.isRemote(show) && isLeftToOrigin:
		show.absenceTime, show.confirmTime = time.Time{}, time.Time{}
	default:
		show.clearAbsence()
		if show.state != control.ShowStateUnknown {
			show.cycle = min(show.cycle+1, finalCycle-1)
		}
		t.setState(now, show, control.ShowStateLive, "")
	}
}

// renewEvent keeps a show that runs for days open in the log.
func (t *Tracker) renewEvent(now time.Time, show *trackedShow) {
	latest := t.Log.FindLatestEvent(now, show.record.Show)
	if latest != nil && latest.IsExpired(now.Add(eventLifetime/2)) {
		renewed := *latest
		renewed.Expiry = now.Add(eventLifetime).UnixMilli()
		t.Log.PublishEntry(showlog.Entry{Show: show.record.Show, Event: &renewed})
	}
}

// watchRecord asks the directory, whose answer confirms an absence or names the origin. One gateway of each region
// asks for a show of another region.
func (t *Tracker) watchRecord(now time.Time, show *trackedShow) {
	if now.Sub(show.watchTime) < origin.RefreshInterval || t.watchCount >= maxWatchesPerTick {
		return
	}
	show.watchTime = now
	if !t.isRemote(show) || findOwnRank(t.Members, show.record.Show) == 0 {
		t.watchCount++
		origin.WatchRecord(t.Members, show.record.Show)
	}
}

func (t *Tracker) reportAbsence(now time.Time, show *trackedShow, delay time.Duration) {
	switch {
	case show.confirmTime.IsZero() || now.Sub(show.confirmTime) < absenceDelay+delay:
	case now.Sub(show.absenceTime) >= origin.AbsenceTimeout+delay:
		t.setState(now, show, control.ShowStateEnded, ReasonHostAbsent)
	default:
		t.setState(now, show, control.ShowStateHostReconnecting, "")
	}
}

func (t *Tracker) setState(now time.Time, show *trackedShow, state control.ShowState, reason string) {
	if state == show.state {
		return
	}
	show.state = state
	show.reporterRegion = t.region
	event := &showlog.Event{
		Sequence: show.sequence(), State: state, Reason: reason, ReporterRegion: t.region, Origin: show.record.Origin,
		Time: now.UnixMilli(), Expiry: now.Add(eventLifetime).UnixMilli(),
	}
	if host := show.record.Host; host != nil {
		event.TokenIssuedAt = host.TokenIssuedAt
	}
	t.Log.PublishEntry(showlog.Entry{Show: show.record.Show, Event: event})
}

func rankGateways(members membership.Region, show string) []*membership.Member {
	isGateway := func(member *membership.Member) bool { return member.Role == membership.RoleGateway }
	return rendezvous.HashShow(show).RankMembers(members.GetSnapshot().Members, rendezvous.AllRanks, isGateway)
}

// findOwnRank returns how many gateways rank above this one for show.
func findOwnRank(members membership.Region, show string) int {
	return rendezvous.HashShow(show).FindRank(rankGateways(members, show), members.GetSelf().ID)
}
