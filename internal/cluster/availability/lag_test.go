package availability

import (
	"testing"
	"time"
)

var lagTestStartTime = time.Unix(1_000_000, 0)

// recordPauses lets shardCount shards report count pauses, one in each period. It returns the end of the last.
func recordPauses(meter *LagMeter, pause, period time.Duration, count, shardCount int) time.Time {
	now := lagTestStartTime
	for range count {
		now = now.Add(period)
		for range shardCount {
			meter.RecordPause(now, pause)
		}
	}
	return now
}

func TestLagIsTheMeanDelayOfRepeatedPauses(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		pause, period     time.Duration
		count, shardCount int
		expected          time.Duration
	}{
		"short throttling":      {13 * millisecond, 100 * millisecond, 100, 1, 0},
		"one suspension":        {5 * time.Second, 5 * time.Second, 1, 4, 0},
		"two suspensions":       {time.Second, time.Second, 2, 4, 0},
		"rare suspensions":      {time.Second, 4 * time.Second, 10, 1, 0},
		"third long pause":      {180 * millisecond, 200 * millisecond, 3, 1, 32 * millisecond},
		"a third of each 100ms": {67 * millisecond, 100 * millisecond, 100, 1, 16 * millisecond},
		"the same on 16 shards": {67 * millisecond, 100 * millisecond, 100, 16, 16 * millisecond},
		"steady long pauses":    {180 * millisecond, 200 * millisecond, 100, 1, 64 * millisecond},
		"hardly running":        {990 * millisecond, time.Second, 10, 1, maxReportedLag},
	} {
		var meter LagMeter
		now := recordPauses(&meter, test.pause, test.period, test.count, test.shardCount)
		if lag := meter.GetLag(now); lag != test.expected {
			t.Errorf("%s: lag = %v, expected %v", name, lag, test.expected)
		}
	}
}

func TestLagOutlastsItsPausesAndThenEnds(t *testing.T) {
	var meter LagMeter
	endTime := recordPauses(&meter, 180*time.Millisecond, 200*time.Millisecond, 30, 1)
	if lag := meter.GetLag(endTime.Add(30 * time.Second)); lag < MinSlowLag {
		t.Errorf("lag 30 s after the last pause = %v, expected at least %v", lag, MinSlowLag)
	}
	meter.RecordPause(endTime.Add(70*time.Second), time.Second)
	if lag := meter.GetLag(endTime.Add(70 * time.Second)); lag != 0 {
		t.Errorf("lag after 70 s and a single further pause = %v, expected 0", lag)
	}
}

func TestSlowLagIsRelativeToTheRegion(t *testing.T) {
	for name, test := range map[string]struct {
		lagsMs            []int
		expectedSlowCount int
	}{
		"only relay":           {[]int{256}, 0},
		"one of two":           {[]int{64, 0}, 1},
		"a fifth":              {[]int{0, 16, 0, 4, 0}, 1},
		"below the minimum":    {[]int{0, 8, 0}, 0},
		"most":                 {[]int{64, 0, 32, 64, 0}, 0},
		"all":                  {[]int{64, 32, 32, 64}, 0},
		"all, and one by more": {[]int{16, 16, 128, 32}, 1},
	} {
		var lags []time.Duration
		for _, lagMs := range test.lagsMs {
			lags = append(lags, time.Duration(lagMs)*time.Millisecond)
		}
		slowLag, slowCount := ComputeSlowLag(lags), 0
		for _, lag := range lags {
			if lag >= slowLag {
				slowCount++
			}
		}
		if slowCount != test.expectedSlowCount {
			t.Errorf("%s: %d relays are slow, expected %d", name, slowCount, test.expectedSlowCount)
		}
	}
}
