package udpio

import (
	"math"
	"math/bits"
	"time"
)

// All Conns with Options.ModerateWakeups wake at multiples of these intervals from one origin, so that they share a
// thread's wake-up, which costs as much as several sends. See journal/wake-grid.md.
const (
	// ShortWakeInterval bounds the delay of urgent datagrams and of Conn.RequestPreciseWake.
	ShortWakeInterval = 2 * time.Millisecond
	// LongWakeInterval bounds the delay of other datagrams and deadlines.
	LongWakeInterval = 16 * time.Millisecond
)

const (
	// PreciseWakeHorizon is how far ahead Conn.RequestPreciseWake applies. It exceeds a pacer's longest wait.
	PreciseWakeHorizon = 32 * time.Millisecond
	// idleIntervalCount is the number of wake intervals without a datagram after which a socket is no longer polled.
	idleIntervalCount = 3
	// bufferSizePerWakeDatagram is three times what Linux charges a socket's buffer for a full datagram.
	bufferSizePerWakeDatagram = 3 * 2304
	// doublingDelay is how long a shortened interval outlasts the datagrams that need it.
	doublingDelay = 100 * time.Millisecond
)

// gridTime is the time since gridOrigin.
type gridTime = time.Duration

const noWakeTime gridTime = math.MaxInt64

var gridOrigin = time.Now()

func toGridTime(instant time.Time) gridTime { return instant.Sub(gridOrigin) }

// findNextMultiple returns the first multiple of interval after offset.
func findNextMultiple(offset gridTime, interval time.Duration) gridTime {
	return offset.Truncate(interval) + interval
}

// socketActivity tells a busy socket, which is polled once per interval, from one whose datagrams end the wait.
type socketActivity struct {
	idleTime, pollEndTime gridTime
	// readCount counts the reads with datagrams since the socket was idle, up to those that make it busy.
	readCount int
}

func (a *socketActivity) recordDatagrams(now gridTime, interval time.Duration, busyReadCount int) {
	if now >= a.idleTime {
		a.readCount = 0
	}
	a.idleTime, a.readCount = now+idleIntervalCount*interval, min(a.readCount+1, busyReadCount)
	if a.readCount == busyReadCount {
		a.pollEndTime = a.idleTime
	}
}

func (a *socketActivity) isPolled(now gridTime) bool { return now < a.pollEndTime }

// The indexes of a Conn's sockets. Only a Conn of ListenGroup has an urgent socket.
const (
	mainSocket = iota
	urgentSocket
	maxSocketCount
)

// busyReadCounts are the reads with datagrams from which a socket is polled. Polling ends with idleIntervalCount empty
// reads, which the few datagrams of one handshake would not repay. Those of the main socket share the ticks of other work.
var busyReadCounts = [maxSocketCount]int{mainSocket: 2, urgentSocket: 2 * idleIntervalCount}

// wakeSchedule decides when a Conn's wait ends.
type wakeSchedule struct {
	activities [maxSocketCount]socketActivity
	// datagramCounts are the datagrams that were read since the previous wait.
	datagramCounts [maxSocketCount]int
	// halvingCount shortens the main socket's interval, so that it seldom holds more than maxDatagramsPerWake.
	halvingCount, maxDatagramsPerWake int
	doublingTime                      gridTime
	// Bit i of preciseTicks requests a wake-up at (firstTick + i) * ShortWakeInterval.
	preciseTicks uint64
	firstTick    int64
}

func (s *wakeSchedule) requestPreciseWake(now, deadline gridTime) {
	if deadline > now && deadline-now <= PreciseWakeHorizon {
		s.removePastTicks(now)
		s.preciseTicks |= 1 << max(int64(deadline/ShortWakeInterval)+1-s.firstTick, 0)
	}
}

func (s *wakeSchedule) removePastTicks(now gridTime) {
	if tick := int64(now/ShortWakeInterval) + 1; tick > s.firstTick {
		s.preciseTicks >>= tick - s.firstTick
		s.firstTick = tick
	}
}

// planWait returns when the wait that follows a read at readTime ends. The result may have passed.
func (s *wakeSchedule) planWait(readTime, deadline gridTime) gridTime {
	s.updateActivities(readTime)
	wakeTime := noWakeTime
	switch {
	case s.activities[urgentSocket].isPolled(readTime):
		wakeTime = findNextMultiple(readTime, ShortWakeInterval)
	case s.activities[mainSocket].isPolled(readTime):
		wakeTime = findNextMultiple(readTime, LongWakeInterval>>s.halvingCount)
	case deadline != noWakeTime:
		wakeTime = findNextMultiple(deadline, ShortWakeInterval)
	}
	if s.removePastTicks(readTime); s.preciseTicks != 0 {
		tick := s.firstTick + int64(bits.TrailingZeros64(s.preciseTicks))
		wakeTime = min(wakeTime, gridTime(tick)*ShortWakeInterval)
	}
	return wakeTime
}

func (s *wakeSchedule) updateActivities(readTime gridTime) {
	for index, interval := range [...]time.Duration{mainSocket: LongWakeInterval, urgentSocket: ShortWakeInterval} {
		if s.datagramCounts[index] > 0 {
			s.activities[index].recordDatagrams(readTime, interval, busyReadCounts[index])
		}
	}
	switch count := s.datagramCounts[mainSocket]; {
	case count > s.maxDatagramsPerWake && LongWakeInterval>>s.halvingCount > ShortWakeInterval:
		s.halvingCount++
		s.doublingTime = readTime + doublingDelay
	case count > s.maxDatagramsPerWake/2:
		s.doublingTime = readTime + doublingDelay
	case s.halvingCount > 0 && readTime >= s.doublingTime:
		s.halvingCount--
		s.doublingTime = readTime + doublingDelay
	}
	clear(s.datagramCounts[:])
}
