// Package proxy adds delay, loss and partitions to the traffic between nodes, on loopback addresses.
package proxy

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
)

// Conditions describes a path for one datagram or one TCP read.
type Conditions struct {
	// Delay and LossPercent apply each way.
	Delay       time.Duration
	LossPercent float64
	Blocked     bool
	// Bottleneck, if set, is a queue that a datagram passes before its loss and delay.
	Bottleneck *link.Bottleneck
	// Traffic, if set, counts what is sent into the path while it is not blocked.
	Traffic *Traffic
}

// Traffic counts payload bytes.
type Traffic struct{ UDPBytes, TCPBytes atomic.Int64 }

func (c Conditions) drawLoss(random *rand.Rand) bool { return random.Float64()*100 < c.LossPercent }
