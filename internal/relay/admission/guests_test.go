package admission

import (
	"slices"
	"testing"
	"time"
)

func TestGuestJoinsRunLastAndFillOnlyTheirOwnQueue(t *testing.T) {
	var queue HandshakeQueue[Priority]
	now := time.Now()
	for range shortQueueLength {
		queue.Push(now, PriorityGuestJoin, PriorityGuestJoin)
	}
	now = now.Add(2 * MaxJoinQueueDelay)
	if !queue.IsFull(now, PriorityGuestJoin) || queue.IsFull(now, PriorityJoin) {
		t.Error("expected only the guests' queue to be full")
	}
	queue.Push(now, PriorityJoin, PriorityJoin)
	queue.Push(now, PriorityResume, PriorityResume)
	var order []Priority
	queue.RunNext(now, HandshakeQuota{4, 2}, func(priority Priority, _ time.Duration) { order = append(order, priority) })
	if expected := []Priority{PriorityResume, PriorityJoin, PriorityGuestJoin}; !slices.Equal(order, expected) {
		t.Errorf("order = %v, expected %v", order, expected)
	}
}
