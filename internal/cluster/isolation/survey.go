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
	// A round that ends more than maxRoundLateness late does not count. This process was then paused or short of CPU
	// time, and may have left answers unread. An isolated relay has no frames to send, so its load soon falls.
	maxRoundLateness = roundInterval / 8
	// Witnesses are called in these rounds. The first leaves 1 s for a TLS handshake with another region, and the
	// second leaves time for witnessTimeout.
	firstWitnessRound, secondWitnessRound = 1, 3
)

// verdict is the result of a survey, as the log states it.
type verdict string

const (
	verdictMajority    verdict = "most reference relays answer"
	verdictWitnessed   verdict = "a witness answers, and reaches no connected relay that this relay cannot reach"
	verdictPartitioned verdict = "a witness reaches connected relays that this relay cannot reach"
	verdictNoContact   verdict = "no majority of relays, no store, no gateway and no other region answers"
)

// survey is one attempt to reach the region. Every answer needs a round trip, so a one-way partition fails it too.
type survey struct {
	members   Membership
	caller    Caller
	witnesses []string
	// referenceCount includes this relay if it is a reference, and unanswered never does.
	referenceCount int
	unanswered     []*membership.Member
	// needsContact is true if this relay has never reached another node, and so knows no reference.
	needsContact bool

	hasWitness bool
	// connectedAddresses holds the relays that witnesses found connected since the survey began.
	connectedAddresses []string
}

func (s *survey) run(ctx context.Context) verdict {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime := time.Now()
	answers := make(chan *membership.Member)
	reports := make(chan []string)
	for round := 0; round < roundCount && !s.isDecided() && ctx.Err() == nil; {
		roundStartTime := time.Now()
		s.sendPings(ctx, answers)
		if round == firstWitnessRound || round == secondWitnessRound {
			s.callWitnesses(ctx, time.Since(startTime), reports)
		}
		s.collectRound(answers, reports)
		if s.needsContact && len(s.members.GetSnapshot().Members) > 1 {
			s.hasWitness = true // A seed has answered.
		}
		if time.Since(roundStartTime) <= roundInterval+maxRoundLateness {
			round++
		}
	}
	return s.computeVerdict()
}

func sendUnlessDone[Value any](ctx context.Context, channel chan<- Value, value Value) {
	select {
	case channel <- value:
	case <-ctx.Done():
	}
}

func (s *survey) sendPings(ctx context.Context, answers chan<- *membership.Member) {
	for _, relay := range s.unanswered {
		go func() {
			if s.members.Ping(relay) {
				sendUnlessDone(ctx, answers, relay)
			}
		}()
	}
}

func (s *survey) callWitnesses(ctx context.Context, elapsed time.Duration, reports chan<- []string) {
	request := Request{MaxAge: elapsed}
	for _, relay := range s.unanswered {
		request.Addresses = append(request.Addresses, relay.NodeAddress)
	}
	for _, address := range s.witnesses {
		go func() {
			if connectedAddresses, ok := s.caller.CallWitness(ctx, address, request); ok {
				sendUnlessDone(ctx, reports, connectedAddresses)
			}
		}()
	}
}

// collectRound takes answers, from this round or an earlier one, for roundInterval or until they decide the survey.
func (s *survey) collectRound(answers <-chan *membership.Member, reports <-chan []string) {
	for timeout := time.After(roundInterval); !s.isDecided(); {
		select {
		case answered := <-answers:
			s.unanswered = slices.DeleteFunc(s.unanswered, func(relay *membership.Member) bool {
				return relay == answered
			})
		case connectedAddresses := <-reports:
			s.hasWitness = true
			s.connectedAddresses = append(s.connectedAddresses, connectedAddresses...)
		case <-timeout:
			return
		}
	}
}

// isDecided reports whether no further answer can change the verdict.
func (s *survey) isDecided() bool { return s.hasMajority() || (s.needsContact && s.hasWitness) }

func (s *survey) hasMajority() bool {
	return !s.needsContact && (len(s.unanswered) == 0 || 2*len(s.unanswered) < s.referenceCount)
}

func (s *survey) computeVerdict() verdict {
	isConnected := func(relay *membership.Member) bool { return slices.Contains(s.connectedAddresses, relay.NodeAddress) }
	switch {
	case s.hasMajority():
		return verdictMajority
	case !s.hasWitness:
		return verdictNoContact
	case slices.ContainsFunc(s.unanswered, isConnected):
		return verdictPartitioned
	default:
		return verdictWitnessed
	}
}
