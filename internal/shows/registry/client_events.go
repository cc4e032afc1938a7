package registry

import (
	"context"
	"sync"

	"github.com/liverelay/liverelay/internal/shows/state"
)

// windowFactor events per concurrent delivery keep all of them busy if a round trip to the leader takes twice as long
// as the backend.
const windowFactor = 3

// eventQueue holds the events that the leader has lent on the present stream.
type eventQueue struct {
	window    int
	queue     []lentEvent
	available *sync.Cond
	// recentSerials are the latest deliveries. The next leader gets them, because their acknowledgement may have been lost.
	recentSerials []state.Serial
	pendingCount  int
	isNearLeader  bool
}

func (q *eventQueue) addEvents(message *leaderMessage) {
	q.pendingCount, q.queue = message.PendingEventCount, append(q.queue, message.Events...)
	for range message.Events {
		q.available.Signal()
	}
}

// DeliverEvents passes undelivered events to deliver, in up to concurrency goroutines, until ctx ends. deliver makes one
// attempt. After an error, some gateway gets the event again, at intervals from a second to a minute, for a day.
func (c *Client) DeliverEvents(ctx context.Context, concurrency int, deliver func(context.Context, state.Event) error) {
	q := &c.events
	setWindow := func(window int) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		q.window = window
		q.available.Broadcast()
		c.wake.raise()
	}
	setWindow(windowFactor * concurrency)
	var workers sync.WaitGroup
	for range concurrency {
		workers.Go(func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			for ctx.Err() == nil {
				if len(q.queue) == 0 {
					q.available.Wait()
					continue
				}
				lent := q.queue[0]
				q.queue = q.queue[1:]
				c.mutex.Unlock()
				err := deliver(ctx, lent.Event)
				c.mutex.Lock()
				if err == nil {
					c.output.Delivered = append(c.output.Delivered, lent.Serial)
					q.recentSerials = append(q.recentSerials[max(0, len(q.recentSerials)-10*windowFactor*concurrency):], lent.Serial)
				} else {
					c.output.Failed = append(c.output.Failed, lent.Serial)
				}
				c.wake.raise()
			}
		})
	}
	<-ctx.Done()
	setWindow(0)
	workers.Wait()
}

// GetPendingEventCount returns the size of the outbox in the leader's latest message.
func (c *Client) GetPendingEventCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.events.pendingCount
}
