package replicated

import (
	"sync"
	"time"
)

// Stores that start together may all lack entries. So they first copy the peers, and those without a complete log
// also wait for the pushes of the running members.
const (
	// interruptedCopyTimeout is how long a store waits for a region that has sent only part of its log.
	interruptedCopyTimeout = 30 * time.Second
	// firstPollTimeout lets each running member retry its poll of a store that has just started.
	firstPollTimeout = maxRetryDelay + 100*time.Millisecond
	// pushTimeout is how long a store waits for the next page of a member's backlog.
	pushTimeout = pushInterval + 2*time.Second
)

// regionCopy is the progress of the first copy of one region's peers.
type regionCopy struct {
	mutex sync.Mutex
	// isPending holds the peers that have neither ended their copy nor failed since their latest page.
	isPending map[string]bool
	// partialPageTime and isCopied count only the peers that are synchronized or have a complete log.
	partialPageTime time.Time
	isCopied        bool
}

func newRegionCopy(addresses []string) *regionCopy {
	c := &regionCopy{isPending: map[string]bool{}}
	for _, address := range addresses {
		c.isPending[address] = true
	}
	return c
}

func (c *regionCopy) recordPoll(address string, state sourceState, isLast bool, err error) (isDone bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && !isLast {
		c.isPending[address] = true
	} else {
		delete(c.isPending, address)
	}
	if err == nil && (state.IsSynchronized || state.HasCompleteLog) {
		c.partialPageTime, c.isCopied = time.Now(), c.isCopied || isLast
	}
	return len(c.isPending) == 0 && (c.isCopied || time.Since(c.partialPageTime) >= interruptedCopyTimeout)
}

// expectPush makes a store that has started without a complete log wait for timeout.
func (l *Log[K, E]) expectPush(timeout time.Duration) {
	if l.options.IsStore && !l.file.wasComplete && !l.IsSynchronized() {
		l.pushDeadline.advanceTo(time.Now().Add(timeout))
	}
}

func (l *Log[K, E]) isCopyingPeers() bool {
	return l.options.IsStore && (l.uncopiedRegionCount.Load() > 0 || time.Now().Before(l.pushDeadline.load()))
}
