// Package qdisc counts the packets that the kernel's transmit queues drop.
//
// A UDP send succeeds although the interface's queueing discipline drops the datagram, so only the discipline's own
// statistics show that loss. See journal/drop-metrics.md.
package qdisc

import "sync"

// queueID names the root queueing discipline of an interface.
type queueID struct {
	interfaceIndex int
	handle         uint32
}

// DropCounter sums the drops of all interfaces in the network namespace, whichever process sent the packets. It is
// safe for concurrent use.
type DropCounter struct {
	mutex sync.Mutex
	// latestCounts is nil until the first successful read.
	latestCounts map[queueID]uint32
	total        uint64
}

// Read returns the number of drops since the first successful Read. After an error, it returns the previous number.
func (c *DropCounter) Read() (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts, err := readDropCounts()
	if err == nil {
		c.addCounts(counts)
	}
	return c.total, err
}

func (c *DropCounter) addCounts(counts map[queueID]uint32) {
	for id, count := range counts {
		switch latestCount := c.latestCounts[id]; {
		case c.latestCounts == nil:
		case count >= latestCount:
			c.total += uint64(count - latestCount)
		default: // The kernel's counter has wrapped or was reset.
			c.total += uint64(count)
		}
	}
	c.latestCounts = counts
}
