package audience

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// NodeFault is a fault of nodes or of their links, as an event for the viewers that it hits.
type NodeFault struct {
	Kind       string
	Start, End time.Time
}

// MarkRelayFault records a disruption for the viewers of the target relays, and for those whose
// show reaches their relay through one of them.
func (a *Audience) MarkRelayFault(
	fault NodeFault, targets []record.NodeIndex, isFedByTarget func(relay record.NodeIndex, show int) bool,
) {
	a.visitViewers(func(_ time.Time, v *viewer) {
		if v.relay != nil && (slices.Contains(targets, v.relay.Index) || isFedByTarget(v.relay.Index, v.show)) {
			v.addNodeFault(fault, !slices.Contains(targets, v.relay.Index))
		}
	})
}

// MarkRegionalFault records an upstream disruption for the viewers of each affected region and show.
func (a *Audience) MarkRegionalFault(fault NodeFault, isAffected func(region, show int) bool) {
	a.visitViewers(func(_ time.Time, v *viewer) {
		if isAffected(v.record.Region, v.show) {
			v.addNodeFault(fault, true)
		}
	})
}

func (v *viewer) addNodeFault(fault NodeFault, isUpstream bool) {
	index := v.addDisruption(fault.Kind, fault.Start, fault.Start, false)
	v.record.Disruptions[index].End = v.getOffset(fault.End)
	v.record.Disruptions[index].Upstream = isUpstream
}

// MarkHostSilence records a disruption for the present viewers of show.
func (a *Audience) MarkHostSilence(show int, start, end time.Time) {
	a.visitViewers(func(_ time.Time, v *viewer) {
		if v.show == show {
			v.addDisruption(scenario.HostReconnect, start, end, false)
		}
	})
}

// visitRegion visits the viewers of the fault's region, or of all regions if it names none, each with a
// random stream for the fault.
func (a *Audience) visitRegion(fault *scenario.Fault, seed uint64, visit func(now time.Time, v *viewer, random *rand.Rand)) {
	a.visitViewers(func(now time.Time, v *viewer) {
		if fault.Region == 0 || fault.Region == v.record.Region {
			visit(now, v, scenario.NewRandom(seed, uint64(v.record.ID)))
		}
	})
}

// StartTunnel takes a share of the viewers offline until exitTime plus a random part of exit_spread_s.
func (a *Audience) StartTunnel(fault *scenario.Fault, seed uint64, exitTime time.Time) {
	a.visitRegion(fault, seed, func(now time.Time, v *viewer, random *rand.Rand) {
		if random.Float64() < fault.ViewerShare {
			returnTime := exitTime.Add(scenario.FromSeconds(random.Float64() * fault.ExitSpreadS))
			v.goOffline(now, returnTime, random.Float64() < fault.NewAddressShare, link.Uplink, link.Downlink)
			v.addDisruption(fault.Kind, now, returnTime, true)
			v.postponeChurn(returnTime)
		}
	})
}

// ResetCarrierNAT rebinds viewer_share of all viewers, drawn from those behind a carrier NAT.
func (a *Audience) ResetCarrierNAT(fault *scenario.Fault, seed uint64) {
	a.visitRegion(fault, seed, func(now time.Time, v *viewer, random *rand.Rand) {
		if v.getLinkUse().CGNATRank > 0 && random.Float64()*a.population.carrierShare < fault.ViewerShare {
			v.attachment.Rebind()
			v.addDisruption(fault.Kind, now, now, false)
		}
	})
}

// StartRaid makes all viewers of the fault's show, in every region, tap to_show within spread_s.
func (a *Audience) StartRaid(fault *scenario.Fault, seed uint64) {
	a.visitViewers(func(now time.Time, v *viewer) {
		if v.show == fault.Show {
			tapTime := now.Add(scenario.FromSeconds(scenario.NewRandom(seed, uint64(v.record.ID)).Float64() * fault.SpreadS))
			v.scheduleScored(tapTime, func(now time.Time) {
				v.switchShow(now, tapTime, fault.ToShow)
				v.tap.Cause = fault.Kind
			})
		}
	})
}
