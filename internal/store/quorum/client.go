package quorum

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/link"
	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/support/netdelay"
)

const (
	// While calls are pending, Run wakes at least every maxSleepDuration. A wake-up that is minPause late shows that the
	// process was paused or had no CPU.
	maxSleepDuration = 50 * time.Millisecond
	minPause         = 20 * time.Millisecond
)

// ClientOptions configures a Client.
type ClientOptions struct {
	Addresses [store.ReplicaCount]string // In the order of the replicas' indexes.
	TLSConfig *tls.Config
	Timeout   time.Duration // Defaults to DefaultTimeout.
	Logger    *slog.Logger  // Defaults to slog.Default().
	// Delay, if set, extends the timeouts of the connections.
	Delay *netdelay.Meter
}

// Client is the TicketStore that a relay uses. Calls make progress only while Run runs.
type Client struct {
	links [store.ReplicaCount]link.Link
	wake  link.WakeSignal

	mutex       sync.Mutex
	quorum      *Quorum
	wakeTime    time.Time // When Run next calls HandleTimeout. Zero if it waits only for wake.
	isConnected [store.ReplicaCount]bool
}

var _ store.TicketStore = (*Client)(nil)

// NewClient returns a client that is not yet connected.
func NewClient(options ClientOptions) *Client {
	c := &Client{wake: link.NewWakeSignal()}
	timeout := cmp.Or(options.Timeout, store.DefaultTimeout)
	c.quorum = New(timeout, protocol.NewRandomSource(), func(replicaIndex int, message []byte) {
		c.links[replicaIndex].Queue.EnqueueMessage(message)
	})
	for replicaIndex, address := range options.Addresses {
		c.links[replicaIndex] = link.Link{
			Address:   address,
			TLSConfig: options.TLSConfig,
			Logger:    cmp.Or(options.Logger, slog.Default()),
			Queue:     link.NewSendQueue(),
			Delay:     options.Delay,
			OnDialed:  func(isConnected bool) { c.setConnected(replicaIndex, isConnected) },
			HandleMessage: func(message []byte) (err error) {
				c.updateQuorum(func(now time.Time) {
					err = c.quorum.HandleResults(now, replicaIndex, message)
					c.isConnected[replicaIndex] = err == nil
				})
				return err
			},
		}
	}
	return c
}

// Issue implements TicketStore.
func (c *Client) Issue(request store.IssueRequest, done func(generation uint64, err error)) {
	c.updateQuorum(func(now time.Time) { c.quorum.StartIssue(now, request, done) })
}

// Redeem implements TicketStore.
func (c *Client) Redeem(request store.RedeemRequest, done func(err error)) {
	c.updateQuorum(func(now time.Time) { c.quorum.StartRedemption(now, request, done) })
}

// Run keeps the connections open until ctx ends. Pending and later calls then fail with ErrNoQuorum.
func (c *Client) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	for replicaIndex := range c.links {
		group.Go(func() {
			c.links[replicaIndex].MaintainConnection(ctx)
			c.setConnected(replicaIndex, false)
		})
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-c.wake:
		case <-timer.C:
		}
		c.updateQuorum(func(now time.Time) {
			if c.handleWakeUp(now); !c.wakeTime.IsZero() {
				timer.Reset(c.wakeTime.Sub(now))
			}
		})
	}
}

// handleWakeUp handles the timeouts that are due, and sets wakeTime. The caller holds the lock.
func (c *Client) handleWakeUp(now time.Time) {
	if pause := now.Sub(c.wakeTime); !c.wakeTime.IsZero() && pause >= minPause {
		c.quorum.ExtendDeadlines(now, pause)
	}
	c.quorum.HandleTimeout(now)
	if c.wakeTime = c.quorum.NextTimeout(); c.wakeTime.Sub(now) > maxSleepDuration {
		c.wakeTime = now.Add(maxSleepDuration)
	}
}

func (c *Client) setConnected(replicaIndex int, isConnected bool) {
	c.updateQuorum(func(now time.Time) {
		// The address may be that of another replica, so the connection counts only after an answer.
		c.isConnected[replicaIndex] = false
		if isConnected {
			c.links[replicaIndex].Queue.EnqueueMessage(encodeIndexRequest())
		}
		c.quorum.SetReachable(now, replicaIndex, isConnected)
	})
}

// updateQuorum runs update under the lock, and then the resulting callbacks outside it.
func (c *Client) updateQuorum(update func(now time.Time)) {
	c.mutex.Lock()
	update(time.Now())
	if next := c.quorum.NextTimeout(); !next.IsZero() && (c.wakeTime.IsZero() || next.Before(c.wakeTime)) {
		c.wakeTime = next
		c.wake.NotifyWaiter()
	}
	completions := c.quorum.Completions
	c.quorum.Completions = nil
	c.mutex.Unlock()
	for index := range completions {
		completions[index].RunCallback()
	}
}

// GetStatus returns the connections' state and the totals since NewClient.
func (c *Client) GetStatus() ClientStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status := ClientStatus{Connected: c.isConnected, ClientCounters: c.quorum.counters}
	for replicaIndex := range c.links {
		status.DroppedMessageCount += c.links[replicaIndex].Queue.GetDropCount()
	}
	return status
}
