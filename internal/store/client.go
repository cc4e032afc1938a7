package store

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"
)

// DefaultTimeout is the deadline of a call.
const DefaultTimeout = 250 * time.Millisecond

// ClientOptions configures a Client.
type ClientOptions struct {
	Addresses [ReplicaCount]string // In the order of the replicas' indexes.
	TLSConfig *tls.Config
	Timeout   time.Duration // Defaults to DefaultTimeout.
	Logger    *slog.Logger  // Defaults to slog.Default().
}

// Client is the TicketStore that a relay uses. Calls make progress only while Run runs.
type Client struct {
	links [ReplicaCount]ReplicaLink
	wake  WakeSignal

	mutex       sync.Mutex
	quorum      *quorum
	wakeTime    time.Time // When Run next calls handleTimeout. Zero if it waits only for wake.
	isConnected [ReplicaCount]bool
}

var _ TicketStore = (*Client)(nil)

// NewClient returns a client that is not yet connected.
func NewClient(options ClientOptions) *Client {
	c := &Client{wake: NewWakeSignal()}
	c.quorum = newQuorum(cmp.Or(options.Timeout, DefaultTimeout), newRandomSource(), func(replicaIndex int, message []byte) {
		c.links[replicaIndex].Queue.EnqueueMessage(message)
	})
	for replicaIndex, address := range options.Addresses {
		c.links[replicaIndex] = ReplicaLink{
			Address:   address,
			TLSConfig: options.TLSConfig,
			Logger:    cmp.Or(options.Logger, slog.Default()),
			Queue:     NewSendQueue(),
			OnDialed:  func(isConnected bool) { c.setConnected(replicaIndex, isConnected) },
			HandleMessage: func(message []byte) (err error) {
				c.updateQuorum(func(now time.Time) { err = c.quorum.handleResults(now, replicaIndex, message) })
				return err
			},
		}
	}
	return c
}

// newRandomSource returns a cryptographically strong generator for use under a lock.
func newRandomSource() func() uint64 {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.NewChaCha8(seed).Uint64
}

// Issue implements TicketStore.
func (c *Client) Issue(request IssueRequest, done func(generation uint64, err error)) {
	c.updateQuorum(func(now time.Time) { c.quorum.startIssue(now, request, done) })
}

// Redeem implements TicketStore.
func (c *Client) Redeem(request RedeemRequest, done func(err error)) {
	c.updateQuorum(func(now time.Time) { c.quorum.startRedemption(now, request, done) })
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
			c.quorum.handleTimeout(now)
			if c.wakeTime = c.quorum.getNextTimeout(); !c.wakeTime.IsZero() {
				timer.Reset(c.wakeTime.Sub(now))
			}
		})
	}
}

func (c *Client) setConnected(replicaIndex int, isConnected bool) {
	c.updateQuorum(func(now time.Time) {
		c.isConnected[replicaIndex] = isConnected
		c.quorum.setReachable(now, replicaIndex, isConnected)
	})
}

// updateQuorum runs update under the lock, and then the resulting callbacks outside it.
func (c *Client) updateQuorum(update func(now time.Time)) {
	c.mutex.Lock()
	update(time.Now())
	if next := c.quorum.getNextTimeout(); !next.IsZero() && (c.wakeTime.IsZero() || next.Before(c.wakeTime)) {
		c.wakeTime = next
		c.wake.NotifyWaiter()
	}
	completions := c.quorum.completions
	c.quorum.completions = nil
	c.mutex.Unlock()
	for index := range completions {
		completions[index].runCallback()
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
