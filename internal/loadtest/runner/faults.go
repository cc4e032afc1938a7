package runner

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/config"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

const (
	// feedQueryTime is how long before a fault the relays are asked for their feeds.
	feedQueryTime = 500 * time.Millisecond
	// resumeWindow is the period that most_resumes counts.
	resumeWindow = 5 * time.Second
	// permanent is the duration of a fault that outlasts the run.
	permanent = 365 * 24 * time.Hour
)

// activeFault is a fault with its times and targets resolved.
type activeFault struct {
	*scenario.Fault
	random             *rand.Rand
	region             int
	startTime, endTime time.Time
	nodes              []*node
}

// faultSchedule is the state that one fault leaves for the next.
type faultSchedule struct {
	*execution
	feeds          feedTree
	feedTime       time.Time
	previousTarget *node
}

// runFaults starts the faults in order of time, and those of one time in the order of the file.
func (e *execution) runFaults() {
	faults, schedule := e.Scenario.Faults, faultSchedule{execution: e}
	order := make([]int, len(faults))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(faults[a].AtS, faults[b].AtS) })
	for _, index := range order {
		fault := &activeFault{Fault: &faults[index], random: e.newRandom(streamFault, index), region: max(faults[index].Region, 1)}
		dueTime := e.startTime.Add(scenario.FromSeconds(fault.AtS))
		if queryTime := dueTime.Add(-feedQueryTime); queryTime.After(schedule.feedTime) && e.sleepUntil(queryTime) {
			schedule.feeds, schedule.feedTime = e.fetchFeeds(time.Until(dueTime)), dueTime
		}
		if !e.sleepUntil(dueTime) {
			return
		}
		if err := schedule.resolveFault(fault); err != nil {
			e.addUnemulated("fault[%d] (%s): %v", index+1, fault.Kind, err)
			continue
		}
		schedule.startFault(fault)
		e.recordFault(fault)
	}
}

func (s *faultSchedule) resolveFault(fault *activeFault) error {
	isRelayFault, isStoreFault := slices.Contains(scenario.RelayFaultKinds, fault.Kind), slices.Contains(scenario.StoreFaultKinds, fault.Kind)
	switch {
	case fault.region > len(s.scale.Relays):
		return fmt.Errorf("region = %d, and the scale has %d", fault.region, len(s.scale.Relays))
	case max(fault.Show, fault.ToShow) > s.scale.Shows:
		return fmt.Errorf("show = %d, and the scale has %d", max(fault.Show, fault.ToShow), s.scale.Shows)
	case s.External != nil && (isRelayFault || isStoreFault || fault.Kind == scenario.BackboneDegrade):
		return errors.New("the server is external")
	case isRelayFault:
		if s.previousTarget = s.findTarget(fault); s.previousTarget == nil {
			return fmt.Errorf("no relay matches target = %q", fault.Target)
		}
		fault.nodes = []*node{s.previousTarget}
	case isStoreFault:
		for _, replica := range fault.Replicas {
			fault.nodes = append(fault.nodes, s.listNodes(config.RoleStore, fault.region)[replica-1])
		}
	}
	duration := fault.ForS.DrawSeconds(fault.random)
	if fault.RestartAfterS != nil {
		duration = scenario.FromSeconds(*fault.RestartAfterS)
	} else if duration == 0 && fault.Disk == "" && !slices.Contains([]string{scenario.HostReconnect, scenario.CGNATReset, scenario.Raid}, fault.Kind) {
		duration = permanent
	}
	fault.startTime = time.Now()
	fault.endTime = fault.startTime.Add(duration + scenario.FromSeconds(fault.SpreadS))
	return nil
}

// findTarget returns nil if no relay matches.
func (s *faultSchedule) findTarget(fault *activeFault) *node {
	relays := slices.DeleteFunc(s.listNodes(config.RoleRelay, fault.region), func(n *node) bool { return n.record.Ingest || !n.isUp() })
	scores := map[*node]int{}
	for _, n := range relays {
		switch fault.Target {
		case scenario.TargetFullest:
			scores[n] = n.relay.CountViewers()
		case scenario.TargetEmptiest:
			scores[n] = -n.relay.CountViewers()
		case scenario.TargetMostResumes:
			scores[n] = n.relay.CountResumes(time.Now().Add(-resumeWindow))
		case scenario.TargetFeeder:
			s.countSuppliers(n, scores)
		}
	}
	switch fault.Target {
	case scenario.TargetPinned:
		return s.nodes[s.service.Relays[0][0].Index]
	case scenario.TargetPrevious:
		return s.previousTarget
	}
	var target *node
	for _, n := range s.nodes {
		if score, isCandidate := scores[n]; isCandidate && (target == nil || score > scores[target]) {
			target = n
		}
	}
	return target
}

// countSuppliers adds 1 to the score of the node from which relay has show 1.
func (s *faultSchedule) countSuppliers(relay *node, scores map[*node]int) {
	if parent := s.feeds[feedKey{relay.index, 1}].parent; parent != nil && parent.isUp() {
		scores[parent]++
	}
}

func (s *faultSchedule) startFault(fault *activeFault) {
	for _, n := range fault.nodes {
		if n.isRelay() {
			s.startRelayFault(fault, n, s.feeds)
		} else {
			s.startStoreFault(fault, n)
		}
	}
	switch fault.Kind {
	case scenario.Tunnel:
		s.audience.StartTunnel(fault.Fault, fault.random.Uint64(), fault.endTime)
	case scenario.CGNATReset:
		s.audience.ResetCarrierNAT(fault.Fault, fault.random.Uint64())
	case scenario.Raid:
		s.audience.StartRaid(fault.Fault, fault.random.Uint64())
	case scenario.HostReconnect:
		if !fault.SSRC.IsKnown() || !fault.RTPSeq.IsKnown() {
			s.addUnemulated("host_reconnect with ssrc = %q and rtp_seq = %q used a random value for an unknown name", fault.SSRC.Name, fault.RTPSeq.Name)
		}
		s.hosts[fault.Show-1].Interrupt(fault.Fault, fault.endTime)
		s.audience.MarkHostSilence(fault.Show, fault.startTime, fault.endTime)
	case scenario.BackboneDegrade:
		extraRTT, lossPercent := fault.ExtraRTTMs.DrawMilliseconds(fault.random), fault.LossPct.Draw(fault.random)
		s.backbone.degrade(fault.region, extraRTT, lossPercent)
		s.audience.MarkBackboneFault(fault.startTime, fault.region)
		s.runAtEnd(fault, func() { s.backbone.degrade(fault.region, -extraRTT, -lossPercent) })
	}
}

// runAtEnd calls undo at the fault's end, if the run lasts until then.
func (e *execution) runAtEnd(fault *activeFault, undo func()) {
	e.tasks.Go(func() {
		if e.sleepUntil(fault.endTime) {
			undo()
		}
	})
}

func (e *execution) recordFault(fault *activeFault) {
	recorded := record.Fault{
		Kind: fault.Kind, Region: fault.Region, Detail: fault.Disk + fault.Drops,
		Interval: record.Interval{Start: e.getOffset(fault.startTime), End: e.getOffset(fault.endTime)},
	}
	if recorded.End >= permanent {
		recorded.End = record.Never
	}
	words := []string{fault.Kind}
	for _, n := range fault.nodes {
		recorded.Region, recorded.Nodes, words = fault.region, append(recorded.Nodes, n.index), append(words, n.record.Name)
	}
	e.printProgress("%6.1f s  %s", recorded.Start.Seconds(), strings.Join(words, " "))
	e.result.Faults = append(e.result.Faults, recorded)
}
