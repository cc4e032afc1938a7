package config

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// zonePattern is short, because the zone is part of a member's 512 bytes of gossip metadata.
var zonePattern = regexp.MustCompile(`^[\w.-]{0,32}$`)

func (v *validator) checkZone(key, zone string) {
	v.require(zonePattern.MatchString(zone), "%s is %q, expected at most 32 letters, digits, '.', '_' or '-'", key, zone)
}

func (c *Config) validateZones(v *validator) {
	v.checkZone("node.zone", c.Node.Zone)
	count := len(c.Store.Zones)
	v.require(count == 0 || count == StoreReplicaCount, "store.zones has %d items, expected none or %d", count, StoreReplicaCount)
	for index, zone := range c.Store.Zones {
		v.checkZone(fmt.Sprintf("store.zones[%d]", index), zone)
	}
	for index, voter := range c.Shows.Voters {
		v.checkZone(fmt.Sprintf("shows.voters[%d].zone", index), voter.Zone)
	}
}

// ListStores returns the stores of this node's region in the form of voters, whether or not they vote.
func (c *Config) ListStores() (stores []Voter) {
	for index, address := range c.Store.RPCAddresses {
		stores = append(stores, Voter{Region: c.Node.Region, Index: index, Address: address})
		if index < len(c.Store.Zones) {
			stores[index].Zone = c.Store.Zones[index]
		}
	}
	return stores
}

// ListZoneWarnings compares the zones that the configuration states for the stores and the voters.
func (c *Config) ListZoneWarnings(role Role) []string {
	stores := c.ListStores()
	warnings := DescribeSharedZones(stores, c.ListVoters())
	switch {
	case c.Node.Zone == "" || len(stores) == 0:
	case len(c.Store.Zones) == 0:
		warnings = append(warnings, "store.zones is not set, so only `liverelay doctor` can tell whether stores share a zone")
	case role == RoleStore && c.Store.Zones[c.Store.Index] != c.Node.Zone:
		warnings = append(warnings, fmt.Sprintf("node.zone is %q, and store.zones[%d] is %q", c.Node.Zone, c.Store.Index, c.Store.Zones[c.Store.Index]))
	}
	return warnings
}

// DescribeSharedZones returns a sentence for each zone that has several of a region's stores, or several voters. One
// without a zone shares none.
func DescribeSharedZones(stores, voters []Voter) []string {
	return slices.Concat(describeSharedZones("stores", stores, "resumes and revocations"), describeSharedZones("voters", voters, "the registry"))
}

func describeSharedZones(kind string, members []Voter, service string) (sentences []string) {
	namesByZone := map[string][]string{}
	for _, member := range members {
		if member.Zone != "" {
			zone := fmt.Sprintf("zone %s of region %s", member.Zone, member.Region)
			namesByZone[zone] = append(namesByZone[zone], member.GetName())
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(namesByZone)) {
		if names := namesByZone[zone]; len(names) > 1 {
			sentence := fmt.Sprintf("the %s %s share %s", kind, strings.Join(names, ", "), zone)
			if len(names) > len(members)/2 {
				sentence += ", whose loss stops " + service
			}
			sentences = append(sentences, sentence)
		}
	}
	return sentences
}
