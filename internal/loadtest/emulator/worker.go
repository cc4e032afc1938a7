// Package emulator runs many emulated devices over real loopback sockets. Each device has its own
// addresses, NAT and access links, and hosts one sans-I/O client.
//
// A Worker owns its devices, sockets and timers. In each tick it reads every socket, passes
// each datagram to its link's shaper at the kernel's arrival time, runs the deliveries and timers that
// are due, polls the devices that had input, and sends. It never waits on a socket, so a relay's send
// pays for no wake-up. Only Post, Forward, GetStatistics and Device.Wake are safe on other goroutines.
package emulator

import (
	"context"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/support/timerwheel"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	// receiveBufferBytes is the total for a worker's shared sockets: about 100 ms at 150,000 packets/s.
	receiveBufferBytes   = 32 << 20
	maxSharedSocketCount = 128
	// flushPeriod is how many timers of a backlog run before the devices are polled and their packets sent.
	// Feedback and leave notices reduce the load, so they must not wait for the whole backlog.
	flushPeriod = 64
	// Devices with a lookahead run, send and receive only at every coarseTickCount-th tick, so that they share wake-ups
	// and system calls. That delays their uplink packets, and counts as lag.
	coarseTickCount = 4
	coarseInterval  = coarseTickCount * timerwheel.Resolution
	// minCoarseRTT leaves a packet at least half of its way when it is read.
	minCoarseRTT = 4 * coarseInterval
	// statisticsInterval is the largest age of the result of GetStatistics, while the worker keeps up.
	statisticsInterval = 100 * time.Millisecond
)

// task is what a timer runs.
type task interface{ run(now time.Time) }

type functionTask func(now time.Time)

func (f functionTask) run(now time.Time) { f(now) }

// Timer is a scheduled call.
type Timer = timerwheel.Timer[task]

// Worker is one event loop.
type Worker struct {
	wheel      *timerwheel.Wheel[task]
	deliveries deliveryQueue
	poller     *poller
	hosts      Hosts
	usesGRO    bool
	sleeper    sleeper
	// receiveTick is when the sockets are read next.
	receiveTick int64
	// hasLookahead and hasShortLink are set if they have applied to any device.
	hasLookahead, hasShortLink bool
	// sharedSocketCount sockets take turns as the port of new interfaces. NATs open further ones.
	sharedSocketCount, nextSocketIndex int
	natSocketCount                     int
	natSocketSlots                     chan struct{}
	mappings                           map[mappingKey]*mapping
	portPools                          map[mappingKey]*portPool
	forwarders                         sync.Map // From a forwarderKey to its *forwarder.
	freePackets                        []*packet
	// dueDevices are polled at the end of the tick.
	dueDevices      []*Device
	streams         map[*stream]struct{}
	connectionSlots chan struct{}
	err             error

	statistics Statistics

	// mutex guards posted and publishedStatistics.
	mutex               sync.Mutex
	posted              []func(now time.Time)
	publishedStatistics Statistics
}

// Options configures a Worker.
type Options struct {
	// Hosts are reachable besides loopback.
	Hosts Hosts
	// GRO receives each segmented send in one piece (UDP_GRO). That saves the generator and, on loopback, the
	// sender much of their CPU time. It is off because the sender's cost is then comparable with no other run's. Turn
	// it on for a run that only has to reach a size. See journal/generator-speed.md.
	GRO bool
	// OwnsProcessor hides the worker's sleeps from the Go scheduler, whose monitor thread would otherwise keep taking
	// its processor away. GOMAXPROCS must then exceed the number of such workers.
	OwnsProcessor bool
}

// NewWorker returns a worker for loopback.
func NewWorker() (*Worker, error) { return Options{}.NewWorker() }

// NewWorker returns a worker without devices. Run releases its sockets.
func (o Options) NewWorker() (*Worker, error) {
	now := time.Now()
	w := &Worker{
		wheel: timerwheel.New[task](now), deliveries: deliveryQueue{start: now}, hosts: o.Hosts, usesGRO: o.GRO,
		connectionSlots: connectionSlots, natSocketSlots: natSocketSlots, sleeper: sleeper{ownsProcessor: o.OwnsProcessor},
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
	w.publishStatistics(time.Now())
	for ctx.Err() == nil && w.err == nil {
		w.runTick()
		deadline := w.deliveries.getTime(w.deliveries.findNextTick(w.receiveTick))
		w.sleeper.sleepUntil(transport.PickEarlier(deadline, w.wheel.GetNextDeadline()))
	}
	return w.err
}

func roundDownToCoarse(tick int64) int64 { return tick - tick%coarseTickCount }

// receivePackets reads the sockets if that is due. The kernel records the arrival times, so a read only has to precede
// the delivery.
func (w *Worker) receivePackets() {
	tick := w.deliveries.getLastTick(time.Now())
	if tick < w.receiveTick {
		return
	}
	w.receiveTick = tick + 1
	if w.hasLookahead && !w.hasShortLink {
		w.receiveTick = roundDownToCoarse(tick + coarseTickCount)
	}
	w.fail(w.poller.receivePackets())
}

func (w *Worker) runTick() {
	w.receivePackets()

	w.mutex.Lock()
	posted := w.posted
	w.posted = nil
	w.mutex.Unlock()
	for _, function := range posted {
		function(time.Now())
	}

	tickTime := time.Now()
	for count := 1; ; count++ {
		now := tickTime.Add(time.Since(tickTime)) // Reads one clock, where time.Now reads two.
		if p := w.deliveries.popDue(tickTime); p != nil {
			w.deliverPacket(now, p)
		} else if timer := w.wheel.PopExpired(tickTime); timer != nil {
			w.prefetchDueDevices()
			timer.Value.run(now)
		} else {
			break
		}
		if count%flushPeriod == 0 {
			w.flushDevices()
		}
	}
	w.flushDevices()
}

func (w *Worker) flushDevices() {
	for index := 0; index < len(w.dueDevices); index++ {
		w.dueDevices[index].runRequestedPoll(time.Now())
	}
	clear(w.dueDevices)
	w.dueDevices = w.dueDevices[:0]
	w.poller.sendPackets()
}

func (w *Worker) pickSharedSocket() int {
	index := w.nextSocketIndex
	w.nextSocketIndex = (index + 1) % w.sharedSocketCount
	return index
}

func (w *Worker) fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *Worker) close() {
	for stream := range w.streams {
		stream.close()
	}
	w.publishStatistics(time.Now())
	w.poller.close()
	for range w.natSocketCount {
		<-w.natSocketSlots
	}
}

// Post runs function on the worker's goroutine in the next tick.
func (w *Worker) Post(function func(now time.Time)) {
	w.mutex.Lock()
	w.posted = append(w.posted, function)
	w.mutex.Unlock()
	w.sleeper.wake()
}

// Schedule runs function at deadline, and counts its lag.
func (w *Worker) Schedule(deadline time.Time, function func(now time.Time)) *Timer {
	timer := &Timer{Value: functionTask(func(now time.Time) {
		w.statistics.AddLag(now.Sub(deadline))
		function(now)
	})}
	w.wheel.Schedule(timer, deadline)
	return timer
}

func (w *Worker) publishStatistics(now time.Time) {
	kernelDropCount := w.poller.countKernelDrops()
	w.Schedule(now.Add(statisticsInterval), w.publishStatistics)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.publishedStatistics = w.statistics
	w.publishedStatistics.DropCount += kernelDropCount
}

// GetStatistics returns recent totals since the start.
func (w *Worker) GetStatistics() *Statistics {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return new(w.publishedStatistics)
}
