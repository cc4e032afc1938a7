package localcluster

import "github.com/liverelay/liverelay/internal/node/config"

// planVoters returns the voters that docs/registry.md recommends without a witness, or nil for a single region.
func (c *Cluster) planVoters() (voters []config.Voter) {
	countsByRegionCount := [][]int{2: {3}, 3: {2, 2, 1}, 4: {2, 1, 1, 1}, 5: {1, 1, 1, 1, 1}}
	for regionIndex, count := range countsByRegionCount[min(len(c.options.Regions), 5)] {
		for index, store := range c.ListNodes(config.RoleStore, c.options.Regions[regionIndex].Name)[:count] {
			voters = append(voters, config.Voter{Region: store.Region, Index: index, Address: store.Config.RPC.Listen.String()})
		}
	}
	return voters
}
