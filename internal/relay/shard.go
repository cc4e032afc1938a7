package relay

import (
	"context"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/timerwheel"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// pollBatchSize bounds the time between two socket reads to about a millisecond.
const pollBatchSize = 64

// maxReadsPerPoll leaves media at least half of the time while datagrams flood the socket.
const maxReadsPerPoll = 4

// task runs on a shard's goroutine.
type task func(now time.Time)

// datagramConn is a *udpio.Conn, or a test's replacement.
type datagramConn interface {
	udpio.Output
	Flush()
	Wake()
	Deliver(udpio.Datagram)
}

type shard struct {
	relay *Relay
	conn  datagramConn
	wheel *timerwheel.Wheel[*session]

	sessions  map[*session]struct{}
	audiences map[*media.Stream]*audience
	// connections has every SDK connection from its server flight on, and attempts from its first request.
	connections map[control.ConnectionID]*connection
	attempts    map[control.TransactionID]*connection

	resumeQueue, joinQueue handshakeQueue
	overload               overloadMeter
	// unfinishedJoinCount counts the joins that are queued or wait for their token.
	unfinishedJoinCount int
	nextMaintenanceTime time.Time
	nextAccessCheckTime time.Time
	shortWakeEndTime    time.Time
	readCount           uint
	// request is reused for parsing.
	request control.Request

	taskMutex         sync.Mutex
	tasks, spareTasks []task
}

func newShard(now time.Time, relay *Relay, conn datagramConn) *shard {
	return &shard{
		relay: relay, conn: conn, wheel: timerwheel.New[*session](now),
		sessions: map[*session]struct{}{}, audiences: map[*media.Stream]*audience{},
		connections: map[control.ConnectionID]*connection{}, attempts: map[control.TransactionID]*connection{},
	}
}

func (s *shard) run(ctx context.Context, conn *udpio.Conn) error {
	defer context.AfterFunc(ctx, s.conn.Wake)()
	defer s.closeSessions()
	for deadline := time.Now(); ctx.Err() == nil; {
		datagrams, err := conn.ReadBatch(deadline)
		if err != nil {
			return err
		}
		now := time.Now()
		deadline = s.runStep(now, datagrams)
		conn.Flush()
		conn.SetWakeInterval(s.getWakeInterval(now))
	}
	return nil
}

// runStep does a bounded amount of work, in order of priority, and returns the next deadline.
func (s *shard) runStep(now time.Time, datagrams []udpio.Datagram) time.Time {
	s.wheel.Advance(now)
	for index := range datagrams {
		s.routeDatagram(now, &datagrams[index])
	}
	s.runTasks(now)
	if !now.Before(s.nextMaintenanceTime) {
		s.runMaintenance(now)
	}
	s.refuseOverdueHandshakes(now)
	// A backlog in the socket is a queue that admission cannot see, and it delays feedback and refusals.
	hasBacklog := len(datagrams) >= socketBatchSize
	if s.readCount++; hasBacklog && s.readCount%maxReadsPerPoll != 0 {
		return now
	}
	if s.pollSessions(now) || hasBacklog || s.runHandshakes(now) {
		return now
	}
	return transport.PickEarlier(s.wheel.GetNextDeadline(), s.nextMaintenanceTime)
}

// pollSessions reports whether more sessions may be due.
func (s *shard) pollSessions(now time.Time) bool {
	s.prefetchDueSessions()
	for range pollBatchSize {
		timer := s.wheel.PopExpired(now)
		if timer == nil {
			return false
		}
		session := timer.Value
		s.prefetchDueSessions()
		deadline := session.peer.poll(now)
		if session.isClosed {
			continue
		}
		session.updateWorkingSets()
		if !deadline.IsZero() {
			// A deadline in the past must not starve the handshakes.
			s.wheel.Schedule(timer, now.Add(max(deadline.Sub(now), 1)))
		}
	}
	return true
}

// postTask never blocks. Each producer has a bounded number of tasks outstanding.
func (s *shard) postTask(task task) {
	s.taskMutex.Lock()
	s.tasks = append(s.tasks, task)
	s.taskMutex.Unlock()
	s.conn.Wake()
}

func (s *shard) runTasks(now time.Time) {
	s.taskMutex.Lock()
	s.tasks, s.spareTasks = s.spareTasks[:0], s.tasks
	s.taskMutex.Unlock()
	for _, task := range s.spareTasks {
		task(now)
	}
	clear(s.spareTasks)
}

// callShard runs function on the shard and waits for its result. If ctx ends first, function may
// still run.
func callShard[T any](ctx context.Context, shard *shard, function func(now time.Time) T) (result T, err error) {
	results := make(chan T, 1)
	shard.postTask(func(now time.Time) { results <- function(now) })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

func (s *shard) closeSessions() {
	for session := range s.sessions {
		session.close(time.Now(), control.StatusUnknownConnection)
	}
	s.conn.Flush()
}
