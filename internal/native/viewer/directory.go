package viewer

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

// maxAlternates keeps the latest list of alternates and part of the one before.
const maxAlternates = control.MaxAlternates + 2

// target is one address of a relay. id is 0 for an entry address.
type target struct {
	address netip.AddrPort
	region  int
	id      ids.RelayID
}

func (t target) hasSameAddress(other target) bool { return t.address == other.address }

// directory knows the relays that a viewer can try: the entries of Config.Regions, and the alternates.
type directory struct {
	config *Config
	random *rand.PCG
	// region is the index in Config.Regions of the session's region.
	region int
	// homeRegion is where a first join starts, and passRegion is that of Config.Pass.
	homeRegion, passRegion int
	// fallbackRegion is nil unless the home region has probably died. A join then tries that region at once too.
	fallbackRegion *int
	// estimates has the indexes of Config.Regions. Use getEstimate.
	estimates []regionEstimate
	// crowdSize is the viewer count of the session's region, or 0 if it is unknown.
	crowdSize int
	// alternates are the relays that the session's relays have named, best first.
	alternates []control.Relay
	// failedFamilies have had a send error on the present link, and no answer since.
	failedFamilies familySet
}

func (d *directory) setRegion(region int) {
	if region != d.region {
		d.region = region
		d.alternates, d.crowdSize = nil, 0
	}
}

func (d *directory) learnAlternates(relays []control.Relay) {
	for _, known := range d.alternates {
		isListed := slices.ContainsFunc(relays, func(r control.Relay) bool { return r.ID == known.ID })
		if len(relays) < maxAlternates && !isListed {
			relays = append(relays, known)
		}
	}
	d.alternates = relays
}

func appendTarget(targets []target, added target) []target {
	if slices.ContainsFunc(targets, added.hasSameAddress) {
		return targets
	}
	return append(targets, added)
}

// appendRelays appends the addresses of relays, those in the address family of reachable first.
func appendRelays(targets []target, relays []control.Relay, region int, reachable netip.AddrPort) []target {
	for _, isSameFamily := range []bool{true, false} {
		for _, relay := range relays {
			for _, address := range relay.Addresses {
				if (address.Addr().Is4() == reachable.Addr().Is4()) == isSameFamily {
					targets = appendTarget(targets, target{address: address, region: region, id: relay.ID})
				}
			}
		}
	}
	return targets
}

// appendEntries appends the entry addresses of region for a join, and puts the failed families last.
func (d *directory) appendEntries(targets []target, region int) []target {
	start := 0
	if !d.config.KeepEntryOrder {
		start = int(uint16(d.random.Uint64()))
	}
	return d.appendEntriesFrom(targets, region, start)
}

func (d *directory) appendEntriesFrom(targets []target, region, start int) []target {
	for _, address := range interleaveFamilies(d.config.Regions[region], start) {
		targets = appendTarget(targets, target{address: address, region: region})
	}
	return d.demoteFailedFamilies(targets)
}

// listRegion returns the known addresses of the session's region, best first. relay is the session's latest.
func (d *directory) listRegion(relay target) []target {
	targets := appendRelays(make([]target, 0, 16), d.alternates, d.region, relay.address)
	return appendTarget(d.appendEntriesFrom(targets, d.region, 0), relay)
}
