package ingest

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestCaptureTimesFollowTheRegionsClock(t *testing.T) {
	const rtt, interval = 60 * time.Millisecond, 20 * time.Millisecond
	startTime := time.Unix(1_800_000_000, 0)
	for _, driftPPM := range []int{-300, 0, 300} {
		random := rand.New(rand.NewPCG(1, 2))
		var estimator captureTimeEstimator
		estimator.setRTT(rtt)
		var previousHostTime, previous time.Duration
		for elapsed := time.Duration(0); elapsed < time.Hour; elapsed += interval {
			// The first frames wait behind a keyframe, and each minute has a queue of 10 s.
			transit := rtt/2 + time.Duration(random.ExpFloat64()*float64(10*time.Millisecond))
			if elapsed < 100*time.Millisecond || elapsed%time.Minute > 50*time.Second {
				transit += 150 * time.Millisecond
			}
			hostTime := 1000*time.Hour + elapsed + elapsed/1e6*time.Duration(driftPPM)
			estimate := estimator.addFrame(hostTime, startTime.Add(elapsed+transit))
			if deviation := time.Unix(0, int64(estimate)).Sub(startTime.Add(elapsed)); elapsed > 10*time.Second && deviation.Abs() > 12*time.Millisecond {
				t.Fatalf("%d ppm: the estimate after %v is off by %v, expected at most 12 ms", driftPPM, elapsed, deviation)
			}
			if elapsed > 0 {
				if step := estimate - previous; (step - interval).Abs() > interval/slewDivisor+10*time.Microsecond {
					t.Fatalf("%d ppm: step after %v is %v, expected %v within 2%%", driftPPM, elapsed, step, interval)
				}
				if late := estimator.addFrame(previousHostTime, startTime.Add(elapsed+transit)); late != previous {
					t.Fatalf("%d ppm: a late frame of another track has %v, expected %v", driftPPM, late, previous)
				}
			}
			previousHostTime, previous = hostTime, estimate
		}
	}
}
