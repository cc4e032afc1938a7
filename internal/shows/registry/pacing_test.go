package registry

import (
	"testing"
	"time"
)

func TestDistantClientsGetShorterIntervalsWithinTheMessageRate(t *testing.T) {
	const groupSize = 100
	var p pacer
	near, far := computeWeight(time.Millisecond), computeWeight(140*time.Millisecond)
	for range groupSize {
		p.addClient(near)
		p.addClient(far)
	}
	nearInterval, farInterval := p.computeInterval(near), p.computeInterval(far)
	if rate := groupSize/nearInterval.Seconds() + groupSize/farInterval.Seconds(); farInterval*3 > nearInterval || rate > 1.01*maxMessageRate {
		t.Errorf("intervals = %v and %v, rate = %.0f, expected a third as long for the distant clients, and %d", nearInterval, farInterval, rate, maxMessageRate)
	}
	for range groupSize - maxUnpacedCount/2 {
		p.removeClient(near)
		p.removeClient(far)
	}
	if interval := p.computeInterval(near); interval != 0 {
		t.Errorf("interval of %d clients = %v, expected 0", maxUnpacedCount, interval)
	}
}
