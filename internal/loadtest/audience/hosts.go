package audience

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/native/control"
	sdk "github.com/liverelay/liverelay/internal/native/viewer"
)

const (
	// As in package placement, a show has at least minPrimaryCount relays, with viewersPerPrimary viewers each, and all
	// relays from largeViewersPerRelay viewers per relay of the region.
	minPrimaryCount      = 2
	viewersPerPrimary    = 32
	largeViewersPerRelay = 4
	// remoteResumeFactor times HostShare.RemoteShare of the viewers of a fault's target keep the alternates that it
	// names. The viewers of other relays do not: one stall of their host would move them all, and overload its link.
	remoteResumeFactor = 10
)

// HostShare limits an audience to one host's part of a run across several. A viewer runs on the host of the relay
// that it is assigned, because a link between hosts carries few viewers.
type HostShare struct {
	OwnIndex int
	// Weights has each host's relative share of its region's viewers.
	Weights []float64
	// RemoteShare of the viewers join wherever the system sends them.
	RemoteShare float64
}

// locality keeps a viewer on its own host. The zero value does not.
type locality struct {
	// localRelays are the relays of the viewer's host, the assigned one first.
	localRelays          []*Relay
	keepsNamedAlternates bool
}

// RankRelays returns relays in the order in which the system prefers them for show.
func RankRelays(relays []*Relay, show string) []*Relay {
	hash := rendezvous.HashShow(show)
	return slices.SortedFunc(slices.Values(relays), func(a, b *Relay) int {
		return cmp.Compare(hash.Score(b.ID), hash.Score(a.ID))
	})
}

// FindFirstRelay returns the first of RankRelays.
func FindFirstRelay(relays []*Relay, show string) *Relay {
	hash := rendezvous.HashShow(show)
	return slices.MaxFunc(relays, func(a, b *Relay) int { return cmp.Compare(hash.Score(a.ID), hash.Score(b.ID)) })
}

func (a *Audience) isOwnRelay(relay *Relay) bool { return relay.Host == a.HostShare.OwnIndex }

// hasPinnedRelay is true on one host of a run, which runs the bad inputs.
func (a *Audience) hasPinnedRelay() bool { return a.HostShare == nil || a.isOwnRelay(a.Relays[0][0]) }

// selectOwnViewers assigns each viewer of the whole run a relay, alike on all hosts, and returns those of this host.
// A viewer gets the least loaded of its show's relays.
func (a *Audience) selectOwnViewers(viewers []*viewer) (ownViewers []*viewer) {
	relays := slices.Concat(a.Relays...)
	relayCounts := make([]float64, len(a.HostShare.Weights))
	for _, relay := range relays {
		relayCounts[relay.Host]++
	}
	// loads is indexed by Relay.Index. It has the host's viewers per weight, if all its relays had as many.
	loads := make([]float64, relays[len(relays)-1].Index+1)
	ownRelays := slices.DeleteFunc(relays, func(relay *Relay) bool { return !a.isOwnRelay(relay) })
	primaries := a.listPrimaries(viewers)
	for _, v := range viewers {
		relay := a.Relays[0][0]
		if !v.record.Pinned && !v.startsAtOneRelay() {
			relay = slices.MinFunc(primaries[regionalShow{v.record.Region, v.show}], func(x, y *Relay) int {
				return cmp.Compare(loads[x.Index], loads[y.Index])
			})
		}
		loads[relay.Index] += relayCounts[relay.Host] / a.HostShare.Weights[relay.Host]
		if a.isOwnRelay(relay) {
			v.drawLocality(relay, ownRelays)
			ownViewers = append(ownViewers, v)
		}
	}
	return ownViewers
}

type regionalShow struct{ region, show int }

// listPrimaries returns the relays among which the system would divide each show's viewers in each region.
func (a *Audience) listPrimaries(viewers []*viewer) map[regionalShow][]*Relay {
	viewerCounts := map[regionalShow]int{}
	for _, v := range viewers {
		viewerCounts[regionalShow{v.record.Region, v.show}]++
	}
	primaries := map[regionalShow][]*Relay{}
	for key, viewerCount := range viewerCounts {
		ranked := RankRelays(a.Relays[key.region-1], a.ShowNames[key.show-1])
		primaries[key] = ranked[:min(len(ranked), max(minPrimaryCount, viewerCount/viewersPerPrimary))]
		if viewerCount >= largeViewersPerRelay*len(ranked) {
			primaries[key] = ranked
		}
	}
	return primaries
}

func (v *viewer) startsAtOneRelay() bool { return v.contactsOneRelay && v.record.Region == 1 }

func (v *viewer) drawLocality(assigned *Relay, ownRelays []*Relay) {
	random := v.newRandom(streamLocality, v.record.ID)
	draw := random.Float64()
	if draw < v.HostShare.RemoteShare || v.startsAtOneRelay() || v.Client == record.ClientWHEP {
		return
	}
	v.record.IsAssigned = true
	v.keepsNamedAlternates = assigned.IsRandomTarget && draw < remoteResumeFactor*v.HostShare.RemoteShare
	v.localRelays = []*Relay{assigned}
	for _, index := range random.Perm(len(ownRelays)) {
		if ownRelays[index] != assigned {
			v.localRelays = append(v.localRelays, ownRelays[index])
		}
	}
}

// listLocalRelays returns up to count relays of the viewer's host, other than its present one. They include dead
// ones, which a phone could not tell apart.
func (v *viewer) listLocalRelays(count int) (relays []control.Relay) {
	for _, relay := range v.localRelays {
		if len(relays) < count && relay != v.relay {
			relays = append(relays, control.Relay{ID: relay.ID, Addresses: []netip.AddrPort{relay.Address}})
		}
	}
	return relays
}

// keepOnOwnHost makes an assigned viewer join at its host's relays, and most such viewers also resume there.
func (v *viewer) keepOnOwnHost(config *sdk.Config) {
	entries := v.listLocalRelays(entryCount)
	if len(entries) == 0 {
		return
	}
	config.SkipPlacement = true
	if config.Pass != nil && config.Pass.Region == config.RegionNames[0] {
		config.Pass.Relays = entries
	}
	config.Regions[0] = nil
	for _, entry := range entries {
		config.Regions[0] = append(config.Regions[0], entry.Addresses...)
	}
	if v.keepsNamedAlternates {
		return
	}
	config.ReplaceAlternates = func(named []control.Relay) []control.Relay {
		if local := v.listLocalRelays(len(named)); len(local) > 0 && !slices.ContainsFunc(named[0].Addresses, v.isInOtherRegion) {
			return local
		}
		return named
	}
}

func (v *viewer) isInOtherRegion(address netip.AddrPort) bool {
	relay := v.relaysByAddress[address]
	return relay != nil && relay.Region != v.record.Region
}
