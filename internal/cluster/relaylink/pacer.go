package relaylink

import "time"

// maxBurstDuration is maxSendInterval plus the longest wake interval of a shard.
const maxBurstDuration = maxSendInterval + 6*time.Millisecond

// pacer is a token bucket that holds maxBurstDuration of the rate.
type pacer struct {
	updateTime time.Time
	// budget is in bytes.
	budget float64
}

func (p *pacer) advance(now time.Time, byteRate float64) {
	p.budget = min(p.budget+byteRate*now.Sub(p.updateTime).Seconds(), byteRate*maxBurstDuration.Seconds())
	p.updateTime = now
}
