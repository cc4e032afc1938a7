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
	duration time.Duration
}

func (q *uplinkQueue) recordRequest(now time.Time, size int) {
	duration := time.Duration(size) * slowUplinkByteTime
	q.removeRequestsBefore(now.Add(-maxUplinkBacklog))
	q.requests = append(q.requests, queuedRequest{sendTime: now, duration: duration})
	q.idleTime = now.Add(min(max(q.idleTime.Sub(now), 0)+duration, maxUplinkBacklog))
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

func (q *uplinkQueue) removeRequestsBefore(limit time.Time) {
	q.requests = slices.DeleteFunc(q.requests, func(r queuedRequest) bool { return r.sendTime.Before(limit) })
}
