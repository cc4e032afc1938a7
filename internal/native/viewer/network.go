package viewer

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// initialRTT is assumed until the first answer.
	initialRTT = 60 * time.Millisecond
	// After longOutage without an answer, requests repeat every longOutageInterval to save battery.
	longOutage         = 5 * time.Minute
	longOutageInterval = 2 * time.Second
	// An RTT that exceeds the idle link's by queuedRTT is a queue, which more frequent requests would only lengthen.
	queuedRTT = 400 * time.Millisecond
	// A request that follows the previous answer by minIdleTime during playback waits behind no other request.
	minIdleTime = 2 * time.Second
	// udpProbeInterval is how often a viewer on TCP tests UDP, after a first test at firstUDPProbeDelay.
	udpProbeInterval   = 10 * time.Second
	firstUDPProbeDelay = time.Second
)

// network is what the viewer knows about its present access link.
type network struct {
	// link and useTCP select the path of new requests.
	link   uint32
	useTCP bool
	// udpProbeTime is when a viewer on TCP next tests UDP.
	udpProbeTime time.Time
	// measuredRTT is 0 before the first sample. isRTTCurrent is false until it has one from the present link.
	measuredRTT  time.Duration
	isRTTCurrent bool
	// hasCarriedUDP is set if an earlier Engine has lately played over UDP on this link.
	hasCarriedUDP bool
	// idleRTT is the latest sample that the present link gave while it was idle, or 0.
	idleRTT time.Duration
	// activityTime is the latest answer from any relay, or the start of the latest join or recovery.
	activityTime time.Time
	uplink       uplinkQueue
}

func (n *network) changeLink(link uint32) {
	n.link, n.uplink, n.hasCarriedUDP = link, uplinkQueue{}, false
}
func (n *network) recordActivity(now time.Time) { n.activityTime = now }

func (n *network) setTransport(now time.Time, useTCP bool) {
	n.useTCP = useTCP
	n.udpProbeTime = now.Add(firstUDPProbeDelay)
}

// startPath begins the use of a new link or transport, whose RTT is not yet known.
func (n *network) startPath(now time.Time, useTCP bool) {
	n.setTransport(now, useTCP)
	n.isRTTCurrent, n.idleRTT = false, 0
	n.activityTime = now
}

// takeUDPProbe reports whether a viewer on TCP should test UDP now.
func (n *network) takeUDPProbe(now time.Time) bool {
	if !isDue(now, n.udpProbeTime) {
		return false
	}
	n.udpProbeTime = now.Add(udpProbeInterval)
	return true
}

func (n *network) makePath(address netip.AddrPort, useTCP bool) udpio.Path {
	return udpio.Path{Remote: address, Link: n.link, TCP: useTCP}
}

// carriesPath reports whether path uses the present link and transport.
func (n *network) carriesPath(path udpio.Path) bool {
	return path.Link == n.link && path.TCP == n.useTCP
}

// recordRTT follows a lower sample at once and a higher one gradually: a stall inflates single samples.
// silence is the time since the previous answer during playback, and otherwise 0.
func (n *network) recordRTT(sample, silence time.Duration) {
	if silence > sample+minIdleTime {
		n.idleRTT = sample
	}
	sample = max(sample, time.Millisecond)
	if n.isRTTCurrent && sample > n.measuredRTT {
		sample = (3*n.measuredRTT + min(sample, 3*n.measuredRTT)) / 4
	}
	n.measuredRTT = sample
	n.isRTTCurrent = true
}

// restoreRTT uses rtt, which an earlier Engine has measured over UDP, until the first sample.
func (n *network) restoreRTT(rtt time.Duration) { n.measuredRTT, n.hasCarriedUDP = rtt, rtt > 0 }

// replaceRTT follows a change of region.
func (n *network) replaceRTT(rtt time.Duration) {
	n.measuredRTT, n.isRTTCurrent, n.idleRTT = rtt, true, 0
}

// answerMargin returns how much later than one relay's answer another's may arrive: the difference between two
// relays' delays, or one reordering.
func (n *network) answerMargin() time.Duration { return 12*time.Millisecond + n.rtt()/8 }

func (n *network) rtt() time.Duration { return cmp.Or(n.measuredRTT, initialRTT) }

// answerTimeout returns a little over one round trip, limited to the range from lowest to highest.
func (n *network) answerTimeout(lowest, highest time.Duration) time.Duration {
	return min(max(n.rtt()*5/4, lowest), highest)
}

// stretchInterval returns interval, but at least longOutageInterval during a long outage, and a round trip on a link
// whose requests are queued.
func (n *network) stretchInterval(now time.Time, interval time.Duration) time.Duration {
	switch {
	case now.Sub(n.activityTime) > longOutage:
		return max(interval, longOutageInterval)
	case n.isRTTCurrent && n.measuredRTT-n.idleRTT >= queuedRTT:
		return max(interval, min(n.measuredRTT, longOutageInterval))
	default:
		return interval
	}
}
