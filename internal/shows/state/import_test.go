package state

import (
	"testing"

	"github.com/liverelay/liverelay/internal/shows/succession"
)

// importReplacement imports a live show in which token 2 replaced token 1 at the returned report's offer.
func (r *testRegistry) importReplacement() (successor succession.Report) {
	successor = r.makeReport(2)
	live := Event{Type: "show.live", Sequence: uint64(r.now), Time: r.now / millisecond}
	r.advance(10 * second)
	replacement := &Replacement{Tokens: []succession.TokenDigest{1}, Successor: successor.Publisher.ID, ExitTime: r.now}
	for range 2 {
		r.apply(Command{Import: []ImportedShow{{Show: testShow, Replacement: replacement}, {Show: testShow, Latest: live}}})
	}
	r.expectEvents("host_reconnecting")
	return successor
}

func TestImportedReplacedTokenWaitsForAMinute(t *testing.T) {
	r := newTestRegistry(t)
	successor := r.reconnect(1, r.importReplacement())
	replaced := r.publish(2, 1)
	r.expectSource(successor)
	r.setStatus(2, &replaced, succession.StatusClosed)
	r.advance(reconnectWindow + second)
	r.expectSource(r.publish(2, 1))
}

func TestImportedReplacedTokenPlaysUntilItsSuccessorReturns(t *testing.T) {
	r := newTestRegistry(t)
	successor := r.importReplacement()
	r.expectSource(r.publish(2, 1))
	r.expectSource(r.reconnect(1, successor))
}

func TestImportedReplacedTokenHidesNoLaterEvent(t *testing.T) {
	r := newTestRegistry(t)
	r.importReplacement()
	ended := Event{Type: "show.ended", Reason: ReasonOperator, Sequence: uint64(r.now + second), Time: r.now / millisecond}
	r.apply(Command{Import: []ImportedShow{{Show: testShow, Latest: ended}}})
	r.advance(2 * minute)
	r.expectEvents()
}
