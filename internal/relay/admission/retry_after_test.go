package admission

import (
	"testing"
	"time"
)

func TestRetryAfterOfADeepOverloadIsBoundedAndKeepsItsJitter(t *testing.T) {
	meter := overloadMeter{refusalCount: 1e6}
	shortest, longest := meter.extendRetryAfter(MinRetryAfter), meter.extendRetryAfter(3*MinRetryAfter)
	if shortest < 4*time.Second || longest > 7*time.Second || longest-shortest < 2*time.Second {
		t.Errorf("retry-after = %v to %v, expected a range of 2 s or more within 4 to 7 s", shortest, longest)
	}
}

func TestRetryAfterGrowsOnlyWithoutIdleTime(t *testing.T) {
	for idleTime, isExtended := range map[time.Duration]bool{0: true, 80 * time.Millisecond: false} {
		var meter overloadMeter
		for range 30 {
			meter.refusalCount += 20
			meter.decayCounts(idleTime)
		}
		if retryAfter := meter.extendRetryAfter(time.Second); (retryAfter > 1500*time.Millisecond) != isExtended {
			t.Errorf("retry-after = %v at 200 refusals a second and %v of idle time in 100 ms", retryAfter, idleTime)
		}
	}
}
