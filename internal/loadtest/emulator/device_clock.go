package emulator

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/support/prefetch"
	"github.com/liverelay/liverelay/internal/support/timerwheel"
	"github.com/liverelay/liverelay/internal/transport"
)

// Whatever a device sends spends half a round trip on its uplink. So its clock may trail real time by that much,
// the lookahead, without any effect that a server could see. The device then runs several events while its state is
// in the CPU cache, each at its own time. Only a delay beyond the lookahead reaches the client, and counts as lag.
// See journal/generator-speed.md.
const (
	// maxLookahead bounds the memory of the packets that wait.
	maxLookahead = 50 * time.Millisecond
	// realTimeDuration follows each RequestPoll and each datagram over TCP, because HTTP requests and TCP
	// connections run in real time.
	realTimeDuration = 2 * time.Second
	// joinDuration follows BeginJoin.
	joinDuration = 2 * time.Second
)

// arrival is a downlink packet and the tick at which it leaves the link.
type arrival struct {
	tick    int64
	mapping *mapping
	// packet is nil if a HeaderClient needs only the header. A deferred header is no event.
	packet     *packet
	header     [HeaderSize]byte
	isDeferred bool
}

func (a *arrival) prefetchPacket() {
	if a.packet != nil {
		prefetch.Load(a.packet)
	}
}

// EnableLookahead is for a client that does no I/O of its own and reads no clock, and must precede AddInterface. The
// owner must then call CatchUp before it changes the client or the device from outside the client's methods.
func (d *Device) EnableLookahead() {
	d.lookahead = maxLookahead
	d.worker.hasLookahead = true
}

// BeginJoin is RequestPoll for a client whose HTTP requests have ended, so the lookahead applies at once. For
// joinDuration, its uplink packets do not wait for a coarse tick, which would add to the time to its first frame.
func (d *Device) BeginJoin() {
	d.RequestPoll()
	d.beginsJoin = true
}

func (d *Device) isJoining() bool { return d.clock.Before(d.joinEndTime) }

func (d *Device) limitLookahead(rtt time.Duration) {
	d.lookahead = min(d.lookahead, (rtt / 2).Truncate(timerwheel.Resolution))
}

func (d *Device) currentLookahead() time.Duration {
	if d.clock.Before(d.realTimeEndTime) {
		return 0
	}
	return d.lookahead
}

func (d *Device) advanceClock(now time.Time) {
	if now.After(d.clock) {
		d.clock = now
	}
}

// nextEventTime returns the zero time if the device has no packet and no deadline.
func (d *Device) nextEventTime() time.Time {
	for index := range d.arrivals.Len() {
		if next := d.arrivals.At(index); !next.isDeferred {
			return transport.PickEarlier(d.pollTime, d.worker.deliveries.getTime(next.tick))
		}
	}
	return d.pollTime
}

func (d *Device) scheduleTimer() {
	deadline := d.nextEventTime()
	delay := d.currentLookahead()
	if d.isJoining() {
		delay /= 2 // The other half keeps a busy worker from delaying the join.
	}
	if !deadline.IsZero() && delay >= coarseInterval {
		ticks := &d.worker.deliveries
		deadline = ticks.getTime(roundDownToCoarse(ticks.getLastTick(deadline.Add(delay))))
	}
	d.worker.wheel.Schedule(&d.timer, deadline)
}

// addArrival keeps the arrivals ordered by tick.
func (d *Device) addArrival(added arrival) {
	index := d.arrivals.Len()
	d.arrivals.PushBack(added)
	for ; index > 0 && d.arrivals.At(index-1).tick > added.tick; index-- {
		*d.arrivals.At(index) = *d.arrivals.At(index - 1)
	}
	*d.arrivals.At(index) = added
	if !added.isDeferred && (index == 0 || d.headerClient != nil) {
		d.scheduleTimer()
	}
}

func (d *Device) run(now time.Time) { d.CatchUp(now) }

// CatchUp runs the deliveries and polls that are due at now. Inside a method of the client it does nothing.
func (d *Device) CatchUp(now time.Time) {
	if d.isCatchingUp {
		return
	}
	d.isCatchingUp = true
	for index := range min(d.arrivals.Len(), prefetchDistance) {
		d.arrivals.At(index).prefetchPacket()
	}
	for eventTime := d.nextEventTime(); !eventTime.IsZero() && !eventTime.After(now); eventTime = d.nextEventTime() {
		d.advanceClock(now.Add(-d.currentLookahead()))
		d.advanceClock(eventTime)
		d.deliverArrivals()
		d.pollClient()
	}
	d.advanceClock(now)
	d.isCatchingUp = false
	d.listState()
	d.scheduleTimer()
}

// runRequestedPoll follows a change from outside at now, so the client must see no earlier time.
func (d *Device) runRequestedPoll(now time.Time) {
	d.isDue = false
	d.advanceClock(now)
	d.realTimeEndTime = now.Add(realTimeDuration)
	if d.beginsJoin {
		d.realTimeEndTime, d.joinEndTime = now, now.Add(joinDuration)
	}
	d.pollTime = now
	d.CatchUp(now)
}

func (d *Device) deliverArrivals() {
	w := d.worker
	for lastTick := w.deliveries.getLastTick(d.clock); d.arrivals.Len() > 0 && d.arrivals.At(0).tick <= lastTick; {
		if d.arrivals.Len() > prefetchDistance {
			d.arrivals.At(prefetchDistance).prefetchPacket()
		}
		d.latestMapping = d.arrivals.At(0).mapping
		if next := d.arrivals.At(0); next.packet == nil {
			d.deliverHeader(next)
			d.arrivals.PopFront()
			continue
		}
		p := d.arrivals.PopFront().packet
		w.statistics.AddLag(d.clock.Sub(p.deliveryTime))
		switch owner := p.mapping.owner; {
		case !d.isRunning() || owner.isBlocked(link.Downlink):
		case p.mapping.hasSocket:
			_, _ = owner.sockets[p.mapping.path.Remote].Write(p.getData(), nil) // A failure is a lost packet.
		default:
			d.client.HandleDatagram(d.clock, p.mapping.path, p.getData())
		}
		w.releasePacket(p)
	}
}

func (d *Device) pollClient() {
	d.pollTime = time.Time{}
	if d.isRunning() {
		if deadline := d.client.Poll(d.clock, d); !deadline.IsZero() {
			ticks := &d.worker.deliveries
			d.pollTime = ticks.getTime(max(ticks.getTick(deadline), ticks.getLastTick(d.clock)+1))
		}
	}
	d.sendOutput()
}
