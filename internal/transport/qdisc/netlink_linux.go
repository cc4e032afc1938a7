package qdisc

import "github.com/vishvananda/netlink"

// readDropCounts reads only the root disciplines, whose counts include those of their children.
func readDropCounts() (map[queueID]uint32, error) {
	disciplines, err := netlink.QdiscList(nil)
	counts := map[queueID]uint32{}
	for _, discipline := range disciplines {
		attributes := discipline.Attrs()
		if attributes.Parent == netlink.HANDLE_ROOT && attributes.Statistics != nil {
			counts[queueID{attributes.LinkIndex, attributes.Handle}] = attributes.Statistics.Queue.Drops
		}
	}
	return counts, err
}
