package overload

import (
	"math"
	"testing"
	"time"
)

const testQuotaCores = 0.1

// runUnderQuota runs for one second. A backlog grows only at a load above capacityShare of the full one. Below that,
// the shard is idle for over half of the time, although the process still uses usedCores.
func (r *fluidRelay) runUnderQuota(capacityShare, usedCores float64) (maxStep Step) {
	r.usedCores = usedCores
	for range time.Second / sampleInterval {
		load := 0
		for _, viewer := range r.viewers {
			load += baseLoad + viewer.Ladder[viewer.Track]
		}
		if r.setCapacityShare(capacityShare); float64(load) < r.capacity {
			r.capacity *= 2.2
		}
		maxStep = max(maxStep, r.runFor(sampleInterval))
	}
	r.RecordHostSample(HostSample{UsedCores: usedCores})
	return maxStep
}

func newRelayUnderQuota(seed uint64) *fluidRelay {
	r := newFluidRelay(seed, 200, 1)
	r.RecordHostSample(HostSample{UsedCores: 0.35})
	for range 4 {
		r.runUnderQuota(0.6, testQuotaCores)
	}
	return r
}

func TestRelayThatExhaustsItsQuotaRestoresViewersGradually(t *testing.T) {
	for seed := range uint64(10) {
		r := newRelayUnderQuota(seed)
		for second := range 6 {
			if r.runUnderQuota(0.6, testQuotaCores); r.Plan().Step != StepRenditions {
				t.Errorf("seed %d: step = %d after %d s, expected lower renditions", seed, r.Plan().Step, second+5)
				break
			}
		}
	}
}

func TestRaisedQuotaRestoresAllViewers(t *testing.T) {
	for seed := range uint64(10) {
		r := newRelayUnderQuota(seed)
		for range 3 {
			r.runUnderQuota(1.05, 1.2*testQuotaCores)
		}
		if step := r.Plan().Step; step >= StepRenditions {
			t.Errorf("seed %d: step = %d, expected no degradation", seed, step)
		}
	}
}

func TestHalfASecondOfSaturationMeasuresAQuota(t *testing.T) {
	for usedCores, expectedCores := range map[float64]float64{testQuotaCores: testQuotaCores, 0.95: 0} {
		r := newFluidRelay(1, 200, 1)
		r.setCapacityShare(0.6)
		r.usedCores = usedCores
		r.runFor(500 * time.Millisecond)
		r.RecordHostSample(HostSample{UsedCores: 2 * usedCores}) // It includes the time before the quota.
		if cores := r.cpu.quota.cores; math.Abs(cores-expectedCores) > 0.001 {
			t.Errorf("usedCores = %v: quota = %.3f, expected %v", usedCores, cores, expectedCores)
		}
	}
}

func TestIdleTimeUnderAQuotaRestoresOnlyTheLoadThatFits(t *testing.T) {
	const load, demand = 30e6, 70e6
	for _, test := range []struct {
		isThrottled                 bool
		usedShare, expectedCapacity float64
	}{{true, fittingQuotaUsage, load}, {true, fittingQuotaUsage / 2, 2 * load}, {false, fittingQuotaUsage, demand}} {
		now := time.Unix(1_800_000_000, 0)
		estimator := cpuEstimator{capacity: load, sustainedTime: now, quota: quotaEstimator{cores: testQuotaCores}}
		if now = now.Add(spareDuration); test.isThrottled {
			estimator.throttleTime = now
		}
		estimator.quota.recordUsage(now, test.usedShare*testQuotaCores, time.Minute, load, test.isThrottled)
		estimator.update(now, &Sample{Duration: sampleInterval, census: census{viewerCount: 36, demand: demand}})
		if math.Abs(estimator.capacity/test.expectedCapacity-1) > 0.03 {
			t.Errorf("%+v: capacity = %.0f", test, estimator.capacity)
		}
	}
}
