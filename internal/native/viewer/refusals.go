package viewer

import (
	"cmp"
	"maps"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	// defaultRetryAfter applies to a refusal that names no time, and maxRetryAfter caps one that does.
	defaultRetryAfter = 250 * time.Millisecond
	maxRetryAfter     = time.Minute
	// refusalRetention is how long after its end a retry-after still orders the alternates of a join.
	refusalRetention = 30 * time.Second
)

// refusals holds the end of each address's retry-after.
type refusals map[netip.AddrPort]time.Time

// record notes that address has answered with response, and returns the end of its retry-after.
func (r refusals) record(now time.Time, address netip.AddrPort, response *control.Response) time.Time {
	maps.DeleteFunc(r, func(_ netip.AddrPort, end time.Time) bool { return now.Sub(end) > refusalRetention })
	r[address] = now.Add(min(cmp.Or(response.RetryAfter, defaultRetryAfter), maxRetryAfter))
	return r[address]
}

func (r refusals) isRefused(now time.Time, address netip.AddrPort) bool {
	return now.Before(r[address])
}

// retryTime returns the end of relay's latest retry-after, or the zero time.
func (r refusals) retryTime(relay control.Relay) (end time.Time) {
	for _, address := range relay.Addresses {
		end = transport.PickLater(end, r[address])
	}
	return end
}
