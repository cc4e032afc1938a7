package client

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// A DNS64 resolver answers nat64ProbeName with its IPv4 addresses embedded in the NAT64 prefix (RFC 7050).
const nat64ProbeName = "ipv4only.arpa"

var (
	nat64ProbeAddresses = []netip.Addr{netip.MustParseAddr("192.0.0.170"), netip.MustParseAddr("192.0.0.171")}
	// nat64PrefixLengths are those of RFC 6052, section 2.2.
	nat64PrefixLengths = []int{96, 64, 56, 48, 40, 32}
)

// embedIPv4 returns the IPv6 address at which a NAT64 with prefix reaches the IPv4 address.
func embedIPv4(prefix netip.Prefix, address netip.Addr) netip.Addr {
	const reservedIndex = 8 // Bits 64 to 71 stay zero.
	embedded := prefix.Masked().Addr().As16()
	index := prefix.Bits() / 8
	for _, octet := range address.As4() {
		if index == reservedIndex {
			index++
		}
		embedded[index] = octet
		index++
	}
	return netip.AddrFrom16(embedded)
}

// findNAT64Prefix returns the prefix that the AAAA records of nat64ProbeName show, or the zero value.
func findNAT64Prefix(records []netip.Addr) netip.Prefix {
	for _, record := range records {
		for _, length := range nat64PrefixLengths {
			prefix := netip.PrefixFrom(record, length).Masked()
			for _, address := range nat64ProbeAddresses {
				if record.Unmap().Is6() && embedIPv4(prefix, address) == record {
					return prefix
				}
			}
		}
	}
	return netip.Prefix{}
}

// startNAT64Lookup looks for a NAT64 on the network of target, if that has no IPv4 route.
func (v *Viewer) startNAT64Lookup(ctx context.Context, target *socket) {
	if !target.lacksIPv4 {
		return
	}
	v.goroutines.Go(func() {
		records, err := v.resolveName(ctx, "ip6", nat64ProbeName, nil)
		if dnsError, ok := errors.AsType[*net.DNSError](err); ok && !dnsError.IsNotFound {
			return // An outage leaves the known prefix in use.
		}
		v.postTask(func(time.Time) { target.nat64Prefix = findNAT64Prefix(records) })
	})
}
