// Package proxy adds delay, loss and partitions to the traffic between nodes, on loopback ports.
package proxy

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/system"
)

const (
	// timerSlack is how late a Go timer can be. The rest of a delay blocks a thread instead.
	timerSlack = 2 * time.Millisecond
)

var anyLoopbackPort = netip.MustParseAddrPort("127.0.0.1:0")

// Conditions describes a path for one datagram or one TCP read.
type Conditions struct {
	// Delay and LossPercent apply each way.
	Delay       time.Duration
	LossPercent float64
	Blocked     bool
}

func (c Conditions) drawLoss(random *rand.Rand) bool { return random.Float64()*100 < c.LossPercent }

type delayedData struct {
	dueTime time.Time
	data    []byte
}

// runDelayLine passes each item to deliver at its due time, in order, until input closes or ctx ends.
func runDelayLine(ctx context.Context, input <-chan delayedData, deliver func(data []byte)) {
	for {
		select {
		case <-ctx.Done():
			return
		case item, ok := <-input:
			if !ok {
				return
			}
			time.Sleep(time.Until(item.dueTime) - timerSlack)
			system.SleepUntil(item.dueTime)
			deliver(item.data)
		}
	}
}
