package overload

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	sampleInterval = 100 * time.Millisecond
	samplesPerGOP  = 20
	topLoad        = baseLoad + 2_000_000
)

var (
	simulcastLadder = Ladder{1: 2_000_000, 2: 800_000, 3: 250_000}
	singleLadder    = Ladder{1: 2_000_000}
)

// fluidRelay is one shard that sends a load of up to capacity, and queues the rest.
type fluidRelay struct {
	Controller
	now      time.Time
	viewers  []Viewer
	capacity float64
	// backlog is in load-seconds.
	backlog     float64
	sampleCount int
	// cpuTime grows by usedCores.
	usedCores float64
	cpuTime   time.Duration
}

// newFluidRelay returns a relay that is a third busy. simulcastShare of its viewers have a choice of renditions.
func newFluidRelay(seed uint64, viewerCount int, simulcastShare float64) *fluidRelay {
	random := rand.New(rand.NewPCG(seed, 0))
	r := &fluidRelay{
		now: time.Unix(1_800_000_000, 0), capacity: float64(3 * viewerCount * topLoad),
		sampleCount: random.IntN(samplesPerGOP),
	}
	for index := range viewerCount {
		viewer := Viewer{
			Rank: NewRank(byte(random.Uint32())), Ladder: &singleLadder, History: &ViewerHistory{},
			Address: netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}),
		}
		if random.Float64() < simulcastShare {
			viewer.Ladder = &simulcastLadder
		}
		viewer.Track, viewer.MaxBitrate, viewer.IsSettled = media.FirstVideoTrack, 10_000_000, true
		r.viewers = append(r.viewers, viewer)
	}
	r.runFor(10 * time.Second)
	return r
}

func (r *fluidRelay) setCapacityShare(share float64) {
	r.capacity = share * float64(len(r.viewers)*topLoad)
}

// applyPlan returns the video bitrate of viewer.
func (r *fluidRelay) applyPlan(viewer *Viewer) int {
	limits, isKeyframe := r.Plan().Limits(viewer.Rank), r.sampleCount%samplesPerGOP == 0
	for track, bitrate := range viewer.Ladder {
		if isKeyframe && bitrate == viewer.Ladder.pickBitrate(limits.CapBitrate(viewer.MaxBitrate)) {
			viewer.Track = media.Track(track)
		}
	}
	bitrate := viewer.Ladder[viewer.Track]
	isForbidden := limits.SuspensionBitrate != 0 && bitrate > limits.SuspensionBitrate
	if viewer.IsSuspended = isForbidden || viewer.IsSuspended && !isKeyframe; viewer.IsSuspended {
		return 0
	}
	return bitrate
}

func (r *fluidRelay) runFor(duration time.Duration) (maxStep Step) {
	for range duration / sampleInterval {
		r.runSample(0)
		maxStep = max(maxStep, r.Plan().Step)
	}
	return maxStep
}

// runSample sends nothing during pause, and then works for sampleInterval.
func (r *fluidRelay) runSample(pause time.Duration) {
	duration := pause + sampleInterval
	r.now = r.now.Add(duration)
	r.sampleCount++
	fixedLoad := float64(baseLoad * len(r.viewers))
	load := fixedLoad
	for index := range r.viewers {
		load += float64(r.applyPlan(&r.viewers[index]))
	}
	available := r.capacity * sampleInterval.Seconds()
	due := r.backlog + load*duration.Seconds()
	sent := min(due, available)
	r.backlog = min(due-sent, load) // A sender skips video that is a second late.
	r.cpuTime += time.Duration(r.usedCores * float64(duration))
	sample := Sample{
		Duration: duration, BusyShare: sent / available, IsSaturated: sent > 0.9*available, Pause: pause, CPUTime: r.cpuTime,
	}
	videoByteCount := max(sent-fixedLoad*sampleInterval.Seconds(), 0) * wireOverhead / 8
	for index := range r.viewers {
		viewer := &r.viewers[index]
		viewer.SentByteCount += uint64(videoByteCount) / uint64(len(r.viewers))
		viewer.Lateness = time.Duration(r.backlog / load * float64(time.Second))
		sample.AddViewer(r.now, r.Plan(), viewer)
	}
	r.RecordSample(r.now, 0, &sample)
}

func TestSteadyStateUsesTheEarliestStepsThatSuffice(t *testing.T) {
	for _, test := range []struct {
		capacityShare, simulcastShare, maxSuspendedShare float64
		expectedStep                                     Step
	}{
		{2, 0.6, 0, StepNone},
		{1.1, 0.6, 0, StepBatches},
		{0.8, 0.6, 0, StepRenditions},
		{0.5, 1, 0, StepRenditions},
		{0.6, 0, 0.65, StepSuspension},
		{0.45, 0.6, 0.35, StepSuspension},
	} {
		r := newFluidRelay(1, 200, test.simulcastShare)
		r.setCapacityShare(test.capacityShare)
		r.runFor(10 * time.Second)
		step := r.runFor(30 * time.Second)
		if count := r.Plan().SuspendedCount; step != test.expectedStep || float64(count) > 200*test.maxSuspendedShare {
			t.Errorf("step = %d with %d of 200 viewers suspended, expected %+v", step, count, test)
		}
	}
}

func TestOnlyShowsWithoutALowRenditionAreRefusedFirst(t *testing.T) {
	r := newFluidRelay(1, 200, 0.6)
	r.setCapacityShare(0.5)
	r.runFor(8 * time.Second)
	if plan := r.Plan(); !plan.CanServe(&simulcastLadder) || plan.CanServe(&singleLadder) || plan.CanServe(&Ladder{}) {
		t.Errorf("plan = %+v, expected it to serve only the simulcast show", plan)
	}
}

func TestServiceReturnsWithin10SecondsOfTheCause(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		r := newFluidRelay(seed, 40, random.Float64())
		for range 1 + random.IntN(3) {
			r.setCapacityShare(0.1 + random.Float64())
			r.runFor(time.Duration(1+random.IntN(15)) * time.Second)
		}
		r.setCapacityShare(1.5 + 2*random.Float64())
		r.runFor(10 * time.Second)
		plan := r.Plan()
		isOpen := plan.ViewerCapacity == 0 || plan.ViewerCapacity > len(r.viewers)
		if plan.Step != StepNone || plan.LoweredCount+plan.SuspendedCount > 0 || !isOpen {
			t.Errorf("seed %d: plan = %+v, expected no degradation and spare capacity", seed, plan)
		}
	}
}

func TestOnePauseIsNoOverloadButRepeatedOnesAre(t *testing.T) {
	for _, pause := range []time.Duration{200 * time.Millisecond, time.Second, 5 * time.Second} {
		r := newFluidRelay(1, 100, 1)
		r.setCapacityShare(1.6)
		r.runSample(pause)
		if step := r.runFor(5 * time.Second); step != StepNone || r.Plan().ViewerCapacity != 0 {
			t.Errorf("pause = %v: step = %d and plan = %+v, expected no reaction", pause, step, r.Plan())
		}
		for range 10 {
			r.runSample(pause)
		}
		if plan := r.Plan(); plan.MoveShare == 0 {
			t.Errorf("pause = %v: plan = %+v after 10 pauses, expected moves", pause, plan)
		}
	}
}

func TestOneBusyShardOfThreeIsNoOverload(t *testing.T) {
	r := newFluidRelay(1, 100, 1)
	for shardIndex := 1; shardIndex <= 2; shardIndex++ {
		r.RecordSample(r.now, shardIndex, &Sample{BusyShare: 0.3, census: census{viewerCount: 100}})
	}
	r.setCapacityShare(0.9)
	if step := r.runFor(10 * time.Second); step != StepNone {
		t.Errorf("step = %d, expected none", step)
	}
}

func TestLateNetworkSelectsOnlyLargeBatches(t *testing.T) {
	r := newFluidRelay(1, 100, 1)
	for _, isLate := range []bool{true, false} {
		r.RecordHostSample(HostSample{UsedCores: 1, IsNetworkLate: isLate})
		step, plan := r.runFor(time.Second), r.Plan()
		if step != StepNone || plan.IsActive() != isLate || plan.Limits(0) != (congestion.ServiceLimits{UsesLargeBatches: isLate}) {
			t.Errorf("late = %v: plan = %+v, expected large batches only while late, and no other step", isLate, plan)
		}
	}
}

// A quota leaves the shards idle for most of each period, although the relay cannot carry more.
func TestThrottledRelayInvitesViewersBackSlowly(t *testing.T) {
	r := newFluidRelay(1, 200, 0)
	r.setCapacityShare(0.5)
	r.runFor(2 * time.Second)
	if share := r.Plan().MoveShare; share < 0.5 || share > 0.65 {
		t.Fatalf("MoveShare = %.2f at half of the needed capacity, expected 0.5 to 0.65", share)
	}
	r.viewers = r.viewers[:r.Plan().ViewerCapacity]
	r.setCapacityShare(5)
	for range 5 {
		r.RecordHostSample(HostSample{UsedCores: 0.1})
		r.runFor(2 * time.Second)
	}
	if plan := r.Plan(); plan.ViewerCapacity <= len(r.viewers) || plan.ViewerCapacity > 5*len(r.viewers)/2 {
		t.Errorf("ViewerCapacity = %d after 10 s, expected 1 to 2.5 times %d", plan.ViewerCapacity, len(r.viewers))
	}
}

func TestThrottledRelayThatNeverSaturatesRestoresItsViewers(t *testing.T) {
	r := newFluidRelay(1, 200, 1)
	r.setCapacityShare(0.6)
	r.runFor(6 * time.Second)
	if step := r.Plan().Step; step != StepRenditions {
		t.Fatalf("step = %d at 60%% of the needed capacity, expected lower renditions", step)
	}
	r.setCapacityShare(2)
	for range 5 {
		r.RecordHostSample(HostSample{UsedCores: 0.1})
		r.runFor(time.Second)
	}
	if plan := r.Plan(); plan.Step >= StepRenditions {
		t.Errorf("plan = %+v after 5 s at twice the needed capacity, expected no degradation", plan)
	}
}

func TestSpareCPUEndsDegradationLaterIfAQuotaCausesWaits(t *testing.T) {
	// Between its pauses, the relay is about 13% busy.
	const slowCPUCores, quotaCores = 0.01, 0.09
	for _, test := range []struct {
		pause              time.Duration
		usedCores          float64
		expectsDegradation bool
	}{
		{0, slowCPUCores, false},
		{0, quotaCores, false},
		{70 * time.Millisecond, slowCPUCores, false},
		{70 * time.Millisecond, quotaCores, true},
		{130 * time.Millisecond, slowCPUCores, false},
		{130 * time.Millisecond, quotaCores, false},
	} {
		r := newFluidRelay(1, 200, 1)
		r.setCapacityShare(0.3)
		r.runFor(3 * time.Second)
		r.setCapacityShare(3)
		var steps [4]Step
		for index := range steps {
			r.RecordHostSample(HostSample{UsedCores: test.usedCores})
			r.runSample(test.pause)
			r.runFor(time.Second - sampleInterval)
			steps[index] = r.Plan().Step
		}
		if (steps[2] >= StepRenditions) != test.expectsDegradation || steps[3] >= StepRenditions {
			t.Errorf("%+v: steps = %v after each second, expected no degradation after the last", test, steps)
		}
	}
}

func TestMostlyIdleRelayRestoresItsViewersAfterOneGOP(t *testing.T) {
	r := newFluidRelay(1, 200, 1)
	r.setCapacityShare(0.3)
	r.runFor(3 * time.Second)
	r.RecordHostSample(HostSample{UsedCores: 0.1})
	r.setCapacityShare(4)
	if r.runFor(2600 * time.Millisecond); r.Plan().Step >= StepRenditions {
		t.Errorf("plan = %+v after 2.6 s, expected no degradation", r.Plan())
	}
}

func TestUplinkIsFullOnlyWithEvidenceBeyondSlowLinks(t *testing.T) {
	for name, test := range map[string]struct {
		congestedCount, addressCount int
		wasAlwaysSlow                bool
		dropShare                    float64
		expectsFull                  bool
	}{
		"half of the proven paths":    {100, 200, false, 0, true},
		"a third of the proven paths": {66, 200, false, 0, false},
		"a crowd behind 4 NATs":       {200, 4, false, 0, false},
		"congested cells":             {200, 200, true, 0, false},
		"drops on the host":           {66, 200, true, 0.05, true},
		"drops without congestion":    {20, 200, false, 0.05, false},
	} {
		r := newFluidRelay(1, 200, 1)
		r.RecordHostSample(HostSample{UsedCores: 1, SendDropShare: test.dropShare})
		for index := range test.congestedCount {
			viewer := &r.viewers[index]
			viewer.IsCongested, viewer.Address = true, r.viewers[index%test.addressCount].Address
			if test.wasAlwaysSlow {
				viewer.History.path = pathHistory{}
			}
		}
		r.runFor(time.Second)
		plan := r.Plan()
		if isFull := plan.Reason == availability.ReasonUplink && plan.Step == StepMoves; isFull != test.expectsFull {
			t.Errorf("%s: plan = %+v, expected a full uplink: %v", name, plan, test.expectsFull)
		}
	}
}

func TestFailedRestorationHoldsTheRenditions(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	var hold renditionHold
	if hold.recordLevel(now, 0, 40); hold.isActive(now) {
		t.Fatal("the first overload started a hold")
	}
	hold.recordLevel(now.Add(3*time.Second), 40, 0)
	now = now.Add(6 * time.Second)
	hold.recordLevel(now, 0, 40)
	if !hold.isActive(now.Add(10*time.Second)) || hold.isActive(now.Add(renditionHoldDuration)) {
		t.Errorf("the hold lasts %v, expected %v", hold.endTime.Sub(now), renditionHoldDuration)
	}
}

func TestHerdDegradesNobodyUnlessItsOverloadLasts(t *testing.T) {
	r := newFluidRelay(1, 200, 0)
	for index := range 160 {
		r.viewers[index].IsSettled = false
	}
	r.setCapacityShare(0.5)
	if step := r.runFor(herdDuration); step != StepBatches || r.Plan().ViewerCapacity != 0 {
		t.Errorf("step = %d and plan = %+v in the first %v, expected only large batches", step, r.Plan(), herdDuration)
	}
	if step := r.runFor(time.Second); step != StepSuspension {
		t.Errorf("step = %d one second later, expected suspended video", step)
	}
}
