package admission

import "testing"

func TestPublishersStopBeforeTheyOverloadTheRelay(t *testing.T) {
	const maxCount, startsPerSample, mediaDelaySamples = 4096, 10, 3
	for _, test := range []struct {
		loadPerPublisher   float64
		minCount, maxCount int
	}{{1.0 / 400, 230, 340}, {1.0 / 2000, 1150, 1450}, {1.0 / 20_000, maxCount, maxCount}} {
		var limit publisherLimit
		counts := make([]int, mediaDelaySamples)
		for range 1000 {
			count := counts[len(counts)-1]
			limit.recordSample(test.loadPerPublisher*float64(counts[len(counts)-mediaDelaySamples]), count, maxCount)
			counts = append(counts, max(count, min(count+startsPerSample, limit.computeCapacity(newPublisherLoad, maxCount))))
		}
		count := counts[len(counts)-1]
		if count < test.minCount || count > test.maxCount {
			t.Errorf("%+v: %d publishers were admitted", test, count)
		}
		if count < maxCount && limit.computeCapacity(returningPublisherLoad, maxCount) <= count {
			t.Errorf("%+v: no room is left for a returning publisher", test)
		}
	}
}

func TestBusyRelayStillTakesAFewPublishers(t *testing.T) {
	var limit publisherLimit
	for range 1000 {
		limit.recordSample(1, minMeasuredPublishers-1, 100)
	}
	if capacity := limit.computeCapacity(newPublisherLoad, 100); capacity != 100 {
		t.Errorf("capacity = %d, expected the configured 100", capacity)
	}
}
