package registry_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/consensus/consensustest"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

var (
	seedCount   = flag.Int("seeds", 8, "number of seeds of TestSimulation")
	firstSeed   = flag.Int("first-seed", 0, "first seed of TestSimulation")
	printsTrace = flag.Bool("print-trace", false, "print the faults and decisions of each seed that fails")
)

const (
	stepDuration   = 50 * time.Millisecond
	faultDuration  = 3 * time.Minute
	settleDuration = 100 * time.Second
	// maxOutageWithoutOrigin is below state.SessionTimeout, which a takeover from a dead relay must not need.
	maxOutageWithoutOrigin = 4500 * time.Millisecond
	// maxOutage is for a stalled source at a relay that cannot report: its session expires, possibly after an election.
	maxOutage = 3 * state.SessionTimeout
	// The other relays never fail, and reach all voters.
	faultyRelayCount = 4
	// abandonedShow's relay dies for good.
	abandonedShow = "abandoned"
)

var (
	relayNames   = [...]string{"a-relay", "b-relay", "c-relay", "c-relay2", "steady-relay", "steady-relay2"}
	gatewayNames = [...]string{"a-gateway", "b-gateway", "c-gateway"}
)

type relay struct {
	*testNode
	name       string
	index      int
	resumeTime time.Time
}

func (r *relay) isRunning() bool { return r.ctx.Err() == nil && !r.process.IsPaused() }

func (r *relay) takeDecision(show string) (succession.Decision, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	decision, isNew := r.decisions[show]
	delete(r.decisions, show)
	return decision, isNew
}

// simulation runs the real voters and clients. One goroutine takes the steps, and injects the faults.
type simulation struct {
	*deployment
	random         *rand.Rand
	startTime, now time.Time
	offerCount     int64
	relays         [len(relayNames)]*relay
	// auctionOrigin is alone in its region, and is cut off at times.
	auctionOrigin *testNode
	shows         []*simulatedShow
	// guestShow is used as a guest of two parents, and as a show of its own.
	guestShow  *simulatedShow
	cues, ends history
	isLinkCut  func(from, to string) bool
	// repairs maps a node's name to the end of its fault.
	repairs map[string]repair
	trace   []string
	failure error

	// deployment.mutex guards these. allGateways includes those that have crashed.
	gateways    [len(gatewayNames)]*testNode
	allGateways []*testNode
}

type repair struct {
	time  time.Time
	apply func()
}

// TestSimulation fails without any one of the rules in mutation_test.go. A seed
// fixes the faults and the workload, but not the order of goroutines or the election timeouts.
func TestSimulation(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		hasFailed := t.Failed
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if t.Parallel(); hasFailed() {
				t.Skip("another seed has failed")
			}
			s := &simulation{random: rand.New(rand.NewPCG(uint64(seed), 0)), repairs: map[string]repair{}}
			s.guestShow = &simulatedShow{name: "guest", random: rand.New(rand.NewPCG(uint64(seed), 1))}
			addresses := slices.Concat(voterAddresses, []string{"a-voter2:1", "b-voter2:1"}[:seed%2*2])
			runVoters(t, addresses, s.run)
			if s.failure == nil {
				s.failure = errors.Join(checkHistory("IDs", idModel.ToModel(), s.cues.operations),
					checkHistory("the key", keyModel.ToModel(), mergePosts(s.cues.operations)), checkHistory("ends", endModel, s.ends.operations))
			}
			if s.failure != nil && *printsTrace {
				t.Log(strings.Join(s.trace, "\n"))
			}
			if s.failure != nil {
				t.Error(s.failure)
			}
		})
	}
}

func (s *simulation) log(format string, arguments ...any) {
	s.trace = append(s.trace, fmt.Sprint(s.now.Sub(s.startTime), " ")+fmt.Sprintf(format, arguments...))
}

func (s *simulation) fail(format string, arguments ...any) {
	s.failure = cmp.Or(s.failure, fmt.Errorf("at %v: %s", s.now.Sub(s.startTime), fmt.Sprintf(format, arguments...)))
}

func (s *simulation) startRelay(index int) {
	s.relays[index] = &relay{testNode: s.createNode(relayNames[index]), name: relayNames[index], index: index}
}

func (s *simulation) restartGateway(index int) {
	gateway := s.createNode(gatewayNames[index])
	gateway.startDeliveries(4, func(state.Event) bool { return rand.N(10) == 0 && time.Since(s.startTime) < faultDuration-time.Minute })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.gateways[index], s.allGateways = gateway, append(s.allGateways, gateway)
}

func (s *simulation) getGateway(index int) *testNode {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.gateways[index]
}

func (s *simulation) run(d *deployment) {
	s.deployment, s.startTime, s.auctionOrigin = d, time.Now().Add(2*time.Second), d.createNode("d-relay")
	s.auctionOrigin.publish(auctionShow, false)
	crashing := d.createNode("a-relay2")
	crashing.publish(abandonedShow, false)
	time.AfterFunc(3*time.Second+time.Duration(s.random.Int64N(int64(faultDuration))), crashing.kill)
	s.cutLinks(nil)
	for index := range s.relays {
		s.startRelay(index)
	}
	for index := range s.gateways {
		s.restartGateway(index)
	}
	// The standbys of the last two shows never get their source's media, and the second of them also loses the registry.
	s.shows = []*simulatedShow{
		{name: "first"}, {name: "second"}, {name: "solo", encoders: []*encoder{{relayIndex: faultyRelayCount}}},
		{name: "suspected", hasFixedSource: true, encoders: []*encoder{
			{usesReconnect: true}, {relayIndex: faultyRelayCount, publisher: succession.Publisher{IsStandby: true}},
		}},
		{name: "restarted", hasFixedSource: true, encoders: []*encoder{
			{}, {relayIndex: faultyRelayCount, publisher: succession.Publisher{IsStandby: true}},
		}},
		{name: "media-fault", hasFixedSource: true, mediaSides: [...]int{faultyRelayCount + 1: 1}, encoders: []*encoder{
			{relayIndex: faultyRelayCount}, {relayIndex: faultyRelayCount + 1, publisher: succession.Publisher{IsStandby: true}},
		}},
		{name: "displaced", hasFixedSource: true, mediaSides: [len(relayNames)]int{0: 1}, encoders: []*encoder{
			{relayIndex: faultyRelayCount}, {publisher: succession.Publisher{IsStandby: true}},
		}},
	}
	time.Sleep(time.Until(s.startTime))
	ctx, stopBackend := context.WithCancel(s.ctx)
	var backend sync.WaitGroup
	backend.Go(func() { s.restartEndedShow(ctx) })
	for index := range s.gateways {
		cueSeed, endSeed := s.random.Uint64(), s.random.Uint64()
		backend.Go(func() { s.postCues(ctx, index, rand.New(rand.NewPCG(cueSeed, 0))) })
		backend.Go(func() { s.postEnds(ctx, index, rand.New(rand.NewPCG(endSeed, 0))) })
		backend.Go(func() { s.readStates(ctx, index) })
	}
	faultRandom := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	s.runSteps(faultDuration, func() {
		if faultRandom.IntN(30) == 0 {
			s.injectFault(rand.New(rand.NewPCG(faultRandom.Uint64(), 0)))
		}
		s.changeGuestShow()
	})
	s.cutLinks(nil)
	clear(s.guestShow.mediaSides[:])
	for _, show := range s.shows[:2] {
		clear(show.mediaSides[:])
		if s.random.IntN(4) == 0 {
			for _, e := range show.encoders { // They all crash.
				e.isStopped, e.connection = true, nil
			}
		}
	}
	s.runSteps(10*time.Second, func() {})
	stopBackend()
	s.runSteps(settleDuration-10*time.Second, func() {})
	s.checkOutcome()
	s.stop()
	backend.Wait()
}

func (s *simulation) runSteps(duration time.Duration, injectFault func()) {
	for range duration / stepDuration {
		time.Sleep(stepDuration)
		s.now, s.offerCount = time.Now(), 0
		for name, due := range s.repairs {
			if !s.now.Before(due.time) {
				delete(s.repairs, name)
				due.apply()
			}
		}
		for _, show := range s.shows {
			s.stepShow(show)
		}
		s.stepShow(s.guestShow)
		injectFault()
	}
}

// cutLinks spares the steady relays. isCut takes names, and may be nil.
func (s *simulation) cutLinks(isCut func(from, to string) bool) {
	s.isLinkCut = func(from, to string) bool {
		return isCut != nil && getRegion(from) != "steady" && getRegion(to) != "steady" &&
			isCut(strings.TrimSuffix(from, ":1"), strings.TrimSuffix(to, ":1"))
	}
	s.setCut(s.isLinkCut)
}

func (s *simulation) injectFault(random *rand.Rand) {
	duration := stepDuration * time.Duration(1+random.IntN(1<<(4+random.IntN(8))))
	endTime := s.now.Add(min(duration, faultDuration-s.now.Sub(s.startTime)))
	// startFault does nothing to a node that has one.
	startFault := func(name, description string, start func() (repair func())) {
		if _, hasFault := s.repairs[name]; !hasFault {
			s.log("%s %s for %v", name, description, endTime.Sub(s.now))
			s.repairs[name] = repair{endTime, start()}
		}
	}
	voter, r, gatewayIndex := random.IntN(len(s.Addresses)), s.relays[random.IntN(faultyRelayCount)], random.IntN(len(s.gateways))
	for index := range s.Addresses {
		if leader, _ := s.GetVoter(index).Group.GetLeader(); leader.IsLocal && duration/stepDuration%2 == 0 {
			voter = index
		}
	}
	switch action := random.IntN(34); action {
	case 0, 1, 2, 3:
		s.partitionNetwork(random, action)
	case 4, 5, 6, 7:
		s.log("heal")
		s.cutLinks(nil)
	case 8, 9:
		startFault(s.Addresses[voter], "dies", func() func() {
			canForget := action == 9 && s.areVotersCurrent()
			if s.Kill(voter); canForget {
				s.Disks[voter] = &consensustest.Disk{}
			}
			return func() { s.Start(voter) }
		})
	case 10:
		startFault(s.Addresses[voter], "pauses", s.GetVoter(voter).Node.Pause)
	case 11, 12:
		startFault(r.name, "dies", func() func() {
			r.kill()
			s.relays[r.index] = &relay{testNode: r.testNode, name: r.name, index: r.index}
			return func() { s.startRelay(r.index) }
		})
	case 13, 14:
		startFault(r.name, "pauses", func() func() {
			resume := r.process.Pause()
			return func() {
				resume()
				r.resumeTime = s.now
			}
		})
	case 15:
		startFault(gatewayNames[gatewayIndex], "dies", func() func() {
			s.getGateway(gatewayIndex).kill()
			return func() { s.restartGateway(gatewayIndex) }
		})
	case 16:
		startFault(gatewayNames[gatewayIndex], "pauses", s.getGateway(gatewayIndex).process.Pause)
	case 17:
		startFault("d-relay", "pauses", s.auctionOrigin.process.Pause)
	case 18:
		s.log("%s loses only the voters", r.name)
		s.cutLinks(func(from, to string) bool {
			return (from == r.name || to == r.name) && strings.Contains(from+to, "voter")
		})
	default:
		s.changeShow(random, s.shows[random.IntN(2)], endTime)
	}
}

// areVotersCurrent reports whether one more disk may be lost.
func (s *simulation) areVotersCurrent() bool {
	for index := range s.Addresses {
		if voter := s.GetVoter(index); voter.Context.Err() != nil || !voter.Group.GetStatus().IsCurrent {
			return false
		}
	}
	return true
}

// partitionNetwork separates regions (kind 0 and 1), single nodes (2) or single links (3).
func (s *simulation) partitionNetwork(random *rand.Rand, kind int) {
	names := slices.Concat(relayNames[:], gatewayNames[:], []string{"a-relay2", "d-relay", "a", "b", "c", "d"})
	for _, address := range s.Addresses {
		names = append(names, strings.TrimSuffix(address, ":1"))
	}
	bits := map[string]uint64{}
	for _, name := range names {
		bits[name] = random.Uint64() % 8
	}
	s.log("partition of kind %d: %v", kind, bits)
	s.cutLinks(func(from, to string) bool {
		switch kind {
		case 2:
			return bits[from] < 3 != (bits[to] < 3)
		case 3:
			return bits[from]^bits[to] >= 6
		}
		return bits[getRegion(from)] < 3 != (bits[getRegion(to)] < 3)
	})
}

func (s *simulation) changeShow(random *rand.Rand, show *simulatedShow, endTime time.Time) {
	action, e := random.IntN(12), &encoder{}
	if running := slices.DeleteFunc(slices.Clone(show.encoders), func(e *encoder) bool { return e.isStopped }); len(running) > 0 {
		e = running[random.IntN(len(running))]
	}
	s.log("%s: action %d on publisher %d", show.name, action, e.publisher.ID)
	switch {
	case action < 4 || e.connection == nil:
		publisher := succession.Publisher{Token: succession.TokenDigest(1 + len(show.encoders)), IsStandby: random.IntN(3) == 0}
		show.encoders = append(show.encoders, &encoder{publisher: publisher, usesReconnect: random.IntN(2) == 0, relayIndex: -1})
	case action < 6: // The encoder restarts, and its relay may not notice.
		e.connection.isClosing = action == 4
		e.connection, e.nextConnectTime = nil, s.now.Add(time.Second)
	case action < 8:
		e.pauseEndTime = endTime
	case action == 8:
		e.isStopped, e.connection.isClosing = true, true
	case action < 11:
		for index := range faultyRelayCount {
			show.mediaSides[index] = random.IntN(2) * (action - 9)
		}
	default:
		show.operatorEndTime = s.now.Add(time.Millisecond).UnixMicro()
		go s.endShow(show.name, random.IntN(len(s.gateways)), show.operatorEndTime)
		for _, ended := range show.encoders { // The revocation refuses their next offers, and only the registry closes them.
			ended.usesReconnect, ended.isStopped = true, ended.isStopped || ended.publisher.ID == 0
		}
	}
}

func (s *simulation) checkOutcome() {
	eventsByID, latestEvents := map[string]state.Event{}, map[string]state.Event{}
	for _, gateway := range s.allGateways {
		for _, event := range gateway.listEvents() {
			if known, isDuplicate := eventsByID[event.ID]; isDuplicate && !reflect.DeepEqual(known, event) {
				s.fail("the events %+v and %+v have one ID", known, event)
			}
			if eventsByID[event.ID] = event; event.Sequence > latestEvents[event.Show].Sequence {
				latestEvents[event.Show] = event
			}
			if event.Show == "solo" && event.Type != "show.live" || event.Show == auctionShow && event.Type == "show.ended" {
				s.fail("event %+v is about a publisher that has never stopped", event)
			}
		}
	}
	if latest := latestEvents[abandonedShow]; latest.Reason != state.ReasonHostAbsent {
		s.fail("the latest event of a dead relay's show is %+v", latest)
	}
	s.checkGuestEvents(eventsByID)
	if count := s.getGateway(0).GetPendingEventCount(); count != 0 {
		s.fail("%d events are undelivered", count)
	}
	for _, show := range s.shows {
		hasSender, latest := s.checkPublishers(show), latestEvents[show.name]
		if hasSender != (latest.Type == "show.live") || latest.Type == "show.host_reconnecting" {
			s.fail("%s: the backend's latest event is %+v, although hasSender is %v", show.name, latest, hasSender)
		}
	}
}
