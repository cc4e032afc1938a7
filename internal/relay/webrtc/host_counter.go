package webrtc

import "sync"

type hostKey struct {
	show      string
	isStandby bool
}

// hostCounter counts a relay's WHIP sessions, including those without a frame yet. Its zero value is empty.
type hostCounter struct {
	mutex  sync.Mutex
	counts map[hostKey]int
}

func (c *hostCounter) addCount(key hostKey, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[hostKey]int{}
	}
	if c.counts[key] += delta; c.counts[key] == 0 {
		delete(c.counts, key)
	}
}

func (c *hostCounter) hasSession(key hostKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counts[key] > 0
}
