package multihost

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// sampleClock returns 20 s of readings. Each fourth request takes 1 ms, and the others 30 ms.
func sampleClock(start time.Time, getOffset func(elapsed time.Duration) time.Duration) (samples []clockSample) {
	for index := range int(20 * time.Second / clockProbeInterval) {
		elapsed, delay := time.Duration(index)*clockProbeInterval, 30*time.Millisecond
		if index%4 == 1 {
			delay = time.Millisecond
		}
		sendTime := start.Add(elapsed)
		samples = append(samples, clockSample{sendTime, sendTime.Add(2 * delay), sendTime.Add(delay + getOffset(elapsed))})
	}
	return samples
}

func TestStoreClockIsATightUpperBound(t *testing.T) {
	const ms = time.Millisecond
	start := time.Unix(1000, 0)
	for name, test := range map[string]struct {
		firstOffset, laterOffset, expected time.Duration
		expectedProblemCount               int
	}{
		"behind":        {-40 * ms, -40 * ms, -39 * ms, 0},
		"stepped ahead": {0, 90 * ms, 91 * ms, 0},
		"stepped back":  {90 * ms, 0, 91 * ms, 0},
		"far behind":    {-time.Second, -time.Second, -999 * ms, 1},
	} {
		samples := sampleClock(start, func(elapsed time.Duration) time.Duration {
			if elapsed < 10*time.Second {
				return test.firstOffset
			}
			return test.laterOffset
		})
		monitor := ClockMonitor{plan: &Plan{Hosts: make([]Host, 1)}, samples: map[int][]clockSample{0: samples}}
		var host record.Host
		monitor.Describe(&host, start)
		offset := (&record.Run{Hosts: []record.Host{host}}).FindStoreClock(0, 0, 10*time.Second).Sub(start)
		if offset != test.expected || len(host.Problems) != test.expectedProblemCount {
			t.Errorf("%s: offset = %v with problems %q, expected %v", name, offset, host.Problems, test.expected)
		}
	}
}

func TestUnreadClockIsAProblem(t *testing.T) {
	monitor := ClockMonitor{plan: &Plan{Hosts: make([]Host, 3)}}
	var host record.Host
	monitor.Describe(&host, time.Now())
	if len(host.Problems) != 3 {
		t.Errorf("problems = %q, expected one for each store's host", host.Problems)
	}
}

func TestClockStepWidensOnlyTheBoundsAroundIt(t *testing.T) {
	const ms, stepTime = time.Millisecond, 11 * time.Second
	start := time.Unix(1000, 0)
	getOffset := func(elapsed time.Duration) time.Duration {
		if elapsed < stepTime {
			return 0
		}
		return 50 * ms
	}
	bounds := listClockBounds(sampleClock(start, getOffset), start)
	if len(bounds) != 10 {
		t.Fatalf("%d bounds, expected 10", len(bounds))
	}
	for _, bound := range bounds {
		slack := bound.Latest.Sub(start) - getOffset(bound.Start+clockWindow)
		isNearStep := (bound.Start - stepTime).Abs() < 2*clockWindow
		if slack < 0 || slack > bound.Width || !isNearStep && bound.Width != 2*ms {
			t.Errorf("bound from %v: %v above the offset, width = %v", bound.Start, slack, bound.Width)
		}
	}
}

func TestReferenceClockFollowsADriftWithoutJumps(t *testing.T) {
	start := time.Unix(1000, 0)
	getOffset := func(elapsed time.Duration) time.Duration { return 100*time.Millisecond + elapsed*1500/1e6 }
	var steps []time.Duration
	monitor := ClockMonitor{samples: map[int][]clockSample{}, plan: &Plan{StartTime: start.Add(3 * time.Second), StepWallClock: func(step time.Duration) error {
		steps = append(steps, step)
		return nil
	}}}
	samples := sampleClock(start, getOffset)
	samples[0].remoteTime = samples[0].remoteTime.Add(time.Second) // As if only its request had been delayed.
	for index, sample := range samples {
		now := sample.receiveTime
		before := monitor.ReadReference(now)
		monitor.addSample(0, sample)
		after := monitor.ReadReference(now)
		difference := after.Sub(now) - getOffset(now.Sub(start))
		if now.After(monitor.plan.StartTime) && (difference.Abs() > 7*time.Millisecond || !after.Equal(before)) {
			t.Fatalf("sample %d: the estimate is %v off, and jumped by %v", index, difference, after.Sub(before))
		}
	}
	if len(steps) == 0 || (steps[0]-getOffset(clockWindow)).Abs() > 3*time.Millisecond {
		t.Errorf("steps = %v, expected the first to be %v", steps, getOffset(clockWindow))
	}
}
