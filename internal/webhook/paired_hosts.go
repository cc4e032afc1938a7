package webhook

import (
	"maps"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

// A partition between a host and its standby leaves the show live on both sides, and either can stop first. So each
// side repeats show.live with the time of its latest media as the sequence base. An end comes a minute after that time,
// when a side that still plays has exceeded it.

// heartbeatInterval is below origin.RecordLifetime, for which a gateway of an earlier release trusts a show.live.
const heartbeatInterval = 15 * time.Second

// pairedHost is the source or the standby of an origin.StandbyNotice.
type pairedHost struct {
	relay      origin.NodeID
	noticeTime time.Time
	separation separation
}

func (t *Tracker) handleStandbyNotice(now time.Time, notice origin.StandbyNotice) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, location := range [...]origin.HostLocation{notice.Source, notice.Standby} {
		t.getOrCreatePairedHost(notice.Show, location).noticeTime = now
		t.movePairedHost(notice.Show, location)
	}
}

func (t *Tracker) getOrCreatePairedHost(show string, location origin.HostLocation) *pairedHost {
	if t.pairedHosts[show] == nil {
		t.pairedHosts[show] = map[int64]*pairedHost{}
	}
	hosts := t.pairedHosts[show]
	if hosts[location.HostID] == nil {
		hosts[location.HostID] = &pairedHost{relay: location.Relay}
	}
	return hosts[location.HostID]
}

// movePairedHost ends the separation from a host that has reconnected to another relay.
func (t *Tracker) movePairedHost(show string, location origin.HostLocation) {
	if host := t.pairedHosts[show][location.HostID]; host != nil && host.relay != location.Relay {
		host.relay, host.separation = location.Relay, separation{}
	}
}

// adoptSilentHost continues the separation in another gateway's event.
func (t *Tracker) adoptSilentHost(now time.Time, show string, silent showlog.SilentHost) {
	if silent.LossTime != 0 && t.pairedHosts[show][silent.HostID] == nil {
		t.getOrCreatePairedHost(show, silent.HostLocation).separation = separation{time.UnixMilli(silent.LossTime), now}
	}
}

// updatePairedHosts forgets a host once its notices have stopped although its relay answers.
func (t *Tracker) updatePairedHosts(now time.Time) {
	maps.DeleteFunc(t.pairedHosts, func(show string, hosts map[int64]*pairedHost) bool {
		maps.DeleteFunc(hosts, func(_ int64, host *pairedHost) bool {
			previous := host.separation
			host.separation.recordSample(now, t.isBeyondPartition(host))
			if host.separation.startTime.IsZero() {
				if !previous.startTime.IsZero() {
					t.repeatAbsence(now, t.getOrCreateShow(now, show), previous.lastSilenceTime)
				}
				return now.Sub(host.noticeTime) > showRetention
			}
			host.noticeTime = now
			return now.Sub(host.separation.startTime) > eventLifetime
		})
		return len(hosts) == 0
	})
}

// repeatAbsence follows a separation that ended at returnTime. The other side may have lost its disks, and with them
// the events that it has sent.
func (t *Tracker) repeatAbsence(now time.Time, show *trackedShow, returnTime time.Time) {
	latest, isFinal := t.Log.FindLatestEvent(now, show.record.Show), show.cycle == finalCycle
	if latest == nil || latest.State != show.state || show.state == control.ShowStateLive ||
		!isFinal && show.record.IsSending(now) {
		return
	}
	// The rounding gives most gateways the same sequence.
	if show.raiseSequenceBase(media.Generation(returnTime.Truncate(heartbeatInterval).Add(heartbeatInterval).UnixMilli())) {
		if isFinal {
			show.cycle = finalCycle
		}
		t.publishEvent(now, show, latest.State, latest.Reason, latest.Time)
	}
}

// isBeyondPartition reports whether the relay of host is silent, and may be cut off together with a gateway.
func (t *Tracker) isBeyondPartition(host *pairedHost) bool {
	if host.relay.Region != t.region {
		return t.Regions.IsSilent(host.relay.Region)
	}
	// Gossip forgets its departures after an hour, and at a restart.
	return t.Members.GetSnapshot().FindMember(host.relay.Relay) == nil &&
		(!host.separation.startTime.IsZero() || t.Contact.HasLostGateway() && t.Contact.HasLostRelay(host.relay.Relay))
}

// findSilentHost returns the paired host of show with the latest separation, or else zero.
func (t *Tracker) findSilentHost(show string) (silent showlog.SilentHost) {
	for hostID, host := range t.pairedHosts[show] {
		if lossTime := host.separation.startTime.UnixMilli(); lossTime > silent.LossTime {
			silent = showlog.SilentHost{HostLocation: origin.HostLocation{HostID: hostID, Relay: host.relay}, LossTime: lossTime}
		}
	}
	return silent
}

// outrankSilentHost repeats show.live once in each heartbeatInterval of media, while a paired host is silent.
func (t *Tracker) outrankSilentHost(now time.Time, show *trackedShow) {
	record := &show.record
	if t.isRemote(show) || show.state != control.ShowStateLive || !record.IsSending(now) || t.isOriginSilent(show) {
		return
	}
	if t.findSilentHost(record.Show).LossTime != 0 {
		age := time.Duration(record.Activity.MediaTime-int64(record.Generation)) * time.Millisecond
		if show.raiseSequenceBase(record.Generation + media.Generation(max(0, age).Truncate(heartbeatInterval).Milliseconds())) {
			t.publishEvent(now, show, control.ShowStateLive, "", t.findLatestTime(now, show))
		}
	}
}

// raiseBaseOfEnd reports whether it has raised the sequence base for an operator's end. Beyond a partition, a paired
// host repeats show.live until it learns of that end, so the base then stays ahead of the present time.
func (t *Tracker) raiseBaseOfEnd(now time.Time, show *trackedShow) bool {
	if !t.mayHaveUnknownEvents(show) {
		return false
	}
	baseTime := t.FindEndTime(show.record.Show)
	if !baseTime.IsZero() && t.findSilentHost(show.record.Show).LossTime != 0 {
		_, baseTime = findRepetitionTimes(now.Add(repetitionMargin), baseTime, firstRepetitionDelay)
	}
	return show.raiseSequenceBase(media.Generation(max(0, baseTime.UnixMilli())))
}

// AlignGenerations precedes a gateway's drain. Its successor may be of an earlier release, which would take a raised
// sequence base for a generation whose host has gone.
func (t *Tracker) AlignGenerations() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, show := range t.shows {
		if record := &show.record; show.raisedBase > record.Generation && !t.isRemote(show) &&
			show.state == control.ShowStateLive && record.IsSending(time.Now()) {
			t.requestNewGeneration(show, record.Origin.Relay)
		}
	}
}
