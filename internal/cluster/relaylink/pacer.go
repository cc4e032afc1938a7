package relaylink

import "time"

// maxBurstDuration is maxSendInterval plus the longest wake interval of a shard.
const maxBurstDuration = maxSendInterval + 6*time.Millisecond

// pacer is a token bucket.
type pacer struct {
	updateTime time.Time
	// budget is in bytes.
	budget float64
}

func (p *pacer) advance(now time.Time, byteRate float64, burstDuration time.Duration) {
	p.budget = min(p.budget+byteRate*now.Sub(p.updateTime).Seconds(), byteRate*burstDuration.Seconds())
	p.updateTime = now
}
