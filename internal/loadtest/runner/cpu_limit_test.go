package runner

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestQuotaChargesOverrunsAndDiscardsUnusedTime(t *testing.T) {
	const ms, coreCount, idleDuration = time.Millisecond, 8, time.Second
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		var cpuTime time.Duration
		var isPaused bool
		// On 8 cores, each poll interval spends 2 ms, so each period in which the process runs has an overrun.
		limiter := quotaLimiter{
			quota: 3 * ms, period: 20 * ms, coreCount: coreCount,
			readCPUTime: func() time.Duration { return cpuTime },
			pause: func() func() {
				isPaused = true
				return func() { isPaused = false }
			},
			sleepUntil: func(deadline time.Time) {
				if !isPaused && time.Since(startTime) >= idleDuration {
					cpuTime += coreCount * time.Until(deadline)
				}
				time.Sleep(time.Until(deadline))
			},
		}
		limiter.enforceQuota(t.Context(), startTime.Add(idleDuration+time.Second))
		if cpuTime < 150*ms || cpuTime > 152*ms || isPaused {
			t.Errorf("CPU time = %v, isPaused = %t, expected the 150 ms of 50 busy periods and false", cpuTime, isPaused)
		}
	})
}
