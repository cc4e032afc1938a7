package relaylink

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	// MaxHopDelay is how long a parent may hold a frame, beyond the round trip of one repair, before it tells the child
	// that the hop is late. It is a quarter of a viewer's buffer.
	MaxHopDelay = 200 * time.Millisecond
	// maxBacklogDuration exceeds the 1.5 s in which a link at burstGain sends the 3 s of history of all its shows.
	maxBacklogDuration = 2 * time.Second
)

// hopDelayMeter measures the time from a frame's arrival in the parent's kernel to each transmission of its fragments.
// That needs one clock, and includes nothing that happened above the parent.
type hopDelayMeter struct {
	// backlogEndTime is when the subscription had sent the frames that were cached at its start. No earlier time counts.
	backlogEndTime time.Time
	maxDelay       time.Duration
}

func (m *hopDelayMeter) endBacklog(now time.Time) {
	m.backlogEndTime = transport.PickEarlier(m.backlogEndTime, now)
}

func (m *hopDelayMeter) recordSend(now time.Time, frame *media.Frame) {
	m.maxDelay = max(m.maxDelay, min(now.Sub(frame.ArrivalTime), now.Sub(m.backlogEndTime)))
}

// takeMaximum returns the longest delay since the previous call.
func (m *hopDelayMeter) takeMaximum() time.Duration {
	maxDelay := m.maxDelay
	m.maxDelay = 0
	return maxDelay
}
