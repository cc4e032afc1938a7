package client

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	// lookupInterval separates the lookups of one name while the Viewer has no working connection.
	lookupInterval = 2 * time.Second
	lookupTimeout  = 5 * time.Second
)

// entry is one host:port of the bootstrap document. It keeps its addresses when a later lookup fails.
type entry struct {
	// name is empty if the host is an IP address.
	name      string
	port      uint16
	addresses []netip.AddrPort
	isPending bool
}

// entryTable holds the entries of each region, the home region first.
type entryTable [][]*entry

func parseEntries(regions []control.Region) (entryTable, error) {
	table := make(entryTable, len(regions))
	for index, region := range regions {
		for _, hostPort := range region.Entries {
			host, portText, _ := net.SplitHostPort(hostPort) // ParseBootstrap has checked the form.
			port, err := strconv.ParseUint(portText, 10, 16)
			if err != nil || port == 0 || host == "" {
				return nil, fmt.Errorf("bootstrap document: entry is %q, expected a host and a port from 1 to 65535", hostPort)
			}
			parsed := &entry{name: host, port: uint16(port)}
			if address, err := netip.ParseAddr(host); err == nil {
				parsed.name = ""
				parsed.setAddresses([]netip.Addr{address})
			}
			table[index] = append(table[index], parsed)
		}
	}
	return table, nil
}

func (e *entry) setAddresses(addresses []netip.Addr) {
	e.addresses = nil
	for _, address := range addresses {
		e.addresses = append(e.addresses, netip.AddrPortFrom(address.Unmap(), e.port))
	}
}

func (t entryTable) listAddresses() [][]netip.AddrPort {
	regions := make([][]netip.AddrPort, len(t))
	for index, entries := range t {
		for _, entry := range entries {
			regions[index] = append(regions[index], entry.addresses...)
		}
	}
	return regions
}

// startLookups resolves all DNS names concurrently. The join starts with the home region's first address.
func (v *Viewer) startLookups(ctx context.Context) {
	for _, entries := range v.entries {
		for _, entry := range entries {
			if entry.name != "" && !entry.isPending {
				entry.isPending = true
				v.goroutines.Go(func() { v.resolveEntry(ctx, entry) })
			}
		}
	}
}

func (v *Viewer) resolveEntry(ctx context.Context, entry *entry) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addresses, err := v.lookupHost(ctx, "ip", entry.name)
	v.postTask(func(time.Time) {
		entry.isPending = false
		if err != nil {
			v.emitEvent(Event{Kind: EventLookupFailure, Reason: err.Error()})
			return
		}
		entry.setAddresses(addresses)
		if v.engine != nil {
			v.engine.SetRegions(v.entries.listAddresses())
		}
	})
}
