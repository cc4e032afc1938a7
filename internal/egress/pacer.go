package egress

import "time"

// Pacer is a token bucket in bytes. Times are offsets from any fixed origin. The zero value is full.
type Pacer struct {
	debt       float64 // Bytes sent that the rate has not yet paid for.
	updateTime time.Duration
}

// Advance refills the bucket at byteRate, in bytes per second, up to now.
func (p *Pacer) Advance(now time.Duration, byteRate float64) {
	p.debt = max(0, p.debt-byteRate*float64(now-p.updateTime)*1e-9)
	p.updateTime = now
}

// GetAllowance returns how many bytes may be sent now, given a bucket of burstSize bytes.
func (p *Pacer) GetAllowance(burstSize int) int { return burstSize - int(p.debt) }

// Consume records that byteCount bytes were sent. It may exceed the allowance.
func (p *Pacer) Consume(byteCount int) { p.debt += float64(byteCount) }

// GetSendTime returns when the allowance reaches byteCount, which must not exceed burstSize.
func (p *Pacer) GetSendTime(byteCount, burstSize int, byteRate float64) time.Duration {
	return p.updateTime + time.Duration(max(0, p.debt-float64(burstSize-byteCount))/byteRate*1e9)
}
