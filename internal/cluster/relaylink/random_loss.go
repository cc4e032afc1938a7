package relaylink

import "time"

const (
	// randomLossPeriod is how long a path must be without a queue for its loss to count as random.
	randomLossPeriod = 2 * time.Second
	// randomLossLifetime lasts until the base transit has followed a longer route.
	randomLossLifetime = baseTransitLifetime + 2*randomLossPeriod
)

// randomLossEstimator measures the loss that a path has without a queue. That part of a later loss is no overload.
type randomLossEstimator struct {
	// The counts are those since periodStartTime.
	periodStartTime        time.Time
	packetCount, lostCount int
	// ratio is that of the period that ended at ratioTime.
	ratio     float64
	ratioTime time.Time
}

func (e *randomLossEstimator) addInterval(now time.Time, totals intervalTotals, mayBeQueued bool) {
	e.packetCount += totals.packetCount
	e.lostCount += totals.lostCount
	if !mayBeQueued && !e.periodStartTime.IsZero() {
		if now.Sub(e.periodStartTime) < randomLossPeriod {
			return
		}
		e.ratio, e.ratioTime = float64(e.lostCount)/float64(max(e.packetCount, 1)), now
	}
	e.periodStartTime, e.packetCount, e.lostCount = now, 0, 0
}

// getRatio returns 0 unless a recent period has lost more than queueLossRatio.
func (e *randomLossEstimator) getRatio(now time.Time) float64 {
	if e.ratio <= queueLossRatio || now.Sub(e.ratioTime) >= randomLossLifetime {
		return 0
	}
	return e.ratio
}
