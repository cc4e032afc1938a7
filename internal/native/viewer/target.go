package viewer

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// maxAlternates keeps the latest list of alternates and part of the one before.
	maxAlternates = control.MaxAlternates + 2
	// defaultRetryAfter applies to a refusal that names no time, and maxRetryAfter caps one that does.
	defaultRetryAfter = 250 * time.Millisecond
	maxRetryAfter     = time.Minute
	// refusalRetention is how long after its end a retry-after still orders the alternates of a join.
	refusalRetention = 30 * time.Second
)

// target is one address of a relay. id is 0 for an entry address.
type target struct {
	address netip.AddrPort
	region  int
	id      control.RelayID
}

// refusals holds the end of each address's retry-after.
type refusals map[netip.AddrPort]time.Time

func (r *refusals) recordRefusal(now time.Time, address netip.AddrPort, response *control.Response) time.Time {
	if *r == nil {
		*r = refusals{}
	}
	maps.DeleteFunc(*r, func(_ netip.AddrPort, end time.Time) bool { return now.Sub(end) > refusalRetention })
	end := now.Add(min(cmp.Or(response.RetryAfter, defaultRetryAfter), maxRetryAfter))
	(*r)[address] = end
	return end
}

func (r *refusals) isRefused(now time.Time, address netip.AddrPort) bool {
	return now.Before((*r)[address])
}

// getRetryTime returns the end of relay's latest retry-after, or the zero time.
func (r *refusals) getRetryTime(relay control.Relay) (end time.Time) {
	for _, address := range relay.Addresses {
		end = pickLater(end, (*r)[address])
	}
	return end
}

func (e *Engine) makePath(address netip.AddrPort, useTCP bool) udpio.Path {
	return udpio.Path{Remote: address, Link: e.link, TCP: useTCP}
}

func appendTarget(targets []target, added target) []target {
	if slices.ContainsFunc(targets, func(t target) bool { return t.address == added.address }) {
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

// appendEntries appends the entry addresses of region.
func (e *Engine) appendEntries(targets []target, region int) []target {
	entries := e.config.Regions[region]
	start := 0
	if !e.config.KeepEntryOrder {
		start = int(uint16(e.random.Uint64()))
	}
	for index := range entries {
		targets = appendTarget(targets, target{address: entries[(start+index)%len(entries)], region: region})
	}
	return targets
}

// pickOtherRegion returns entry number index of the regions other than excluded, taking one from each
// region in turn.
func (e *Engine) pickOtherRegion(excluded, index int) (target, bool) {
	otherCount := len(e.config.Regions) - 1
	if otherCount == 0 {
		return target{}, false
	}
	region := index % otherCount
	if region >= excluded {
		region++
	}
	entries := e.config.Regions[region]
	if len(entries) == 0 {
		return target{}, false
	}
	return target{address: entries[(e.config.Seed+uint64(index/otherCount))%uint64(len(entries))], region: region}, true
}

func (e *Engine) learnAlternates(relays []control.Relay) {
	for _, known := range e.alternates {
		if len(relays) < maxAlternates && !slices.ContainsFunc(relays, func(r control.Relay) bool { return r.ID == known.ID }) {
			relays = append(relays, known)
		}
	}
	e.alternates = relays
}

// SetRegions replaces Config.Regions with a list of the same length, after a DNS lookup.
func (e *Engine) SetRegions(regions [][]netip.AddrPort) {
	e.config.Regions = regions
	if j := e.join; j != nil {
		j.targets = e.appendEntries(j.targets, j.targets[0].region)
	}
}
