package config

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// Shows configures the registry of shows.
type Shows struct {
	// Voters is empty if the stores of the only region vote. Use Config.ListVoters.
	Voters []Voter `yaml:"voters"`
}

// Voter is a store that votes in the registry.
type Voter struct {
	Region string `yaml:"region"`
	Index  int    `yaml:"index"` // Its store.index.
	// Address is its node RPC address (host:port), as this node reaches it.
	Address string `yaml:"address"`
	// Zone is empty, or its node.zone. In this node's region it defaults to that of store.zones.
	Zone string `yaml:"zone,omitempty"`
}

const missingVoterIndex = math.MinInt

// UnmarshalYAML marks a missing index, which would otherwise name the store 0.
func (v *Voter) UnmarshalYAML(decode func(any) error) error {
	type fields Voter
	v.Index = missingVoterIndex
	return decode((*fields)(v))
}

// GetName returns the voter's identity, such as eu/0.
func (v Voter) GetName() string { return fmt.Sprintf("%s/%d", v.Region, v.Index) }

// ListVoters returns the voters in an order that is the same on every node.
func (c *Config) ListVoters() []Voter {
	voters, stores := slices.Clone(c.Shows.Voters), c.ListStores()
	if len(voters) == 0 {
		return stores
	}
	for index, voter := range voters {
		if storeIndex := slices.IndexFunc(stores, func(store Voter) bool { return store.GetName() == voter.GetName() }); storeIndex >= 0 {
			voters[index].Zone = cmp.Or(voter.Zone, stores[storeIndex].Zone)
		}
	}
	slices.SortFunc(voters, func(a, b Voter) int { return cmp.Or(cmp.Compare(a.Region, b.Region), a.Index-b.Index) })
	return voters
}

// ListVoterAddresses returns the addresses of ListVoters.
func (c *Config) ListVoterAddresses() (addresses []string) {
	for _, voter := range c.ListVoters() {
		addresses = append(addresses, voter.Address)
	}
	return addresses
}

// ListVoterNames returns the names of ListVoters.
func (c *Config) ListVoterNames() (names []string) {
	for _, voter := range c.ListVoters() {
		names = append(names, voter.GetName())
	}
	return names
}

// FindVoterIndex returns the index of this store in ListVoters, or -1.
func (c *Config) FindVoterIndex() int {
	return slices.Index(c.ListVoterNames(), Voter{Region: c.Node.Region, Index: c.Store.Index}.GetName())
}

// IsWitness reports whether this store is a voter at a site that serves no viewers. It then has no ticket store.
func (c *Config) IsWitness() bool { return c.FindVoterIndex() >= 0 && c.isWitnessSite(c.Node.Region) }

func (c *Config) isWitnessSite(name string) bool {
	return len(c.Regions) > 0 && !slices.ContainsFunc(c.Regions, func(region Region) bool { return region.Name == name })
}

// DescribeVoters says which failures the registry survives, and returns the regions whose loss stops it.
func (c *Config) DescribeVoters() (description string, essentialRegions []string) {
	voters, counts := c.ListVoters(), map[string]int{}
	for _, voter := range voters {
		counts[voter.Region]++
	}
	tolerance := len(voters) / 2
	description = fmt.Sprintf("the registry survives the loss of any %d of its %d voters", tolerance, len(voters))
	if index := slices.IndexFunc(voters, func(voter Voter) bool { return c.isWitnessSite(voter.Region) }); index >= 0 {
		// A mistyped region looks the same.
		description = fmt.Sprintf("with %s as a witness, because its region is not in regions, %s", voters[index].GetName(), description)
	}
	for _, region := range slices.Sorted(maps.Keys(counts)) {
		if counts[region] > tolerance {
			essentialRegions = append(essentialRegions, region)
		}
	}
	switch {
	case len(c.Regions) <= 1 && len(counts) == 1:
		return description, nil
	case essentialRegions != nil:
		return description + ", but not of region " + strings.Join(essentialRegions, ", "), essentialRegions
	case len(counts) == len(voters) && tolerance > 1:
		return description + ", and of any 2 regions", nil
	default:
		return description + ", and of any 1 region", nil
	}
}

func (c *Config) validateVoters(v *validator) {
	voters := c.Shows.Voters
	if len(voters) == 0 {
		v.require(len(c.Regions) <= 1, "shows.voters is required with several regions, because each would form a registry of its own: "+
			"list the same 3 or 5 stores on every node, as docs/registry.md describes")
		return
	}
	v.require(len(voters) == 3 || len(voters) == 5, "shows.voters has %d items, expected 3 or 5", len(voters))
	var addresses, names, witnesses []string
	for index, voter := range voters {
		err := auth.ValidateRegionName(voter.Region)
		v.require(err == nil, "shows.voters[%d].region: %w", index, err)
		v.require(voter.Index != missingVoterIndex, "shows.voters[%d].index is required: the store.index of that store", index)
		v.require(voter.Index == missingVoterIndex || voter.Index >= 0 && voter.Index < StoreReplicaCount,
			"shows.voters[%d].index is %d, expected 0, 1 or 2", index, voter.Index)
		v.require(!slices.Contains(names, voter.GetName()), "shows.voters lists the store %s more than once", voter.GetName())
		addresses, names = append(addresses, voter.Address), append(names, voter.GetName())
		if c.isWitnessSite(voter.Region) {
			witnesses = append(witnesses, voter.GetName())
		}
	}
	v.checkHostPorts("shows.voters", addresses)
	v.require(len(witnesses) <= 1, "shows.voters has %v outside regions, expected at most one witness", witnesses)
}
