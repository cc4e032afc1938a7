package raftstore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/link"
	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/store/quorum"
)

// These equal the leaderless client's values.
const (
	issueBatchDelay = 10 * time.Millisecond
	maxBatchSize    = 1024 * protocol.CallSize
	maxPendingCalls = 1 << 16
)

type pendingCall struct {
	protocol.Call
	deadline time.Time
	done     func(generation uint64, err error) // Nil once the call is complete.
}

type completion struct {
	done       func(generation uint64, err error)
	generation uint64
	err        error
}

// client stays connected to all replicas. A new leader announces itself, and gets the pending calls
// at once, so a failover costs no dial, redirect or retry timer.
type client struct {
	timeout time.Duration
	links   [store.ReplicaCount]link.Link
	wake    link.WakeSignal

	mutex sync.Mutex
	// ring holds the calls with IDs in [firstID, nextID). The leader has been sent those below unsentID.
	ring                      [maxPendingCalls]pendingCall
	firstID, unsentID, nextID uint64
	wakeTime                  time.Time
	leaderIndex               int
	leaderTerm                uint64 // Zero while no leader is known.
	isStopped                 bool
	batch                     []byte
	completions               []completion
	status                    quorum.ClientStatus
}

// NewClient stands in for quorum.NewClient.
func NewClient(options quorum.ClientOptions) *client {
	c := &client{timeout: cmp.Or(options.Timeout, store.DefaultTimeout), wake: link.NewWakeSignal(), batch: []byte{kindCalls}}
	for index, address := range options.Addresses {
		c.links[index] = link.Link{
			Address: address, TLSConfig: options.TLSConfig, Logger: cmp.Or(options.Logger, slog.Default()), Queue: link.NewSendQueue(),
			OnDialed: func(isConnected bool) { c.updateState(func() { c.handleDial(index, isConnected) }) },
			HandleMessage: func(message []byte) (err error) {
				c.updateState(func() { err = c.handleMessage(index, message[0], message[1:]) })
				return err
			},
		}
	}
	return c
}

func (c *client) Issue(request store.IssueRequest, done func(uint64, error)) {
	c.startCall(protocol.BuildIssue(request), issueBatchDelay, done)
}

func (c *client) Redeem(request store.RedeemRequest, done func(error)) {
	c.startCall(protocol.BuildRedemption(request, rand.Uint64()), 0, func(_ uint64, err error) { done(err) })
}

func (c *client) startCall(call protocol.Call, batchDelay time.Duration, done func(uint64, error)) {
	c.updateState(func() {
		if c.isStopped || c.nextID-c.firstID == maxPendingCalls {
			c.completeCall(&pendingCall{done: done}, 0, store.ErrNoQuorum)
			return
		}
		now := time.Now()
		call.ID = c.nextID
		c.nextID++
		*c.getCall(call.ID) = pendingCall{call, now.Add(c.timeout), done}
		if flushTime := now.Add(batchDelay); flushTime.Before(c.wakeTime) {
			c.wakeTime = flushTime
			c.wake.NotifyWaiter()
		}
	})
}

func (c *client) getCall(id uint64) *pendingCall { return &c.ring[id%maxPendingCalls] }

func (c *client) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	for index := range c.links {
		group.Go(func() { c.links[index].MaintainConnection(ctx) })
	}
	timer, watchTicks := time.NewTimer(0), time.Tick(watchInterval)
	for !c.isStopped {
		select {
		case <-ctx.Done():
		case <-c.wake:
		case <-timer.C:
		case <-watchTicks:
			for index := range c.links {
				c.links[index].Queue.EnqueueMessage([]byte{kindWatch})
			}
		}
		c.updateState(func() {
			now := time.Now()
			if c.isStopped = ctx.Err() != nil; c.isStopped || !now.Before(c.wakeTime) {
				c.handleTimeout(now)
			}
			timer.Reset(c.wakeTime.Sub(now))
		})
	}
	return nil
}

func (c *client) handleTimeout(now time.Time) {
	for c.firstID < c.nextID && (c.isStopped || !c.getCall(c.firstID).deadline.After(now)) {
		c.completeCall(c.getCall(c.firstID), 0, store.ErrNoQuorum)
	}
	c.sendCalls()
	if c.wakeTime = now.Add(time.Hour); c.firstID < c.nextID {
		c.wakeTime = c.getCall(c.firstID).deadline
	}
}

func (c *client) sendCalls() {
	for c.unsentID = max(c.unsentID, c.firstID); c.leaderTerm != 0 && c.unsentID < c.nextID; {
		for c.batch = c.batch[:1]; c.unsentID < c.nextID && len(c.batch) < maxBatchSize; c.unsentID++ {
			if pending := c.getCall(c.unsentID); pending.done != nil {
				c.batch = protocol.AppendCall(c.batch, &pending.Call)
			}
		}
		c.links[c.leaderIndex].Queue.EnqueueMessage(c.batch)
	}
}

func (c *client) handleDial(replicaIndex int, isConnected bool) {
	c.status.Connected[replicaIndex] = isConnected
	if replicaIndex == c.leaderIndex {
		c.leaderTerm = 0
	}
	c.links[replicaIndex].Queue.EnqueueMessage([]byte{kindWatch})
}

func (c *client) handleMessage(replicaIndex int, kind byte, body []byte) error {
	switch {
	case kind == kindLeader && len(body) == 8:
		if term := byteOrder.Uint64(body); term > c.leaderTerm {
			// The claim makes a repeated redemption idempotent.
			c.leaderIndex, c.leaderTerm, c.unsentID = replicaIndex, term, c.firstID
			c.sendCalls()
		}
	case kind == kindResults && len(body)%resultSize == 8:
		for result := range slices.Chunk(body[8:], resultSize) {
			id := byteOrder.Uint64(result)
			switch pending := c.getCall(id); {
			case pending.ID != id || pending.done == nil:
			case protocol.Verdict(result[8]) == protocol.VerdictGranted:
				c.completeCall(pending, byteOrder.Uint64(body), nil)
			case protocol.Verdict(result[8]) == protocol.VerdictUnavailable:
				c.completeCall(pending, 0, store.ErrNoQuorum)
			default:
				c.completeCall(pending, 0, store.ErrSpent)
			}
		}
	default:
		return fmt.Errorf("invalid reply of kind %d with %d bytes", kind, len(body))
	}
	return nil
}

func (c *client) completeCall(pending *pendingCall, generation uint64, err error) {
	c.status.CountResult(pending.IsRedemption(), err)
	c.completions = append(c.completions, completion{pending.done, generation, err})
	pending.done = nil
	for c.firstID < c.nextID && c.getCall(c.firstID).done == nil {
		c.firstID++
	}
}

// updateState runs update under the lock, and then the resulting callbacks outside it.
func (c *client) updateState(update func()) {
	c.mutex.Lock()
	update()
	completions := c.completions
	c.completions = nil
	c.mutex.Unlock()
	for _, result := range completions {
		result.done(result.generation, result.err)
	}
}

func (c *client) GetStatus() (status quorum.ClientStatus) {
	c.updateState(func() { status = c.status })
	for index := range c.links {
		status.DroppedMessageCount += c.links[index].Queue.GetDropCount()
	}
	return status
}
