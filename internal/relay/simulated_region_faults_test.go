package relay

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/store"
)

// The detection of isolation and the exchange of revocations are not simulated. These are their longest delays.
const (
	maxIsolationDetectionMilliseconds    = 1700
	maxAccessSynchronizationMilliseconds = 2500
)

// lastingFaultDuration outlasts the detection delays and every recovery limit.
const lastingFaultDuration = 15 * time.Second

// regionFaults overlap with the other faults, and end before the viewers must play.
var regionFaults = []simulatedFault{
	{"relay_isolation", func(v *simulatedViewer) { v.relay.isolateFromNodes(v.drawDowntime()) }},
	{"cold_start", func(v *simulatedViewer) { v.restartWithStoresDown(v.drawDowntime()) }},
	{"show_end", (*simulatedViewer).endShowAndJoin},
	{"shared_session", func(v *simulatedViewer) { v.shareSession(true) }},
	{"unfinished_resumes", func(v *simulatedViewer) { v.shareSession(false) }},
}

// lastingFaults return once the relays have noticed the fault. The viewers must then play although it continues.
var lastingFaults = []simulatedFault{
	{"lasting_isolation", func(v *simulatedViewer) {
		if v.capacity*(len(v.relays)-1) >= len(v.viewers) {
			v.AdvanceTime(v.relay.isolateFromNodes(lastingFaultDuration))
		}
	}},
	{"lasting_cold_start", func(v *simulatedViewer) { v.AdvanceTime(v.restartWithStoresDown(lastingFaultDuration)) }},
}

// isolateFromNodes cuts the relay off from the show, the other relays and the store, while viewers still reach it.
// It returns the time that the relay takes to notice.
func (r *simulatedRelay) isolateFromNodes(duration time.Duration) time.Duration {
	r.audit.counts["isolations"]++
	r.extendFault(&r.isolationEnd, duration)
	r.extendFault(&r.gossipEnd, duration)
	r.IsolateClient(r.index, duration)
	detectionDelay := r.drawMilliseconds(500, maxIsolationDetectionMilliseconds)
	r.ScheduleEvent(detectionDelay, r.updateIsolation)
	r.ScheduleEvent(duration, r.updateIsolation)
	return detectionDelay
}

// updateIsolation tells the process whether it is isolated. If it is not, it gets the frames that it lacks.
func (r *simulatedRelay) updateIsolation() {
	isIsolated := !r.hasPassed(r.isolationEnd)
	if !isIsolated {
		r.isolationDetectionTime = time.Time{}
	} else if r.isolationDetectionTime.IsZero() {
		r.isolationDetectionTime = r.GetTime()
	}
	if r.process != nil {
		r.process.group.Cascade.SetIsolated(isIsolated && r.defect != defectIgnoresIsolation)
		r.appendFrames(r.recentFrames...)
	}
}

func (r *simulatedRelay) appendFrames(frames ...*media.Frame) {
	if r.process != nil && r.hasPassed(r.isolationEnd) {
		for _, frame := range frames {
			r.stream.Append(frame)
		}
	}
}

// restartWithStoresDown restarts all relays, and takes one to three stores down for storeDowntime. It returns the
// time until all relays can check access again.
func (s *simulation) restartWithStoresDown(storeDowntime time.Duration) (startupDelay time.Duration) {
	s.audit.counts["cold starts"]++
	for _, index := range s.random.Perm(store.ReplicaCount)[:1+s.random.IntN(store.ReplicaCount)] {
		s.IsolateReplica(index, s.registerFault(storeDowntime))
	}
	for _, relay := range s.relays {
		downtime := s.drawMilliseconds(100, 1000)
		relay.killProcess(downtime)
		delay := downtime + s.drawMilliseconds(0, maxAccessSynchronizationMilliseconds)
		startupDelay = max(startupDelay, delay)
		if s.defect == defectWaitsForStores {
			delay = storeDowntime
		}
		s.extendFault(&relay.accessUnknownEnd, delay)
	}
	return startupDelay
}

func (r *simulatedRelay) canCheckAccess() bool {
	return r.hasPassed(r.accessUnknownEnd) || r.defect == defectAdmitsUnchecked
}

// endShowAndJoin ends the show until a new host starts it again. Meanwhile the viewer leaves and joins. All viewers
// stand for those whose tokens are newer than the end.
func (v *simulatedViewer) endShowAndJoin() {
	v.audit.counts["ended shows"]++
	duration := v.drawDowntime()
	v.extendFault(&v.offAirEnd, duration)
	v.registerFault(duration + time.Duration(v.gopFrameCount)*v.frameInterval) // Until the next keyframe.
	v.endedGeneration = v.generation
	v.recentFrames = nil
	for _, relay := range v.relays {
		if v.defect != defectKeepsEndedShow {
			relay.stream.EndGeneration(v.endedGeneration)
		}
	}
	v.ScheduleEvent(v.drawMilliseconds(0, 1000), func() {
		v.engine.Leave(v.GetTime(), &v.outbox)
		v.runStep()
		v.startEngine()
	})
}
