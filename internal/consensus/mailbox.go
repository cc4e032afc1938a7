package consensus

import (
	"context"
	"sync"
)

// mailbox is the queue of one goroutine. It has no capacity, so that no sender waits: maxPendingSize and Raft's flow
// control bound what enters it.
type mailbox struct {
	mutex   sync.Mutex
	tasks   []func() error
	arrival chan struct{}
}

func newMailbox() *mailbox { return &mailbox{arrival: make(chan struct{}, 1)} }

func (m *mailbox) post(task func() error) {
	m.mutex.Lock()
	m.tasks = append(m.tasks, task)
	m.mutex.Unlock()
	select {
	case m.arrival <- struct{}{}:
	default:
	}
}

// serve runs the tasks in order, and calls flush after those that waited together, until an error or the end of ctx.
func (m *mailbox) serve(ctx context.Context, flush func() error) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-m.arrival:
		}
		m.mutex.Lock()
		tasks := m.tasks
		m.tasks = nil
		m.mutex.Unlock()
		for _, task := range tasks {
			if err := task(); err != nil {
				return err
			}
		}
		if err := flush(); err != nil {
			return err
		}
	}
}
