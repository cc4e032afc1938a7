package viewer

import (
	"slices"
	"time"
)

const (
	// slowUplinkByteTime is the transmission time of a byte at 24 kbit/s, of which feedback and headers take half.
	slowUplinkByteTime = time.Second / 1500
	// maxUplinkBacklog is the time that such an uplink needs for the requests of one recovery.
	maxUplinkBacklog = 6 * time.Second
	// uplinkProbeDelay exceeds the gap that one lost keepalive of an idle sender leaves.
	uplinkProbeDelay = 450 * time.Millisecond
)

// uplinkQueue bounds how long requests can occupy the slowest supported uplink.
type uplinkQueue struct {
	// idleTime is when that uplink has sent all requests.
	idleTime time.Time
	// requests holds those of the last maxUplinkBacklog that may still be queued.
	requests []queuedRequest
}

type queuedRequest struct {
	sendTime time.Time
	size     int
	duration time.Duration
}

func (q *uplinkQueue) recordRequest(now time.Time, size int) {
	duration := time.Duration(size) * slowUplinkByteTime
	q.removeRequestsBefore(now.Add(-maxUplinkBacklog))
	q.requests = append(q.requests, queuedRequest{sendTime: now, size: size, duration: duration})
	q.idleTime = now.Add(min(max(q.idleTime.Sub(now), 0)+duration, maxUplinkBacklog))
}

// recordDelivery notes that a datagram of size bytes was answered within elapsed. That bounds the transmission
// time of the queued requests, which again get half of the uplink.
func (q *uplinkQueue) recordDelivery(size int, elapsed time.Duration) {
	byteTime := 2 * elapsed / time.Duration(size)
	for index, request := range q.requests {
		q.requests[index].duration = min(request.duration, time.Duration(request.size)*byteTime)
	}
}

// recordAnswer notes that the request of sendTime has left the queue, and so have all before it. On a fast uplink,
// this keeps idleTime from hiding a failure.
func (q *uplinkQueue) recordAnswer(now, sendTime time.Time) {
	q.removeRequestsBefore(sendTime)
	var backlog time.Duration
	for _, request := range q.requests {
		backlog += request.duration
	}
	q.idleTime = now.Add(min(q.idleTime.Sub(now), backlog))
}

// getDepartureTime returns when a datagram of sendTime has left the queue. Later requests are behind it.
func (q *uplinkQueue) getDepartureTime(sendTime time.Time) time.Time {
	departureTime := q.idleTime
	for _, request := range q.requests {
		if request.sendTime.After(sendTime) {
			departureTime = departureTime.Add(-request.duration)
		}
	}
	return departureTime
}

func (q *uplinkQueue) removeRequestsBefore(limit time.Time) {
	q.requests = slices.DeleteFunc(q.requests, func(r queuedRequest) bool { return r.sendTime.Before(limit) })
}
