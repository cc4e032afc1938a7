package isolation

import (
	"context"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

const (
	// A survey fails after 1.2 s, in which a path with 10% loss drops all pings to one relay in 1 of 21,000 surveys.
	roundCount    = 6
	roundInterval = 200 * time.Millisecond
	// sampleTimeout is many round trips within a region. It is part of the first round.
	sampleTimeout = roundInterval / 4
	// A round that ends more than maxRoundLateness late, or with unread input, does not count. This process was then
	// paused or short of CPU time. An isolated relay has no frames to send, so its load soon falls.
	maxRoundLateness = roundInterval / 8
	// Indirect probes start in these rounds. The first leaves 1 s for a TLS handshake with another region, and the
	// second leaves time for indirectProbeTimeout.
	firstIndirectRound, secondIndirectRound = 1, 3
)

// verdict is the result of a survey, as the log states it.
type verdict string

const (
	verdictMajority        verdict = "most reference relays, or all sampled relays, answer"
	verdictIndirectContact verdict = "indirect probes find no connected relay that this relay cannot reach"
	verdictPartitioned     verdict = "indirect probes find connected relays that this relay cannot reach"
	verdictNoContact       verdict = "no majority of relays, no store, no gateway and no other region answers"
)

// survey is one attempt to reach the region. Every answer needs a round trip, so a one-way partition fails it too.
type survey struct {
	members Membership
	caller  Caller
	// proberAddresses belong to the nodes that probe relays on this one's behalf.
	proberAddresses []string
	// sample holds the relays whose answers make further pings unnecessary. It may be empty.
	sample []*membership.Member
	// referenceCount includes this relay if it is a reference, and unanswered never does.
	referenceCount int
	unanswered     []*membership.Member
	// needsContact is true if this relay has never reached another node, and so knows no reference.
	needsContact bool

	hasIndirectContact bool
	// connectedAddresses holds the relays that indirect probes found connected since the survey began.
	connectedAddresses []string
}

func (s *survey) run(ctx context.Context) verdict {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime := time.Now()
	if s.pingSample(ctx) {
		return verdictMajority
	}
	answers := make(chan *membership.Member)
	reports := make(chan []string)
	roundStartTime := startTime
	for round := 0; round < roundCount && !s.isDecided() && ctx.Err() == nil; {
		s.sendPings(ctx, s.unanswered, answers)
		if round == firstIndirectRound || round == secondIndirectRound {
			s.sendIndirectProbes(ctx, time.Since(startTime), reports)
		}
		s.collectRound(roundStartTime.Add(roundInterval), answers, reports)
		if s.needsContact && len(s.members.GetSnapshot().Members) > 1 {
			s.hasIndirectContact = true // A seed has answered.
		}
		if time.Since(roundStartTime) <= roundInterval+maxRoundLateness && !s.members.HasInputBacklog() {
			round++
		}
		roundStartTime = time.Now()
	}
	return s.computeVerdict()
}

// pingSample reports whether there is a sample, and all of it answers within sampleTimeout.
func (s *survey) pingSample(ctx context.Context) bool {
	answers := make(chan *membership.Member, len(s.sample))
	s.sendPings(ctx, s.sample, answers)
	timeout := time.NewTimer(sampleTimeout)
	defer timeout.Stop()
	for range s.sample {
		select {
		case <-answers:
		case <-timeout.C:
			return false
		}
	}
	return len(s.sample) > 0
}

func sendUnlessDone[Value any](ctx context.Context, channel chan<- Value, value Value) {
	select {
	case channel <- value:
	case <-ctx.Done():
	}
}

func (s *survey) sendPings(ctx context.Context, relays []*membership.Member, answers chan<- *membership.Member) {
	for _, relay := range relays {
		go func() {
			if s.members.Ping(relay) {
				sendUnlessDone(ctx, answers, relay)
			}
		}()
	}
}

func (s *survey) sendIndirectProbes(ctx context.Context, elapsed time.Duration, reports chan<- []string) {
	request := Request{MaxAge: elapsed}
	for _, relay := range s.unanswered {
		request.Addresses = append(request.Addresses, relay.NodeAddress)
	}
	for _, address := range s.proberAddresses {
		go func() {
			if connectedAddresses, ok := s.caller.ProbeIndirectly(ctx, address, request); ok {
				sendUnlessDone(ctx, reports, connectedAddresses)
			}
		}()
	}
}

// collectRound takes answers, from this round or an earlier one, until deadline or until they decide the survey.
func (s *survey) collectRound(deadline time.Time, answers <-chan *membership.Member, reports <-chan []string) {
	for timeout := time.After(time.Until(deadline)); !s.isDecided(); {
		select {
		case answered := <-answers:
			s.unanswered = slices.DeleteFunc(s.unanswered, func(relay *membership.Member) bool {
				return relay == answered
			})
		case connectedAddresses := <-reports:
			s.hasIndirectContact = true
			s.connectedAddresses = append(s.connectedAddresses, connectedAddresses...)
		case <-timeout:
			return
		}
	}
}

// isDecided reports whether no further answer can change the verdict.
func (s *survey) isDecided() bool { return s.hasMajority() || (s.needsContact && s.hasIndirectContact) }

func (s *survey) hasMajority() bool {
	return !s.needsContact && (len(s.unanswered) == 0 || 2*len(s.unanswered) < s.referenceCount)
}

func (s *survey) computeVerdict() verdict {
	isConnected := func(relay *membership.Member) bool { return slices.Contains(s.connectedAddresses, relay.NodeAddress) }
	switch {
	case s.hasMajority():
		return verdictMajority
	case !s.hasIndirectContact:
		return verdictNoContact
	case slices.ContainsFunc(s.unanswered, isConnected):
		return verdictPartitioned
	default:
		return verdictIndirectContact
	}
}
