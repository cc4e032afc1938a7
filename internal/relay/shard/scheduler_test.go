package shard

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/relay/admission"
)

func TestPollsFollowTheirDeadlines(t *testing.T) {
	h := newHarness()
	playing := h.addPeers(KindSDK, 10*SocketBatchSize)
	h.runFor(2 * time.Second)
	h.scheduler.advance(h.now)
	for _, peer := range playing {
		peer.RequestPoll()
	}
	starting, child := h.addPeers(KindSDK, 1)[0], h.addPeers(KindChildRelay, 1)[0]
	if h.runOneStep(); h.polled[0] != child || h.polled[1] != starting || h.quota.JoinCount != 1 {
		t.Errorf("the child, the new viewer or a join waited for playing viewers: quota = %+v", h.quota)
	}

	h.now = h.now.Add(hintWait)
	h.runOneStep()
	starting, child = h.addPeers(KindSDK, 1)[0], h.addPeers(KindChildRelay, 1)[0]
	if h.runOneStep(); h.polled[0] != child || h.polled[1] == starting {
		t.Error("expected the child, and then the playing viewers whose deadlines have passed")
	}
	var total admission.HandshakeQuota
	for range lateStepsPerJoin {
		h.runOneStep()
		total.TotalCount += h.quota.TotalCount
		total.JoinCount += h.quota.JoinCount
	}
	if total.JoinCount != 1 || total.TotalCount < lateStepsPerJoin {
		t.Errorf("the quotas of %d steps sum to %+v, expected resumes in each and one join", lateStepsPerJoin, total)
	}
	for index, peer := range playing {
		if peer.hint.Lifetime != briefHintLifetime {
			t.Fatalf("viewer %d has the hint %+v, expected a brief one before its poll", index, peer.hint)
		}
	}
}

func TestBusyTimeIncludesLateWakeUps(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for _, test := range []struct{ sleep, elapsed, expected time.Duration }{
		{0, 30 * time.Millisecond, 30 * time.Millisecond},
		{50 * time.Millisecond, 30 * time.Millisecond, time.Millisecond},
		{50 * time.Millisecond, 50*time.Millisecond + maxWakeDelay, time.Millisecond},
		{50 * time.Millisecond, 250*time.Millisecond + maxWakeDelay, 201 * time.Millisecond},
	} {
		var meter busyMeter
		meter.startStep(now)
		meter.deadline = now.Add(test.sleep)
		meter.countUntil(now.Add(time.Millisecond))
		meter.startStep(now.Add(test.elapsed))
		if busy, _ := meter.takeDurations(); busy != test.expected {
			t.Errorf("busy = %v after a step of 1ms, expected %+v", busy, test)
		}
	}
}
