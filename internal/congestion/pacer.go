package congestion

import "time"

// MaxLatePollCredit, in bytes, and one burst fit a link buffer of 48 kB.
const MaxLatePollCredit = 30_000

// Pacer is a token bucket in bytes. Times are offsets from any fixed origin. The zero value is full.
type Pacer struct {
	debt       float64 // Bytes sent that the rate has not yet paid for.
	updateTime time.Duration
	// maxCredit is how far the next Advance may fill the bucket beyond its size.
	maxCredit float64
}

// Advance refills the bucket at byteRate, in bytes per second, up to now. It returns true if the bucket overflowed,
// so that the time to the next packet is longer than the rate requires.
func (p *Pacer) Advance(now time.Duration, byteRate float64) (hasOverflowed bool) {
	debt := p.debt - byteRate*float64(now-p.updateTime)*1e-9
	p.debt, p.updateTime, p.maxCredit = max(debt, -p.maxCredit), now, 0
	return debt < p.debt
}

// MarkWaiting says that data waits for the pacer, so that a late timer shortens the following wait.
// See journal/wake-interval.md.
func (p *Pacer) MarkWaiting(burstSize int) { p.maxCredit = float64(burstSize) / 2 }

// Allowance returns how many bytes may be sent now, given a bucket of burstSize bytes.
func (p *Pacer) Allowance(burstSize int) int { return burstSize - int(p.debt) }

// Consume records that byteCount bytes were sent. It may exceed the allowance.
func (p *Pacer) Consume(byteCount int) { p.debt += float64(byteCount) }

// SendTime returns when the allowance reaches byteCount, which must not exceed burstSize.
func (p *Pacer) SendTime(byteCount, burstSize int, byteRate float64) time.Duration {
	return p.updateTime + time.Duration(max(0, p.debt-float64(burstSize-byteCount))/byteRate*1e9)
}
