package audience

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

const (
	// lostReplyTimeout is how long a lost_reply waits for the viewer to contact another relay, and how long
	// the old relay stays unreachable after the gap.
	lostReplyTimeout = 10 * time.Second
	// busyRetryInterval postpones an event while the viewer's previous one lasts.
	busyRetryInterval = 500 * time.Millisecond
)

// churnState has a random stream of its own, so that the times of a viewer's events do not depend on
// how the system answered.
type churnState struct {
	random *rand.Rand
	// rateFactor is the viewer's event rate over the mean.
	rateFactor float64
	busyUntil  time.Time
	// hasEvent is true if an event has been scheduled within duration_s.
	hasEvent bool
	// onContact, if set, is called when the viewer sends a join, or a resume without a condition. A conditional resume is
	// declined while the other relays reach the viewer's relay, so the loss of its reply would leave no admitted connection.
	onContact func(now time.Time, relay *Relay)
}

func (v *viewer) startChurn(start time.Time) {
	if len(v.Scenario.Churn) == 0 {
		return
	}
	c, settings := &v.churn, &v.Scenario.Network
	c.random, c.rateFactor = v.newRandom(streamChurn, v.record.ID), 1
	if hotShare := settings.ChurnHotViewers; hotShare > 0 && hotShare < 1 {
		c.rateFactor = (1 - settings.ChurnHotEvents) / (1 - hotShare)
		if c.random.Float64() < hotShare {
			c.rateFactor = settings.ChurnHotEvents / hotShare
		}
	}
	for index := range v.Scenario.Churn {
		v.scheduleChurn(start, &v.Scenario.Churn[index])
	}
}

func (v *viewer) scheduleChurn(previousTime time.Time, churn *scenario.Churn) {
	eventsPerSecond := churn.PctPerMin / 100 / 60 * v.churn.rateFactor
	eventTime := previousTime.Add(scenario.FromSeconds(min(v.churn.random.ExpFloat64()/eventsPerSecond, v.Scenario.DurationS)))
	v.churn.hasEvent = v.churn.hasEvent || eventTime.Before(v.endTime)
	v.scheduleScored(eventTime, func(now time.Time) {
		v.scheduleChurn(eventTime, churn)
		v.runChurn(now, churn)
	})
}

func (v *viewer) runChurn(now time.Time, churn *scenario.Churn) {
	if now.Before(v.churn.busyUntil) {
		v.scheduleScored(now.Add(busyRetryInterval), func(now time.Time) { v.runChurn(now, churn) })
		return
	}
	random := v.churn.random
	returnTime := now.Add(churn.GapMs.DrawMilliseconds(random))
	switch churn.Kind {
	case scenario.SwitchNetwork:
		returnTime = v.switchNetwork(now, churn)
	case scenario.NATRebind:
		returnTime = now
		v.attachment.Rebind()
	case scenario.Outage:
		v.goOffline(now, returnTime, random.Float64() < churn.NewAddressShare, link.Uplink, link.Downlink)
	case scenario.UplinkOutage:
		v.goOffline(now, returnTime, random.Float64() < churn.NewAddressShare, link.Uplink)
	case scenario.AppSuspend:
		v.addOfflinePeriod(now, returnTime)
		v.device.SetSuspended(true)
		v.schedule(returnTime, func(time.Time) { v.device.SetSuspended(false) })
	case scenario.Flap:
		v.startFlap(now, churn)
		return
	case scenario.LostReply:
		v.startLostReply(now, returnTime.Sub(now))
		return
	}
	v.addDisruption(churn.Kind, now, returnTime, returnTime.After(now))
	v.postponeChurn(returnTime)
}

func (v *viewer) postponeChurn(until time.Time) {
	if until.After(v.churn.busyUntil) {
		v.churn.busyUntil = until
	}
}

// addDisruption returns the index of the new record.
func (v *viewer) addDisruption(cause string, start, recoveryStart time.Time, isOffline bool) int {
	v.record.Disruptions = append(v.record.Disruptions, record.Disruption{
		Cause: cause, Start: v.getOffset(start), RecoveryStart: v.getOffset(recoveryStart), Offline: isOffline,
	})
	return len(v.record.Disruptions) - 1
}

func (v *viewer) addOfflinePeriod(start, end time.Time) {
	if end.After(start) {
		period := record.Interval{Start: v.getOffset(start), End: v.getOffset(end)}
		v.record.OfflinePeriods = append(v.record.OfflinePeriods, period)
	}
}

func (v *viewer) goOffline(now, returnTime time.Time, changesAddress bool, directions ...link.Direction) {
	v.addOfflinePeriod(now, returnTime)
	unblock := v.device.Block(directions...)
	v.schedule(returnTime, func(now time.Time) {
		unblock()
		if !changesAddress {
			return
		}
		use := v.getLinkUse()
		if use.Start = v.getOffset(now); use.CGNATRank > 0 {
			use.CGNATRank = v.population.carrierAddresses.drawIndex(v.churn.random) + 1
			v.record.Links = append(v.record.Links, use)
		}
		v.attachment.ChangeAddress(v.getCarrierAddress(use.CGNATRank))
	})
}

// switchNetwork returns when the new link is up. If churn has both a gap and an overlap, each applies
// to half of the events. Without a gated link of the other access type, the viewer keeps its class.
func (v *viewer) switchNetwork(now time.Time, churn *scenario.Churn) (upTime time.Time) {
	random, previous := v.churn.random, v.attachment
	classIndex := v.getLinkUse().Link
	if classes := v.population.switchLinks[v.Scenario.Links[classIndex].Access]; !classes.isEmpty() {
		classIndex = classes.drawIndex(random)
	}
	upTime, downTime := now.Add(churn.GapMs.DrawMilliseconds(random)), now
	if !churn.OverlapMs.IsZero() && (churn.GapMs.IsZero() || random.IntN(2) == 0) {
		upTime, downTime = now, now.Add(churn.OverlapMs.DrawMilliseconds(random))
	}
	v.addOfflinePeriod(downTime, upTime)
	notifyTime := upTime.Add(churn.NotifyMs.DrawMilliseconds(random))
	v.postponeChurn(notifyTime)
	v.schedule(downTime, func(time.Time) { previous.Disconnect() })
	v.schedule(upTime, func(time.Time) {
		v.attachLink(upTime, v.drawLink(classIndex, random))
		v.schedule(notifyTime, func(now time.Time) {
			v.reportedAttachment = v.attachment
			v.player.handleNetworkChange(now)
			v.device.RequestPoll()
		})
	})
	return upTime
}

// startFlap alternates between the half of the relays that excludes the viewer's relay and the other half.
func (v *viewer) startFlap(now time.Time, churn *scenario.Churn) {
	switchCount := max(int(math.Round(churn.Switches.Draw(v.churn.random))), 1)
	firstLink, relays := int(v.attachment.index), v.Relays[v.record.Region-1]
	if len(relays) > 1 {
		parity := max(slices.Index(relays, v.relay), 0)
		v.isUnreachable = func(relay *Relay, linkIndex uint32) bool {
			switchNumber := int(linkIndex) - firstLink
			return switchNumber > 0 && switchNumber < switchCount && (slices.Index(v.Relays[relay.Region-1], relay)+parity+switchNumber)%2 == 1
		}
	}
	index := v.addDisruption(churn.Kind, now, now, false)
	var runSwitch func(now time.Time, remainingCount int)
	runSwitch = func(now time.Time, remainingCount int) {
		upTime := v.switchNetwork(now, churn)
		v.record.Disruptions[index].RecoveryStart = v.getOffset(upTime)
		if remainingCount > 1 {
			nextTime := upTime.Add(churn.IntervalMs.DrawMilliseconds(v.churn.random))
			v.record.Disruptions[index].RecoveryStart = record.Never
			v.postponeChurn(nextTime.Add(busyRetryInterval))
			v.schedule(nextTime, func(now time.Time) { runSwitch(now, remainingCount-1) })
		}
	}
	runSwitch(now, switchCount)
}

// startLostReply does nothing to a viewer that has no relay, or no other relay to resume at.
func (v *viewer) startLostReply(now time.Time, gap time.Duration) {
	lostRelay := v.relay
	if lostRelay == nil || len(v.Relays[lostRelay.Region-1]) < 2 {
		return
	}
	reachableTime := now.Add(lostReplyTimeout)
	index := v.addDisruption(scenario.LostReply, now, now, false)
	v.churn.busyUntil = reachableTime
	v.isUnreachable = func(relay *Relay, _ uint32) bool { return relay == lostRelay && time.Now().Before(reachableTime) }
	v.churn.onContact = func(now time.Time, relay *Relay) {
		if relay == lostRelay || now.After(reachableTime) {
			return
		}
		returnTime := now.Add(gap)
		v.goOffline(now, returnTime, false, link.Downlink)
		v.record.Disruptions[index].RecoveryStart, v.record.Disruptions[index].Offline = v.getOffset(returnTime), true
		v.churn.onContact, v.churn.busyUntil, reachableTime = nil, returnTime, returnTime.Add(lostReplyTimeout)
	}
}
