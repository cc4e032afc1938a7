package registry

import "sync"

// priorityMutex lets the applier pass the goroutines of the clients. A contended sync.Mutex serves its waiters in turn,
// so the applier would apply one command for each round of up to a thousand clients.
type priorityMutex struct {
	// Only the holder of queue may wait for inner without priority.
	queue, inner sync.Mutex
}

func (m *priorityMutex) Lock() {
	m.queue.Lock()
	defer m.queue.Unlock()
	m.inner.Lock()
}

// LockWithPriority competes with at most one caller of Lock.
func (m *priorityMutex) LockWithPriority() { m.inner.Lock() }

func (m *priorityMutex) Unlock() { m.inner.Unlock() }
