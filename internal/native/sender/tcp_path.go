package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
)

// A link that becomes slow drops the excess UDP packets. TCP delivers them all, and audio waits behind them, so the
// Sender must stop its video long before the estimate of the capacity has followed. See journal/bugs/tcp-slow-link.md.

const (
	// maxTCPQueueDelay is how long a packet may wait on a TCP path, beyond one retransmission, before video is held.
	maxTCPQueueDelay = 150 * time.Millisecond
	// A backlog that feedback has shown for minTCPBacklogDuration is more than the repair of one loss.
	minTCPBacklogDuration = 700 * time.Millisecond
	// minTCPWindow, in bytes, is twice the kernel's initial window, so it hardly delays the kernel's slow start.
	minTCPWindow = 30_000
)

// tcpBacklog is an unbroken series of reports that each left an overdue packet in flight. The zero value is none.
type tcpBacklog struct {
	startTime time.Duration
	// arrivedByteCount is the path's total at startTime.
	arrivedByteCount uint64
}

// tcpDelivery counts the bytes that arrived within about two round trips of a report, with exponential decay.
type tcpDelivery struct {
	recentByteCount float64
	updateTime      time.Duration
}

func (d *tcpDelivery) recordReport(now, rtt time.Duration, byteCount int) {
	duration := 2 * (rtt + min(now-d.updateTime, chunk.FeedbackInterval))
	decay := float64(duration) / float64(duration+now-d.updateTime)
	*d = tcpDelivery{decay*d.recentByteCount + float64(byteCount), now}
}

// computeWindow returns the limit of the bytes in flight. On TCP, the estimate of the capacity may stem from a faster
// link or from a burst after a retransmission. So only a keyframe may exceed what the path has recently delivered.
func (s *Sender) computeWindow(isFirstKeyframe bool) int {
	window := s.path.Window(isFirstKeyframe)
	if !s.isTCP {
		return window
	}
	sizeWithHeaders := s.keyframeSize * 9 / 8
	return min(window, max(sizeWithHeaders, minTCPWindow)+int(s.tcpDelivery.recentByteCount))
}

// SetTCP tells the Sender whether its present path is a TCP connection.
func (s *Sender) SetTCP(isTCP bool) { s.isTCP = isTCP }

// hasTCPBacklog reports whether the oldest packet in flight is overdue. Feedback for it ends that. Without video
// in flight, the delay is that of the path, and holding more video would not shorten it.
func (s *Sender) hasTCPBacklog(now time.Duration) bool {
	if !s.isTCP || s.packets.Len() == 0 || s.videoTime < s.packets.At(0).sendTime {
		return false
	}
	// The peer may not have reported since it got the packet.
	reportTime := max(s.feedbackTime, now-chunk.FeedbackInterval)
	return reportTime-s.packets.At(0).sendTime > 2*s.path.RTT()+maxTCPQueueDelay
}

// measureTCPBacklog follows each report. TCP releases packets in bursts after a retransmission, so their spacing
// overstates the capacity, and the mean rate of a whole backlog replaces it.
func (s *Sender) measureTCPBacklog(now time.Duration) {
	backlog, arrivedByteCount := &s.tcpBacklog, s.path.Delivery().ArrivedByteCount
	switch duration := now - backlog.startTime; {
	case !s.hasTCPBacklog(now):
		if backlog.startTime != 0 && duration >= minTCPBacklogDuration {
			s.path.LowerCapacity(float64(arrivedByteCount-backlog.arrivedByteCount) / duration.Seconds())
		}
		*backlog = tcpBacklog{}
	case backlog.startTime == 0:
		*backlog = tcpBacklog{now, arrivedByteCount}
	}
}
