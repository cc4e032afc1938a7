package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// An overloaded relay is as silent as a link that blocks UDP, and a TCP connection costs it far more than a datagram. So
// each sign that UDP works postpones TCP. See journal/slow-machines.md.
const (
	// A join tries the other transport from its attempt number firstFallbackAttempt, which counts from 0.
	firstFallbackAttempt = 2
	// The interval between a join's dials doubles from minDialInterval to maxDialInterval.
	minDialInterval = 400 * time.Millisecond
	maxDialInterval = 4 * minDialInterval
	// doubtfulTCPDelay applies on a link that has lately carried UDP, and after an overloaded relay's refusal over TCP,
	// which may have overtaken that over UDP.
	doubtfulTCPDelay = time.Second
	// After a refusal over UDP, only a silence of refusedTCPDelay suggests that the link has changed unreported.
	refusedTCPDelay = 10 * time.Second
)

// joinTransport chooses between UDP and TCP for the attempts of one join.
type joinTransport struct {
	network *network
	// useTCP is set while only TCP has answered.
	useTCP, hasUDPAnswer bool
	// No attempt uses TCP as the fallback before earliestTCPTime, nor in the preferred region before dialTime.
	earliestTCPTime, dialTime time.Time
	dialInterval              time.Duration
	fallbackCount             int
}

func newJoinTransport(now time.Time, n *network) joinTransport {
	t := joinTransport{network: n, useTCP: n.useTCP}
	if n.hasCarriedUDP {
		t.earliestTCPTime = now.Add(doubtfulTCPDelay)
	}
	return t
}

// recordAnswer notes that the transport of path works.
func (t *joinTransport) recordAnswer(path udpio.Path) {
	t.hasUDPAnswer = t.hasUDPAnswer || !path.TCP
	t.useTCP = !t.hasUDPAnswer
}

// recordRefusal keeps a refusal on path from leading to a TCP connection. Only an idle relay's redirect is followed over TCP.
func (t *joinTransport) recordRefusal(now time.Time, path udpio.Path, refusal *control.Response) {
	switch {
	case refusal.Status != control.StatusRetryAfter && refusal.Status != control.StatusRedirect:
	case !path.TCP:
		t.useTCP, t.earliestTCPTime = false, now.Add(refusal.RetryAfter+refusedTCPDelay)
	case !t.network.useTCP && (refusal.Status == control.StatusRetryAfter || refusal.IsUDPLate):
		t.useTCP, t.earliestTCPTime = false, transport.PickLater(t.earliestTCPTime, now.Add(doubtfulTCPDelay))
	}
}

// allowsFallback reports whether an attempt may use the other transport.
func (t *joinTransport) allowsFallback(now time.Time) bool {
	return t.useTCP || !now.Before(t.earliestTCPTime)
}

// takeFallback returns the index of the target for an attempt over the other transport, if one is due after
// silentCount unanswered attempts.
func (t *joinTransport) takeFallback(now time.Time, silentCount int) (targetIndex int, ok bool) {
	if silentCount < firstFallbackAttempt || t.hasUDPAnswer && silentCount <= fastHedgeCount || !t.allowsFallback(now) {
		return 0, false
	}
	if !t.useTCP {
		if now.Before(t.dialTime) {
			return 0, false
		}
		t.dialInterval = min(max(2*t.dialInterval, minDialInterval), maxDialInterval)
		t.dialTime = now.Add(t.dialInterval)
	}
	t.fallbackCount++
	return t.fallbackCount - 1, true
}
