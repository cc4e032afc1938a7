package isolation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
)

// minOddElectorateSize is the size from which an electorate is made odd. A smaller one has ties instead, because a
// tiebreak would give one relay of two a majority by itself.
const minOddElectorateSize = 5

// electorate is the relays that count for a majority. It is immutable.
type electorate struct {
	// size includes this relay if it is one of them, and others never does.
	size   int
	others []*membership.Member
}

// newElectorate takes ownership of relays, which is sorted by ID. So both halves of a region omit the same relay.
func newElectorate(relays []*membership.Member, selfID ids.RelayID) *electorate {
	if len(relays) > minOddElectorateSize && len(relays)%2 == 0 {
		relays = relays[:len(relays)-1]
	}
	return &electorate{len(relays), slices.DeleteFunc(relays, func(relay *membership.Member) bool { return relay.ID == selfID })}
}

// countRequiredAnswers returns how many other relays make a majority.
func (e *electorate) countRequiredAnswers() int { return len(e.others) - (e.size-1)/2 }

// census pings a random sample of an electorate, which may grow to all of it.
type census struct {
	*electorate
	members Membership
	// unsampled and unanswered are the relays outside the sample, and those in it that have not answered.
	unsampled, unanswered []*membership.Member
	answerCount           int
	answers               chan *membership.Member
}

func newCensus(members Membership, e *electorate) *census {
	return &census{electorate: e, members: members, unsampled: slices.Clone(e.others), answers: make(chan *membership.Member)}
}

func (c *census) getSampleSize() int { return c.answerCount + len(c.unanswered) }

// growSample adds random relays until the sample has size, or all of them.
func (c *census) growSample(size int) {
	for c.getSampleSize() < size && len(c.unsampled) > 0 {
		index := rand.IntN(len(c.unsampled))
		c.unanswered = append(c.unanswered, c.unsampled[index])
		c.unsampled[index] = c.unsampled[0]
		c.unsampled = c.unsampled[1:]
	}
}

// sendPings pings the sampled relays that have not answered. Their answers arrive in c.answers until ctx ends.
func (c *census) sendPings(ctx context.Context) {
	for _, relay := range c.unanswered {
		go func() {
			if c.members.Ping(relay) {
				sendUnlessDone(ctx, c.answers, relay)
			}
		}()
	}
}

func (c *census) recordAnswer(relay *membership.Member) {
	if index := slices.Index(c.unanswered, relay); index >= 0 {
		c.unanswered = slices.Delete(c.unanswered, index, index+1)
		c.answerCount++
	}
}

func (c *census) hasMajority() bool { return c.answerCount >= c.countRequiredAnswers() }

// isSignificant reports whether count is two standard deviations above half of the sample: 4 of 4, 12 of 16, 40 of 64.
func (c *census) isSignificant(count int) bool {
	excess := 2*count - c.getSampleSize()
	return excess > 0 && excess*excess >= 4*c.getSampleSize()
}

// pingAll pings each relay once, and reports whether a majority answers within timeout.
func (c *census) pingAll(timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	c.growSample(c.size)
	c.sendPings(ctx)
	for !c.hasMajority() {
		select {
		case relay := <-c.answers:
			c.recordAnswer(relay)
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func sendUnlessDone[Value any](ctx context.Context, channel chan<- Value, value Value) {
	select {
	case channel <- value:
	case <-ctx.Done():
	}
}
