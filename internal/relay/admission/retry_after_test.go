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
