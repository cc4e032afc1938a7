package peer

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

// Pool bounds how many DTLS handshakes compute at once. It is safe for concurrent use.
type Pool struct {
	slots       chan struct{}
	queueLength atomic.Int64
}

// NewPool returns a Pool that runs at most workerCount handshake steps at once.
func NewPool(workerCount int) *Pool {
	return &Pool{slots: make(chan struct{}, max(workerCount, 1))}
}

var getSharedPool = sync.OnceValue(func() *Pool { return NewPool(runtime.GOMAXPROCS(0)) })

// GetQueueLength returns how many handshake steps wait for a worker.
func (p *Pool) GetQueueLength() int { return int(p.queueLength.Load()) }

// runStep waits for a free slot, in arrival order, and calls step.
func (p *Pool) runStep(ctx context.Context, step func() error) error {
	p.queueLength.Add(1)
	select {
	case p.slots <- struct{}{}:
		p.queueLength.Add(-1)
		defer func() { <-p.slots }()
		return step()
	case <-ctx.Done():
		p.queueLength.Add(-1)
		return ctx.Err()
	}
}
