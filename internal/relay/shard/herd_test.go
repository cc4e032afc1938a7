package shard

import (
	"testing"
	"time"
)

// The viewers who have resumed first are due with their backlogs for the whole herd.
func TestBacklogsOfAHerdDoNotStarveItsResumes(t *testing.T) {
	const queuedCount, backlogPollCost, maxQueueDelay = 100, 300 * time.Microsecond, 250 * time.Millisecond
	h := newHarness()
	h.pollCost = backlogPollCost
	h.addPeers(KindSDK, 40*SocketBatchSize)
	startTime := h.now
	for servedCount := 0; servedCount < queuedCount; servedCount += h.quota.TotalCount {
		h.runOneStep()
	}
	if delay := h.now.Sub(startTime); delay > maxQueueDelay {
		t.Errorf("the last of %d resumes waited %v, expected at most %v", queuedCount, delay, maxQueueDelay)
	}
}
