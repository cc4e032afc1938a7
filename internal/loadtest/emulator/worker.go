// Package emulator runs many emulated devices over real loopback sockets. Each device has its own
// addresses, NAT and access links, and hosts one sans-I/O client.
//
// A Worker owns its devices, sockets and timers. Once per millisecond it reads every socket, passes
// each datagram to its link's shaper at the kernel's arrival time, runs the deliveries and timers that
// are due, polls the devices that had input, and sends. It never waits on a socket, so a relay's send
// pays for no wake-up. Only Post, GetStatistics and Device.Wake are safe on other goroutines.
package emulator

import (
	"context"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/system"
	"github.com/liverelay/liverelay/internal/timerwheel"
)

const (
	// receiveBufferBytes is the total for a worker's shared sockets: about 100 ms at 150,000 packets/s.
	receiveBufferBytes   = 32 << 20
	maxSharedSocketCount = 128
	// clockReadPeriod is how many packet deliveries share one reading of the clock.
	clockReadPeriod = 16
)

// task is what a timer runs.
type task interface{ run(now time.Time) }

type functionTask func(now time.Time)

func (f functionTask) run(now time.Time) { f(now) }

// Timer is a scheduled call.
type Timer = timerwheel.Timer[task]

// Worker is one event loop.
type Worker struct {
	wheel  *timerwheel.Wheel[task]
	poller *poller
	// sharedSocketCount sockets take turns as the port of new interfaces. NATs open further ones.
	sharedSocketCount, nextSocketIndex int
	mappings                           map[mappingKey]*mapping
	portPools                          map[mappingKey]*portPool
	freePackets                        []*packet
	// dueDevices are polled at the end of the tick.
	dueDevices []*Device
	streams    map[*stream]struct{}
	err        error

	// tickMutex guards statistics, and is held during a tick.
	tickMutex  sync.Mutex
	statistics Statistics

	postMutex sync.Mutex
	posted    []func(now time.Time)
}

// NewWorker returns a worker without devices. Run releases its sockets.
func NewWorker() (*Worker, error) {
	w := &Worker{
		wheel:    timerwheel.New[task](time.Now()),
		mappings: map[mappingKey]*mapping{}, portPools: map[mappingKey]*portPool{}, streams: map[*stream]struct{}{},
	}
	var err error
	if w.poller, err = newPoller(w); err != nil {
		return nil, err
	}
	w.sharedSocketCount = min(max(receiveBufferBytes/w.poller.receiveBufferSize, 1), maxSharedSocketCount)
	return w, nil
}

// Run executes the loop until ctx ends, which is no error, or a socket fails.
func (w *Worker) Run(ctx context.Context) error {
	defer w.close()
	// The timer gives the start of the wheel's next tick.
	tickTimer := Timer{Value: functionTask(func(time.Time) {})}
	for ctx.Err() == nil && w.err == nil {
		w.runTick()
		w.wheel.Schedule(&tickTimer, time.Now())
		system.SleepUntil(w.wheel.GetNextDeadline())
	}
	return w.err
}

func (w *Worker) runTick() {
	w.tickMutex.Lock()
	defer w.tickMutex.Unlock()
	w.fail(w.poller.receivePackets())

	w.postMutex.Lock()
	posted := w.posted
	w.posted = nil
	w.postMutex.Unlock()
	for _, function := range posted {
		function(time.Now())
	}

	tickTime := time.Now()
	now := tickTime
	for count := 1; ; count++ {
		timer := w.wheel.PopExpired(tickTime)
		if timer == nil {
			break
		}
		if count%clockReadPeriod == 0 {
			now = time.Now()
		}
		timer.Value.run(now)
	}
	for index := 0; index < len(w.dueDevices); index++ {
		w.dueDevices[index].poll(time.Now())
	}
	clear(w.dueDevices)
	w.dueDevices = w.dueDevices[:0]
	w.poller.sendPackets()
}

func (w *Worker) fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *Worker) close() {
	w.tickMutex.Lock()
	defer w.tickMutex.Unlock()
	for stream := range w.streams {
		stream.close()
	}
	w.statistics.DropCount += w.poller.countKernelDrops()
	w.poller.close()
}

// Post runs function on the worker's goroutine in the next tick.
func (w *Worker) Post(function func(now time.Time)) {
	w.postMutex.Lock()
	defer w.postMutex.Unlock()
	w.posted = append(w.posted, function)
}

// Schedule runs function at deadline, and counts its lag.
func (w *Worker) Schedule(deadline time.Time, function func(now time.Time)) *Timer {
	timer := &Timer{Value: functionTask(func(now time.Time) {
		w.statistics.addLag(now.Sub(deadline))
		function(now)
	})}
	w.wheel.Schedule(timer, deadline)
	return timer
}

// GetStatistics returns the totals since the start. It must not be called on the worker's goroutine.
func (w *Worker) GetStatistics() *Statistics {
	w.tickMutex.Lock()
	defer w.tickMutex.Unlock()
	statistics := w.statistics
	statistics.DropCount += w.poller.countKernelDrops()
	return &statistics
}
