package playout

import (
	"time"

	"github.com/liverelay/liverelay/internal/mediawire"
)

const (
	// usualSilenceTimeout exceeds a radio stall of 200 ms plus one frame interval and jitter.
	usualSilenceTimeout = 250 * time.Millisecond
	// The timeout falls to minSilenceTimeout where the buffer would not outlast a crash otherwise.
	minSilenceTimeout = 150 * time.Millisecond
	maxSilenceTimeout = 600 * time.Millisecond
	// recoveryAdvance starts a recovery before the timeout that the buffer allows for. A recovery that a
	// stall starts costs only a restart.
	recoveryAdvance = 100 * time.Millisecond
	// minRecoveryDelay allows for one lost keepalive.
	minRecoveryDelay = 2*mediawire.KeepaliveInterval + 10*time.Millisecond
	// idleSilenceTimeout allows for 4 lost idle keepalives.
	idleSilenceTimeout = 5*mediawire.IdleKeepaliveInterval + mediawire.KeepaliveInterval
	// crashRoundTrips follow the silence timeout after a relay crash: the unanswered restart, the resume and
	// the validation of the path.
	crashRoundTrips = 3
	// gapDecayDivisor makes the longest gap shrink by 1 ms in each 200 ms.
	gapDecayDivisor = 200
)

// silenceDetector decides when the absence of packets means a dead path or relay. A link whose gaps
// have ended by themselves gets a longer timeout.
type silenceDetector struct {
	packetTime time.Duration
	longestGap time.Duration
	// graceEndTime covers the validation of a new path, during which the sender has a byte budget.
	graceEndTime time.Duration
	idle         bool
}

func (d *silenceDetector) startPath(now, rtt time.Duration) {
	d.packetTime, d.graceEndTime, d.idle = now, now+rtt, false
}

func (d *silenceDetector) recordPacket(now time.Duration, idle bool) {
	gap := now - max(d.packetTime, min(d.graceEndTime, now))
	d.longestGap = max(d.longestGap-gap/gapDecayDivisor, 0)
	if !d.idle && gap > usualSilenceTimeout && gap < maxSilenceTimeout {
		d.longestGap = max(d.longestGap, gap)
	}
	d.packetTime, d.idle = now, idle
}

func (d *silenceDetector) getTimeout(rtt time.Duration) time.Duration {
	timeout := min(max(MaxDelay-crashRoundTrips*rtt, minSilenceTimeout), usualSilenceTimeout)
	return min(max(d.longestGap*5/4, timeout), maxSilenceTimeout)
}

func (d *silenceDetector) getDeadline(rtt time.Duration) time.Duration {
	if d.idle {
		return d.packetTime + idleSilenceTimeout
	}
	return max(d.packetTime, d.graceEndTime) + max(d.getTimeout(rtt)-recoveryAdvance, minRecoveryDelay)
}
