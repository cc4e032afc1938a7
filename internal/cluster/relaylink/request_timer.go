package relaylink

import (
	"time"

	"github.com/liverelay/liverelay/internal/support/netdelay"
)

// quickTransmissionCount transmissions are keepaliveInterval apart. They span a round trip between any two regions.
const quickTransmissionCount = 6

// requestTimer schedules the transmissions of a ClientHello or a subscribe record, which need a packet each.
type requestTimer struct {
	transmissionCount int
	nextTime          time.Time
}

// takeTransmission reports whether a transmission is due. After the quick ones, each interval is keepaliveInterval longer.
func (t *requestTimer) takeTransmission(now time.Time, delay *netdelay.Meter) bool {
	if now.Before(t.nextTime) {
		return false
	}
	t.transmissionCount++
	interval := time.Duration(max(t.transmissionCount-quickTransmissionCount, 0)+1) * keepaliveInterval
	t.nextTime = now.Add(delay.Extend(now, interval, 1))
	return true
}
