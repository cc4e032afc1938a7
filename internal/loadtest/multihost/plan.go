// Package multihost lets several machines, called hosts, run one scenario. Each host derives its part from the
// same host list and seed, so none takes commands from another. Each reduces its records to a small result, and
// Merge joins the results.
package multihost

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/store"
)

// Host is one line of the host list.
type Host struct {
	Address netip.Addr
	// Weight is the host's relative share of the viewers. At 0, it has no relay and no viewer.
	Weight float64
}

// Plan is what the operator gives every host. Only OwnIndex differs between them.
type Plan struct {
	Hosts    []Host
	OwnIndex int
	// StartTime is when the nodes must be ready, and the shows' publishers connect.
	StartTime time.Time
	Keys      auth.KeyDirectory
	// RemoteShare is that of audience.Options.
	RemoteShare float64
	// StepWallClock, if set, keeps this host's wall clock near the first host's.
	StepWallClock func(step time.Duration) error
}

// ParseHosts reads one IPv4 address per line, with an optional weight. A # starts a comment.
func ParseHosts(text string) (hosts []Host, err error) {
	for index, line := range strings.Split(strings.TrimPrefix(text, "\uFEFF"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		host, err := parseHost(fields)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		if slices.ContainsFunc(hosts, func(other Host) bool { return other.Address == host.Address }) {
			return nil, fmt.Errorf("line %d: address %v is listed twice", index+1, host.Address)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

func parseHost(fields []string) (Host, error) {
	address, err := netip.ParseAddr(fields[0])
	if err != nil || !address.Is4() || address.IsUnspecified() {
		return Host{}, fmt.Errorf("address = %q, expected a host's IPv4 address", fields[0])
	}
	if len(fields) == 1 {
		return Host{address, 1}, nil
	}
	weightText := strings.Join(fields[1:], " ")
	weight, err := strconv.ParseFloat(weightText, 64)
	if err != nil || weight < 0 || math.IsNaN(weight) || math.IsInf(weight, 0) {
		return Host{}, fmt.Errorf("weight = %q, expected a number of at least 0", weightText)
	}
	return Host{address, weight}, nil
}

// ListAddresses returns the address of each host.
func (p *Plan) ListAddresses() (addresses []netip.Addr) {
	for _, host := range p.Hosts {
		addresses = append(addresses, host.Address)
	}
	return addresses
}

// CountStoreHosts returns how many of the first hosts run stores: those before the first with a weight, and at least one
// for each replica of a region.
func (p *Plan) CountStoreHosts() int {
	leadingCount := slices.IndexFunc(p.Hosts, func(host Host) bool { return host.Weight > 0 })
	return min(max(leadingCount, store.ReplicaCount), len(p.Hosts))
}

// GetStoreHost returns the host of a replica. Both indexes count from 0.
func (p *Plan) GetStoreHost(regionIndex, replicaIndex int) int {
	return (regionIndex*store.ReplicaCount + replicaIndex) % p.CountStoreHosts()
}

// Region lists the hosts of one region's nodes. Its numbers are indexes into Plan.Hosts.
type Region struct {
	// Hosts serve no other region. Each has at least one relay, and a gateway.
	Hosts []int
	// RelayHosts has the host of each relay.
	RelayHosts []int
}

// AssignRegions divides the hosts among the regions by their shares of the viewers, and each region's relays
// among its hosts by weight. listTargets returns the indexes of the relays that faults hit in a region. They go to
// different hosts, because most of their viewers can only move to the rest of the same host.
func (p *Plan) AssignRegions(scale scenario.Scale, listTargets func(region int) []int) ([]Region, error) {
	regions := make([]Region, len(scale.Relays))
	regionWeights := make([]float64, len(regions))
	for hostIndex, host := range p.Hosts {
		if host.Weight > 0 {
			index := findLeastServed(regionWeights, scale.RegionShares)
			regionWeights[index] += host.Weight
			regions[index].Hosts = append(regions[index].Hosts, hostIndex)
		}
	}
	for index, relayCount := range scale.Relays {
		region := &regions[index]
		if len(region.Hosts) == 0 || len(region.Hosts) > relayCount {
			return nil, fmt.Errorf("region %d gets %d hosts with a weight above 0, expected 1 to %d, its relay count",
				index+1, len(region.Hosts), relayCount)
		}
		region.RelayHosts = p.assignRelays(region.Hosts, relayCount, listTargets(index+1))
	}
	return regions, nil
}

func (p *Plan) assignRelays(hostIndexes []int, relayCount int, targets []int) []int {
	var weights []float64
	for _, hostIndex := range hostIndexes {
		weights = append(weights, p.Hosts[hostIndex].Weight)
	}
	relayCounts := make([]float64, len(weights))
	relayHosts := make([]int, relayCount)
	for _, isTarget := range []bool{true, false} {
		for relayIndex := range relayHosts {
			if slices.Contains(targets, relayIndex) == isTarget {
				index := findLeastServed(relayCounts, weights)
				relayCounts[index]++
				relayHosts[relayIndex] = hostIndexes[index]
			}
		}
	}
	return relayHosts
}

// findLeastServed returns the index with the lowest ratio of amount to share. Of those, it prefers the lowest
// amount, and then the highest share.
func findLeastServed(amounts, shares []float64) (best int) {
	for index := range amounts {
		order := cmp.Or(
			cmp.Compare(amounts[index]*shares[best], amounts[best]*shares[index]),
			cmp.Compare(amounts[index], amounts[best]),
			cmp.Compare(shares[best], shares[index]),
		)
		if order < 0 {
			best = index
		}
	}
	return best
}
