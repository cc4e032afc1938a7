package route

import (
	"context"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/support/netdelay"
)

const (
	// A follower tries the next candidate after failoverDelay without an answer, or without a keepalive that is due.
	failoverDelay    = 200 * time.Millisecond
	localLinkTimeout = keepaliveInterval + failoverDelay
	// Between regions, both times also cover three round trips for a new link, and one retransmission.
	remoteFailoverDelay = time.Second
	remoteLinkTimeout   = 2 * time.Second
	// The delay before a failed candidate is tried again doubles from minRetryDelay.
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// A follower's retries of all candidates together are retrySpacing apart, or linkedRetrySpacing while it is linked to a
	// higher rank. So the load on overloaded hubs does not grow with their number.
	retrySpacing       = 200 * time.Millisecond
	linkedRetrySpacing = time.Second
)

type attemptState uint8

const (
	// attemptOpening lasts until the first keepalive, and attemptAnswered until the first batch.
	attemptOpening attemptState = iota
	attemptAnswered
	attemptLinked
	attemptFailed
)

// attempt is a follower's latest link to one address.
type attempt struct {
	state      attemptState
	changeTime time.Time
	// retryDelay is 0 unless the previous attempt has failed too.
	retryDelay time.Duration
	cancel     context.CancelFunc
}

// follower keeps a link to the first of its candidates that answers. Exchange.mutex guards it.
type follower struct {
	exchange               *Exchange
	failoverDelay, timeout time.Duration
	attempts               map[string]*attempt
	retryTime              time.Time
}

func newFollower(exchange *Exchange, failoverDelay, timeout time.Duration) *follower {
	return &follower{exchange: exchange, failoverDelay: failoverDelay, timeout: timeout, attempts: map[string]*attempt{}}
}

// update opens and closes links. It returns the index of the candidate that is linked or still has time to answer, or
// len(candidates) if all have failed. The first higherCount candidates rank above this node.
func (f *follower) update(now time.Time, candidates []string, higherCount int) (activeIndex int) {
	linkedIndex := slices.IndexFunc(candidates, func(address string) bool {
		return f.attempts[address] != nil && f.attempts[address].state == attemptLinked
	})
	for address, present := range f.attempts {
		// A link to a former candidate lasts until another works.
		index := slices.Index(candidates, address)
		if linkedIndex >= 0 && index > linkedIndex ||
			index < 0 && (linkedIndex >= 0 || len(candidates) == 0 || present.state != attemptLinked) {
			present.cancel()
			delete(f.attempts, address)
		}
	}
	activeIndex = f.openUntilActive(now, candidates)
	spacing := retrySpacing
	if linkedIndex >= 0 && linkedIndex < higherCount {
		spacing = linkedRetrySpacing
	}
	if now.Sub(f.retryTime) >= f.exchange.delay.Extend(now, spacing, netdelay.DatagramRoundTrips) {
		f.retryOldestFailure(now, candidates[:activeIndex])
	}
	return activeIndex
}

// openUntilActive makes the first attempt for each candidate up to the active one, whose index it returns.
func (f *follower) openUntilActive(now time.Time, candidates []string) int {
	for index, address := range candidates {
		present := f.attempts[address]
		if present == nil {
			present = &attempt{}
			f.attempts[address] = present
			f.openLink(now, address, present)
		}
		// The retry of a failed candidate does not hold back the next.
		isAwaited := present.state == attemptOpening && present.retryDelay == 0 &&
			now.Sub(present.changeTime) < f.exchange.delay.Extend(now, f.failoverDelay, netdelay.ConnectionRoundTrips)
		if isAwaited || present.state == attemptAnswered || present.state == attemptLinked {
			return index
		}
	}
	return len(candidates)
}

// retryOldestFailure requires an attempt for each of addresses.
func (f *follower) retryOldestFailure(now time.Time, addresses []string) {
	var oldest *attempt
	var oldestAddress string
	for _, address := range addresses {
		present := f.attempts[address]
		isDue := present.state == attemptFailed && now.Sub(present.changeTime) >= present.retryDelay
		if isDue && (oldest == nil || present.changeTime.Before(oldest.changeTime)) {
			oldest, oldestAddress = present, address
		}
	}
	if oldest != nil {
		f.retryTime = now
		f.openLink(now, oldestAddress, oldest)
	}
}

func (f *follower) openLink(now time.Time, address string, opened *attempt) {
	e := f.exchange
	ctx, cancel := context.WithCancel(e.lifetime)
	opened.state, opened.changeTime, opened.cancel = attemptOpening, now, cancel
	setState := func(state attemptState) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		opened.state, opened.changeTime = state, time.Now()
		switch state {
		case attemptFailed:
			opened.retryDelay = min(max(2*opened.retryDelay, minRetryDelay), maxRetryDelay)
		case attemptLinked:
			opened.retryDelay = 0
		}
		e.updateFollowers(time.Now())
	}
	go func() {
		defer cancel()
		opening, stopTimer := e.delay.WithTimeout(ctx, max(remoteLinkTimeout, 3*f.failoverDelay), netdelay.ConnectionRoundTrips)
		defer stopTimer()
		ignoreTimeout := context.AfterFunc(opening, cancel)
		stream, err := e.options.RPCClient.OpenStream(ctx, address, streamPath)
		if ignoreTimeout(); err == nil {
			err = e.runLink(ctx, stream, f.timeout, setState)
		}
		e.options.Logger.Debug("route link has ended", "address", address, "error", err)
		setState(attemptFailed)
	}()
}

func (f *follower) isLinked() bool {
	for _, present := range f.attempts {
		if present.state == attemptLinked {
			return true
		}
	}
	return false
}
