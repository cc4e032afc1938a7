package overload

import (
	"testing"
	"time"
)

const testQuotaCores = 0.1

// runUnderQuota runs for one second. A backlog grows only at a load above capacityShare of the full one. Below that,
// the shard is idle for over half of the time, although the process still uses usedCores.
func (r *fluidRelay) runUnderQuota(capacityShare, usedCores float64) (maxStep Step) {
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

func TestIdleTimeNearAQuotaOnlyEndsSuspensionsAfterAFailedRestoration(t *testing.T) {
	for _, test := range []struct {
		hasFailedRestoration bool
		usedCores            float64
		expectsRestoration   bool
	}{{false, 0.8 * testQuotaCores, true}, {true, 0.8 * testQuotaCores, false}, {true, 0.6 * testQuotaCores, true}} {
		now := time.Unix(1_800_000_000, 0)
		estimator := cpuEstimator{capacity: 30e6, sustainedTime: now, quota: quotaEstimator{cores: testQuotaCores}}
		now = now.Add(spareDuration)
		estimator.quota.recordUsage(now, test.usedCores, 0.1, false, false)
		total := Sample{Duration: sampleInterval, census: census{viewerCount: 36, demand: 70e6, unsuspendedLoad: 45e6}}
		estimator.update(now, &total, test.hasFailedRestoration)
		if capacity := estimator.capacity; capacity < 45e6 || (capacity >= 70e6) != test.expectsRestoration {
			t.Errorf("%+v: capacity = %.0f, with %d unsuspended and a demand of %d", test, capacity, total.unsuspendedLoad, total.demand)
		}
	}
}
