package isolation

import (
	"context"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/support/netdelay"
)

const (
	// A survey fails after 1.2 s, in which a path with 10% loss drops all pings to one relay in 1 of 21,000 surveys.
	roundCount    = 6
	roundInterval = 200 * time.Millisecond
	// firstSampleSize always exposes a partition of up to that many relays.
	firstSampleSize = 4
	// sampleTimeout is many round trips within a region. It is part of the first round.
	sampleTimeout = roundInterval / 4
	// The sample grows by sampleGrowthFactor after sampleTimeout, and after each round.
	sampleGrowthFactor = 4
	// A round that ends more than maxRoundLateness late, or with unread input, does not count. This process was then
	// paused or short of CPU time. An isolated relay has no frames to send, so its load soon falls.
	maxRoundLateness = roundInterval / 8
	// Indirect probes start in these rounds. The first leaves 1 s for a TLS handshake with another region, and the
	// second leaves time for indirectProbeTimeout.
	firstIndirectRound, secondIndirectRound = 1, 3
	// roundTripsPerRound times the network delay extends each round, and sampleTimeout.
	roundTripsPerRound = 3
)

// verdict is the result of a survey, as the log states it.
type verdict string

const (
	verdictMajority        verdict = "most relays answer"
	verdictIndirectContact verdict = "indirect probes find no connected relay that this relay cannot reach"
	verdictPartitioned     verdict = "indirect probes find connected relays that this relay cannot reach"
	verdictNoContact       verdict = "no majority of relays, no store, no gateway and no other region answers"
)

// survey is one attempt to reach the region. Every answer needs a round trip, so a one-way partition fails it too.
type survey struct {
	*census
	caller Caller
	delay  *netdelay.Meter
	// proberAddresses belong to the nodes that probe relays on this one's behalf.
	proberAddresses []string
	// needsContact is true if this relay has never reached another node, and so knows no other relay.
	needsContact bool
	// acceptsSample is true if a significant majority of the sample counts as one of the electorate.
	acceptsSample bool

	hasIndirectContact bool
	// connectedAddresses holds the relays that indirect probes found connected since the survey began.
	connectedAddresses []string
}

func (s *survey) run(ctx context.Context) verdict {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime := time.Now()
	reports := make(chan []string)
	s.growSample(min(firstSampleSize, s.countRequiredAnswers()))
	s.sendPings(ctx)
	s.collectAnswers(startTime, sampleTimeout, reports)
	roundStartTime, sampleSize := startTime, firstSampleSize*sampleGrowthFactor
	for round := 0; round < roundCount && !s.isDecided() && ctx.Err() == nil; {
		// The stores would get probes from the whole region after any large failure. So the first wait for evidence.
		isDeferred := round == firstIndirectRound && len(s.unsampled) > 0 && !s.isSignificant(len(s.unanswered))
		// A late network loses pings, and its rounds leave the second probes enough time.
		if round == firstIndirectRound && !isDeferred && s.delay.GetDelay(time.Now()) == 0 || round == secondIndirectRound {
			s.sendIndirectProbes(ctx, s.makeRequest(round, time.Since(startTime)), reports)
		}
		s.growSample(sampleSize)
		s.sendPings(ctx)
		deadline := s.collectAnswers(roundStartTime, roundInterval, reports)
		if s.needsContact && len(s.members.GetSnapshot().Members) > 1 {
			s.hasIndirectContact = true // A seed has answered.
		}
		if time.Since(deadline) <= maxRoundLateness && !s.members.HasInputBacklog() {
			if sampleSize = min(s.size, sampleSize*sampleGrowthFactor); !isDeferred {
				round++
			}
		}
		roundStartTime = time.Now()
	}
	return s.computeVerdict()
}

// makeRequest names a few silent relays. Each of them then pings the whole region, so a first probe that rests on a
// sample names none, and only tests the contact.
func (s *survey) makeRequest(round int, elapsed time.Duration) Request {
	request := Request{MaxAge: elapsed}
	if round == secondIndirectRound || len(s.unsampled) == 0 {
		for _, relay := range drawSample(s.unanswered, maxProbedRelayCount) {
			request.Addresses = append(request.Addresses, relay.NodeAddress)
		}
	}
	return request
}

func (s *survey) sendIndirectProbes(ctx context.Context, request Request, reports chan<- []string) {
	for _, address := range s.proberAddresses {
		go func() {
			if connectedAddresses, ok := s.caller.ProbeIndirectly(ctx, address, request); ok {
				sendUnlessDone(ctx, reports, connectedAddresses)
			}
		}()
	}
}

// collectAnswers takes answers, from this round or an earlier one, until they decide the survey or until the deadline. That is
// duration after startTime, extended by the network delay.
func (s *survey) collectAnswers(startTime time.Time, duration time.Duration, reports <-chan []string) (deadline time.Time) {
	deadline = startTime.Add(duration)
	timeout := time.NewTimer(time.Until(deadline))
	defer timeout.Stop()
	for !s.isDecided() {
		select {
		case relay := <-s.answers:
			s.recordAnswer(relay)
		case connectedAddresses := <-reports:
			s.hasIndirectContact = true
			s.connectedAddresses = append(s.connectedAddresses, connectedAddresses...)
		case <-timeout.C:
			extended := startTime.Add(s.delay.Extend(time.Now(), duration, roundTripsPerRound))
			if !extended.After(deadline) {
				return deadline
			}
			deadline = extended
			timeout.Reset(time.Until(deadline))
		}
	}
	return deadline
}

// isDecided reports whether the survey needs no further answer.
func (s *survey) isDecided() bool { return s.isConnected() || (s.needsContact && s.hasIndirectContact) }

func (s *survey) isConnected() bool {
	return !s.needsContact && (s.hasMajority() || s.acceptsSample && s.isSignificant(s.answerCount))
}

func (s *survey) computeVerdict() verdict {
	isReported := func(relay *membership.Member) bool { return slices.Contains(s.connectedAddresses, relay.NodeAddress) }
	switch {
	case s.isConnected():
		return verdictMajority
	case !s.hasIndirectContact:
		return verdictNoContact
	case slices.ContainsFunc(s.unanswered, isReported):
		return verdictPartitioned
	default:
		return verdictIndirectContact
	}
}
