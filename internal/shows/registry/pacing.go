package registry

import "time"

const (
	// With over maxUnpacedCount cue clients, they share maxMessageRate messages a second in each direction, because each
	// message is a packet. See journal/registry-at-fleet-size.md.
	maxUnpacedCount = 32
	maxMessageRate  = 6000
	// maxMeanInterval applies to a client with the mean weight, and maxSendInterval to any.
	maxMeanInterval = 50 * time.Millisecond
	maxSendInterval = 100 * time.Millisecond
	// A client's share of the messages is proportional to its weight: minWeight plus its round-trip time, up to maxWeight.
	// So the posts that are slowest anyway wait least.
	minWeight = 50 * time.Millisecond
	maxWeight = 250 * time.Millisecond
)

func computeWeight(roundTripTime time.Duration) time.Duration {
	return minWeight + min(max(roundTripTime, 0), maxWeight-minWeight)
}

// pacer sums up the clients that cues pass.
type pacer struct {
	clientCount int
	totalWeight time.Duration
}

func (p *pacer) addClient(weight time.Duration) {
	p.clientCount++
	p.totalWeight += weight
}

func (p *pacer) removeClient(weight time.Duration) {
	p.clientCount--
	p.totalWeight -= weight
}

// computeInterval returns leaderMessage.SendInterval.
func (p *pacer) computeInterval(weight time.Duration) time.Duration {
	if p.clientCount <= maxUnpacedCount {
		return 0
	}
	meanInterval := min(time.Duration(p.clientCount)*time.Second/maxMessageRate, maxMeanInterval)
	meanWeight := float64(p.totalWeight) / float64(p.clientCount)
	return min(time.Duration(float64(meanInterval)*meanWeight/float64(weight)), maxSendInterval)
}
