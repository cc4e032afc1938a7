// Package webhook tells the app's backend when a show's state changes.
//
// Every gateway of the origin's region derives the same events from the origin's announcements and from gossip, and
// adds them to the show log. A gateway that restarts continues from that log, and so do the gateways of other regions
// if no event follows. So no event depends on the origin, on a gateway or on a region. journal/show-state-and-cues.md
// and journal/show-log.md give the reasons.
//
// A gateway infers an absence from silence only while it has contact with its region. partition.go has the rules for
// two sides that both reach the backend.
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
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	tickInterval = 500 * time.Millisecond
	// absenceDelay lets an operator's end of the show arrive, which may be why the origin has closed the host.
	absenceDelay = time.Second
	// confirmationLifetime lasts until the answer to the next watch. A gateway that does not watch a show cannot tell
	// whether its absence continues.
	confirmationLifetime = origin.RefreshInterval + 2*tickInterval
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

// Contact is the part of *isolation.ContactMonitor that a Tracker uses.
type Contact interface {
	HasContact() bool
	GetLossTime() time.Time
	HasLostGateway() bool
}

// TrackerOptions configures a Tracker. Its functions must not block.
type TrackerOptions struct {
	Members     membership.Region
	Log         *showlog.Log
	IsShowEnded origin.EndCheck
	// FindEndTime returns the time of an operator's latest end of show.
	FindEndTime func(show string) time.Time
	Contact     Contact
	Regions     *RegionProbe
	// HasRestoredGatewayDeparture is that of isolation.DepartureFile. It may be stale, so only operators' ends use it.
	HasRestoredGatewayDeparture func() bool
}

// Tracker derives the events of the shows whose origin is in a gateway's region, and of the log's open shows.
type Tracker struct {
	TrackerOptions
	region string

	mutex sync.Mutex
	shows map[string]*trackedShow
	// regionSeparations has an item for each other region.
	regionSeparations map[string]separation
	// silenceTime is since when a gateway of this region or another region has been silent, or zero.
	silenceTime time.Time
	// hasSeenRelay is false while a gateway that has just started knows no other member.
	hasSeenRelay bool
	// hasRestoredEnds is set by restoreProvisionalEnds.
	hasRestoredEnds bool
	// watchCount counts the watches of the current tick.
	watchCount int
}

// NewTracker returns a Tracker that already adds events to options.Log.
func NewTracker(options TrackerOptions) *Tracker {
	t := &Tracker{
		TrackerOptions: options, region: options.Members.GetSelf().Region,
		shows: map[string]*trackedShow{}, regionSeparations: map[string]separation{},
	}
	membership.HandleJSON(t.Members, membership.KindOriginAnnouncement, t.handleAnnouncement)
	membership.HandleJSON(t.Members, membership.KindOriginAnswer, t.handleAnnouncement)
	membership.HandleJSON(t.Members, membership.KindPastHost, t.handlePastHost)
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
	isLive := !received.Ended && received.Lifetime > 0
	if !isLive && received.Generation > show.record.Generation && received.Generation <= show.getSequenceBase() {
		// The host of received has gone, and the latest event is later than its start.
		t.updateShow(now, show, true)
		return
	}
	if received.CompareVersion(&show.record.Record) > 0 {
		next := trackedShow{isOpen: show.isOpen}
		next.mergeAnnouncement(now, received)
		if show.isOpen && show.record.IsEndedByOperator(t.IsShowEnded) && !received.IsEndedByOperator(t.IsShowEnded) {
			// The next show has started before any gateway has reported the end.
			show.raiseSequenceBase(pickBaseOfPastEnd(t.FindEndTime(received.Show), show.record.Generation, received.Generation))
			t.reportOperatorEnd(now, show)
		} else if show.state == control.ShowStateLive {
			// The host has returned before gossip found its origin dead. Each side of a partition can have its own next
			// generation, and so its own time for this event.
			show.raiseSequenceBase(received.Generation - 1)
			t.publishEvent(now, show, control.ShowStateHostReconnecting, "", pickStartTime(now, &next.record))
		}
		*show = next
		show.adoptEvent(now, received.Show, t.Log.FindLatestEvent(now, received.Show))
	}
	show.mergeAnnouncement(now, received)
	if isLive {
		t.reportNewerGeneration(now, show, &received)
	}
	t.updateShow(now, show, true)
}

// reportNewerGeneration makes an origin that announces received raise its generation above that of the latest event,
// whose host has gone. Only the log may still know that generation, and it would hide all events of the live host.
func (t *Tracker) reportNewerGeneration(now time.Time, show *trackedShow, received *origin.Announcement) {
	record := &show.record
	hasHostGone := show.state != control.ShowStateLive && show.state != control.ShowStateUnknown && !record.IsLive(now)
	// A gateway of an earlier release takes a live host's raised base for a generation whose host has gone.
	isBelowBase := show.state == control.ShowStateLive && received.Generation == record.Generation &&
		record.Generation < show.raisedBase
	if received.Origin.Region == t.region && (hasHostGone && received.Generation < record.Generation || isBelowBase) {
		t.requestNewGeneration(show, received.Origin.Relay)
	}
}

// requestNewGeneration makes the origin relay raise its generation above the sequence base of show.
func (t *Tracker) requestNewGeneration(show *trackedShow, relay ids.RelayID) {
	record, base := &show.record, show.getSequenceBase()
	newer := origin.Announcement{ExpiredDuration: origin.AbsenceTimeout, Record: origin.Record{
		Show: record.Show, Generation: base, Origin: record.Origin,
		PositionLimit: max(record.PositionLimit, media.Position(base)+1),
	}}
	if base > record.Generation {
		newer.Origin.Relay = 0 // An origin would announce the end of a record that names it.
	}
	t.Members.SendMessage(relay, membership.KindOriginAnswer, membership.EncodeJSON(newer))
}

func (t *Tracker) updateShows(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watchCount = 0
	hasRelay := len(rankGateways(t.Members, "")) < len(t.Members.GetSnapshot().Members)
	t.hasSeenRelay = t.hasSeenRelay || hasRelay
	areAllRelaysDown := t.hasSeenRelay && !hasRelay
	for _, name := range t.Log.ListOpenShows() {
		if t.shows[name] == nil {
			t.shows[name] = &trackedShow{}
		}
		if !t.hasRestoredEnds {
			t.getOrCreateShow(now, name).mayHaveBeenPartitioned = true // Gossip forgets a lost gateway at a restart.
		}
	}
	t.restoreProvisionalEnds(now)
	t.updateRegionSeparations(now)
	t.updateSilenceTime(now)
	t.restoreEndedShows(now)
	for name := range t.shows {
		show := t.getOrCreateShow(now, name)
		t.updateShow(now, show, areAllRelaysDown && !t.isRemote(show))
		t.updateLocalSeparation(now, show)
		t.outrankInference(now, show)
		isIdle := show.state == control.ShowStateUnknown || show.state == control.ShowStateEnded || t.isRemote(show)
		// An origin can return to gossip before its announcement arrives, and may be gone again at once.
		isSettling := show.missingTime.IsZero() && !show.separation.startTime.IsZero()
		isRepeating := t.repeatInferredEnd(now, show)
		if isIdle && !isRepeating && !isSettling && !show.isOpen && now.Sub(show.messageTime) > showRetention {
			delete(t.shows, name)
		}
	}
}

func (t *Tracker) isRemote(show *trackedShow) bool { return show.record.Origin.Region != t.region }

// updateShow takes an absence as confirmed if isCurrent, which means that no relay has newer information.
func (t *Tracker) updateShow(now time.Time, show *trackedShow, isCurrent bool) {
	record := &show.record
	isLive := !t.isOriginMissing(now, show) && show.hasLiveRecord(now)
	show.mayHaveBeenPartitioned = show.mayHaveBeenPartitioned || !t.silenceTime.IsZero()
	var delay time.Duration
	if t.isRemote(show) {
		delay = remoteDelay
	}
	if show.state == control.ShowStateUnknown && !isLive && !show.isOpen {
		// The host has come and gone, and no gateway has reported it.
		if record.Generation == 0 || !t.Log.IsSynchronized() || !show.hasWaitedForReport(now, delay) {
			return
		}
		t.publishEvent(now, show, control.ShowStateLive, "", pickStartTime(now, record))
	}
	switch {
	case show.cycle == finalCycle:
		mayBeExceeded := t.wasEndedDuringSilence(record.Show) ||
			show.raisedBase > record.Generation+maxEndOffset && t.isOriginSilent(show)
		if mayBeExceeded && t.raiseBaseOfEnd(show) {
			t.reportOperatorEnd(now, show)
		}
	case record.IsEndedByOperator(t.IsShowEnded):
		show.operatorEndTime = cmp.Or(show.operatorEndTime, now)
		if now.Sub(show.operatorEndTime) >= delay {
			if !t.raiseBaseOfEnd(show) {
				show.raiseSequenceBase(show.getSequenceBase() + t.findEndOffset(record.Show))
			}
			t.reportOperatorEnd(now, show)
		}
	case isLive:
		t.reportHost(now, show, delay)
	case show.state == control.ShowStateEnded:
	case !t.canInferAbsence(now, show):
		show.confirmTime = time.Time{}
		if show.hasHostStopped() && show.state == control.ShowStateLive &&
			now.Sub(record.AbsenceTime()) >= absenceDelay+delay {
			t.reportInterruption(now, show)
		}
	default:
		show.unreportedTime = time.Time{}
		// A record without an address has come from the log, and a copy that is not synchronized may lack its end.
		if isCurrent && (record.MediaAddress.IsValid() || t.Log.IsSynchronized()) {
			show.confirmAbsence(now)
		}
		t.watchRecord(now, show)
		t.reportAbsence(now, show, delay)
	}
}

// raiseBaseOfEnd reports whether it has raised the sequence base to the time of an operator's end.
func (t *Tracker) raiseBaseOfEnd(show *trackedShow) bool {
	return (show.mayHaveBeenPartitioned || t.isOriginSilent(show)) && show.raiseSequenceBase(t.findEndBase(show.record.Show))
}

func (t *Tracker) reportOperatorEnd(now time.Time, show *trackedShow) {
	t.reportOperatorEndAt(now, show, t.FindEndTime(show.record.Show))
}

func (t *Tracker) reportOperatorEndAt(now time.Time, show *trackedShow, endTime time.Time) {
	show.cycle = finalCycle
	eventTime := pickTime(now, endTime.UnixMilli(), now.Add(-eventLifetime), now)
	t.publishEvent(now, show, control.ShowStateEnded, ReasonOperator, eventTime)
}

// isOriginMissing reports whether gossip has removed an origin of this region, and nobody has heard it since.
func (t *Tracker) isOriginMissing(now time.Time, show *trackedShow) bool {
	if t.isRemote(show) || t.Members.GetSnapshot().FindMember(show.record.Origin.Relay) != nil {
		show.missingTime = time.Time{}
		return false
	}
	show.missingTime = cmp.Or(show.missingTime, now)
	return !show.record.AliveTime().After(show.missingTime.Add(origin.RefreshInterval))
}

func (t *Tracker) canInferAbsence(now time.Time, show *trackedShow) bool {
	startTime, delay := t.findInferenceDelay(show)
	return now.After(startTime.Add(delay)) && t.Contact.HasContact() && (!t.isRemote(show) || !t.Regions.IsIsolated())
}

func (t *Tracker) reportHost(now time.Time, show *trackedShow, delay time.Duration) {
	if show.state == control.ShowStateLive {
		show.clearAbsence()
		t.renewEvent(now, show)
		return
	}
	show.absenceTime, show.confirmTime = time.Time{}, time.Time{}
	// Another region retracts its own report at once, and leaves the rest to the origin's region for a while.
	isLeftToOrigin := show.state == control.ShowStateUnknown || show.reporterRegion == show.record.Origin.Region
	if isLeftToOrigin && !show.hasWaitedForReport(now, delay) {
		t.watchRecord(now, show)
		return
	}
	show.clearAbsence()
	eventTime := pickStartTime(now, &show.record)
	if show.state != control.ShowStateUnknown {
		show.skipCycles(1)
		show.recordReturn(now)
		// After an inferred absence the origin knows of no return, and the event directly follows the one that it retracts.
		eventTime = max(t.findLatestTime(now, show)+1, pickTime(now, show.record.Activity.ReturnTime, time.Time{}, now))
	}
	t.publishEvent(now, show, control.ShowStateLive, "", eventTime)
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
	if show.confirmTime.IsZero() || now.Sub(show.confirmTime) < absenceDelay+delay ||
		now.Sub(show.reconfirmTime) > confirmationLifetime {
		return
	}
	if show.state != control.ShowStateHostReconnecting {
		t.reportInterruption(now, show)
	}
	if now.Sub(show.absenceTime) >= origin.AbsenceTimeout+delay {
		endTime := pickTime(now, t.findLatestTime(now, show)+origin.AbsenceTimeout.Milliseconds(),
			show.absenceTime.Add(origin.AbsenceTimeout-origin.RecordLifetime), now)
		t.publishEvent(now, show, control.ShowStateEnded, ReasonHostAbsent, endTime)
	}
}

func (t *Tracker) reportInterruption(now time.Time, show *trackedShow) {
	record := &show.record
	if !show.hasHostStopped() {
		show.skipCycles(inferenceCycles)
		show.isAbsenceInferred = true
	}
	show.reportedChangeCount, show.trustEndTime = record.Activity.ChangeCount, time.Time{}
	localTime := record.AbsenceTime()
	if !show.hasHostStopped() {
		localTime = show.absenceTime
	}
	eventTime := pickTime(now, max(record.Activity.MediaTime, int64(record.Generation)), localTime, localTime)
	t.publishEvent(now, show, control.ShowStateHostReconnecting, "", eventTime)
}

// findLatestTime returns the Time of the show's latest event, or else now.
func (t *Tracker) findLatestTime(now time.Time, show *trackedShow) int64 {
	if latest := t.Log.FindLatestEvent(now, show.record.Show); latest != nil {
		return latest.Time
	}
	return now.UnixMilli()
}

// publishEvent takes eventTime in Unix milliseconds.
func (t *Tracker) publishEvent(
	now time.Time, show *trackedShow, state control.ShowState, reason string, eventTime int64,
) {
	t.publishRepeatedEvent(now, show, state, reason, eventTime, t.findAwaitedRepetition(show))
}

func (t *Tracker) publishRepeatedEvent(
	now time.Time, show *trackedShow, state control.ShowState, reason string, eventTime int64, repetition showlog.Repetition,
) {
	show.state, show.reporterRegion, show.unreportedTime = state, t.region, time.Time{}
	event := &showlog.Event{
		Sequence: show.sequence(), State: state, Reason: reason, ReporterRegion: t.region, Origin: show.record.Origin,
		Time: eventTime, Expiry: now.Add(eventLifetime).UnixMilli(),
		Annotations: showlog.Annotations{
			IsProvisional: t.isEndProvisional(now, show), Repetition: repetition,
		},
	}
	if show.getSequenceBase() != show.record.Generation {
		event.HostGeneration = show.record.Generation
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
