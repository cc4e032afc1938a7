package client

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	// lookupInterval separates the lookups of one name while the Viewer has no working connection.
	lookupInterval = 2 * time.Second
	lookupTimeout  = 5 * time.Second
	// lookupRepeatDelay is when an unanswered lookup is first repeated. Resolvers wait for up to 5 s.
	lookupRepeatDelay = 400 * time.Millisecond
	// lookupRepeatSpacing postpones the repetitions of a name for each earlier name that is unanswered, by at most
	// lookupInterval. Repeating all names at once would fill a slow uplink.
	lookupRepeatSpacing = time.Second
	// homeLookupDelay is how long a join waits for the home region's first address before it tries the other regions.
	homeLookupDelay = 800 * time.Millisecond
)

// entry is one host:port of the bootstrap document. It keeps its addresses when a later lookup fails.
type entry struct {
	hostPort string
	// name is empty if the host is an IP address.
	name      string
	port      uint16
	addresses []netip.AddrPort
	isPending bool
	// lookupNumber increases when a network change supersedes the pending lookup.
	lookupNumber int
}

// regionEntries holds the entries of one region.
type regionEntries struct {
	name    string
	entries []*entry
}

// entryTable holds the regions, the home region first.
type entryTable []regionEntries

// addRegions adds the regions and entries that t lacks. It removes none, because the engine refers to a region by
// its index, and a stale entry only costs an attempt.
func (t *entryTable) addRegions(regions []control.Region) error {
	knownCount := len(*t)
	for _, region := range regions {
		index := slices.IndexFunc((*t)[:knownCount], func(r regionEntries) bool { return r.name == region.Name })
		if index < 0 {
			index = len(*t)
			*t = append(*t, regionEntries{name: region.Name})
		}
		for _, hostPort := range region.Entries {
			if err := (*t)[index].addEntry(hostPort); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *regionEntries) addEntry(hostPort string) error {
	if slices.ContainsFunc(r.entries, func(known *entry) bool { return known.hostPort == hostPort }) {
		return nil
	}
	host, portText, _ := net.SplitHostPort(hostPort) // ParseBootstrap has checked the form.
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 || host == "" {
		return fmt.Errorf("bootstrap document: entry is %q, expected a host and a port from 1 to 65535", hostPort)
	}
	added := &entry{hostPort: hostPort, name: host, port: uint16(port)}
	if address, err := netip.ParseAddr(host); err == nil {
		added.name = ""
		added.setAddresses([]netip.Addr{address})
	}
	r.entries = append(r.entries, added)
	return nil
}

func (r *regionEntries) hasPendingLookup() bool {
	return slices.ContainsFunc(r.entries, func(e *entry) bool { return e.isPending })
}

func (e *entry) setAddresses(addresses []netip.Addr) {
	e.addresses = nil
	for _, address := range addresses {
		e.addresses = append(e.addresses, netip.AddrPortFrom(address.Unmap(), e.port))
	}
}

func (t entryTable) listAddresses() [][]netip.AddrPort {
	regions := make([][]netip.AddrPort, len(t))
	for index, region := range t {
		for _, entry := range region.entries {
			regions[index] = append(regions[index], entry.addresses...)
		}
	}
	return regions
}

// startLookups resolves all DNS names concurrently. The join starts with the home region's first address.
func (v *Viewer) startLookups(ctx context.Context) {
	v.startNAT64Lookup(ctx, v.socket.Load())
	var lookups []context.Context
	for _, region := range v.entries {
		for _, entry := range region.entries {
			if entry.name == "" || entry.isPending {
				continue
			}
			entry.isPending = true
			lookupNumber, earlierLookups := entry.lookupNumber, lookups
			lookup, cancel := context.WithCancel(ctx)
			lookups = append(lookups, lookup)
			v.goroutines.Go(func() {
				defer cancel()
				v.resolveEntry(lookup, entry, lookupNumber, earlierLookups)
			})
		}
	}
}

// supersedeLookups lets new lookups start. The pending ones continue, because the previous network may still answer.
func (t entryTable) supersedeLookups() {
	for _, region := range t {
		for _, entry := range region.entries {
			entry.lookupNumber++
			entry.isPending = false
		}
	}
}

// lookUpHost uses a copy of net.DefaultResolver, because a Resolver merges concurrent lookups of one name.
func lookUpHost(ctx context.Context, network, host string) ([]netip.Addr, error) {
	defaults := net.DefaultResolver
	resolver := net.Resolver{PreferGo: defaults.PreferGo, StrictErrors: defaults.StrictErrors, Dial: defaults.Dial}
	return resolver.LookupNetIP(ctx, network, host)
}

// computeRepeatDelay returns the least age at which a lookup is repeated. Each of earlierLookups ends with its result.
func computeRepeatDelay(earlierLookups []context.Context) (delay time.Duration) {
	for _, lookup := range earlierLookups {
		if lookup.Err() == nil {
			delay += lookupRepeatSpacing
		}
	}
	return min(delay, lookupInterval)
}

// resolveName returns the first result of concurrent lookups, which it starts at growing intervals.
func (v *Viewer) resolveName(
	ctx context.Context, network, name string, earlierLookups []context.Context,
) ([]netip.Addr, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	type result struct {
		addresses []netip.Addr
		err       error
	}
	results := make(chan result, 1)
	runLookup := func() {
		addresses, err := v.lookupHost(ctx, network, name)
		select {
		case results <- result{addresses, err}:
		default:
		}
	}
	v.goroutines.Go(runLookup)
	for startTime := time.Now(); ; {
		select {
		case first := <-results:
			return first.addresses, first.err
		case <-time.After(max(time.Since(startTime), lookupRepeatDelay)):
			if time.Since(startTime) >= computeRepeatDelay(earlierLookups) {
				v.goroutines.Go(runLookup)
			}
		}
	}
}

func (v *Viewer) resolveEntry(ctx context.Context, entry *entry, lookupNumber int, earlierLookups []context.Context) {
	addresses, err := v.resolveName(ctx, "ip", entry.name, earlierLookups)
	v.postTask(func(now time.Time) {
		if lookupNumber == entry.lookupNumber {
			entry.isPending = false
		} else if err != nil || len(entry.addresses) > 0 {
			return
		}
		if err != nil {
			if !v.entries[0].hasPendingLookup() {
				v.fallbackTime = now
			}
			v.emitEvent(Event{Kind: EventLookupFailure, Reason: err.Error()})
			return
		}
		entry.setAddresses(addresses)
		if v.engine != nil {
			v.engine.SetRegions(v.entries.listAddresses())
		}
	})
}
