package netdelay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

// recheckInterval lets a postponed timer follow a falling delay.
const recheckInterval = 250 * time.Millisecond

// timer is a time.AfterFunc that the delay postpones, also if it rises after the start.
type timer struct {
	meter          *Meter
	roundTripCount int
	expire         func()

	mutex     sync.Mutex
	timer     *time.Timer
	isRunning bool
	startTime time.Time
	timeout   time.Duration
	// overshoot is how late the first firing was, or -1 before it. A paused process gets that long to read its input.
	overshoot time.Duration
}

func (t *timer) start(timeout time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isRunning, t.startTime, t.timeout, t.overshoot = true, time.Now(), timeout, -1
	if t.timer == nil {
		t.timer = time.AfterFunc(timeout, t.handleFiring)
	} else {
		t.timer.Reset(timeout)
	}
}

// stop requires an earlier start. It returns false if the timer has expired.
func (t *timer) stop() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	wasRunning := t.isRunning
	t.isRunning = false
	t.timer.Stop()
	return wasRunning
}

func (t *timer) handleFiring() {
	t.mutex.Lock()
	now := time.Now()
	elapsed := now.Sub(t.startTime)
	if t.overshoot < 0 && elapsed >= t.timeout {
		t.overshoot = elapsed - t.timeout
	}
	remaining := t.meter.Extend(now, t.timeout, t.roundTripCount) + t.overshoot + min(t.overshoot, t.timeout) - elapsed
	hasExpired := t.isRunning && remaining <= 0
	if t.isRunning = t.isRunning && !hasExpired; t.isRunning {
		t.timer.Reset(min(remaining, recheckInterval))
	}
	t.mutex.Unlock()
	if hasExpired {
		t.expire()
	}
}

// timeoutContext reports its timeout as context.WithTimeout does.
type timeoutContext struct{ context.Context }

func (c timeoutContext) Err() error {
	if errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return c.Context.Err()
}

// WithTimeout is context.WithTimeout with the result of Extend, which it follows until the end.
func (m *Meter) WithTimeout(parent context.Context, timeout time.Duration, roundTripCount int) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	t := &timer{meter: m, roundTripCount: roundTripCount, expire: func() { cancel(context.DeadlineExceeded) }}
	t.start(timeout)
	return timeoutContext{ctx}, func() {
		t.stop()
		cancel(nil)
	}
}

// IdleReader detects the silent failure of a connection.
type IdleReader struct {
	// Timeout is how long a Read may take in a timely network. It may change between calls.
	Timeout time.Duration

	input io.Reader
	timer timer
}

// NewIdleReader returns a reader of input that calls closeInput after a silence of timeout plus ConnectionRoundTrips.
func (m *Meter) NewIdleReader(input io.Reader, timeout time.Duration, closeInput func()) *IdleReader {
	return &IdleReader{timeout, input, timer{meter: m, roundTripCount: ConnectionRoundTrips, expire: closeInput}}
}

// Read implements io.Reader.
func (r *IdleReader) Read(buffer []byte) (int, error) {
	r.timer.start(r.Timeout)
	size, err := r.input.Read(buffer)
	if !r.timer.stop() {
		return size, fmt.Errorf("the peer has sent nothing for %v", r.Timeout)
	}
	return size, err
}
