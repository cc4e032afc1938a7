package native

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/access/addressproof"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/metric"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// minLoanSize applies to a show that is not cached yet, or has small keyframes. It is a round trip of 200 ms at
// 2.5 Mbit/s.
const minLoanSize = 64_000

// loanState is the progress of a path's loan.
type loanState uint8

const (
	// loanNone is a path that is validated, or whose first request had no matching proof.
	loanNone loanState = iota
	// loanRequested has a matching proof. The ledger is asked at each request that media follows.
	loanRequested
	loanOutstanding
)

// pathLoan is the budget that a connection's unvalidated path has borrowed. See journal/address-proofs.md.
type pathLoan struct {
	state loanState
	// entry is nil unless state is loanOutstanding.
	entry *addressproof.Loan
}

// lender is the ledger that a relay's shards share, with its metrics.
type lender struct {
	ledger       addressproof.Ledger
	proofResults map[addressproof.Result]prometheus.Counter
	loans        prometheus.Counter
}

func newLender(registerer prometheus.Registerer) *lender {
	factory := metric.NewFactory(registerer)
	l := &lender{
		proofResults: map[addressproof.Result]prometheus.Counter{},
		loans: factory.NewCounter("liverelay_address_loans_total",
			"Budgets lent to paths with a matching proof."),
	}
	for _, result := range []addressproof.Result{
		addressproof.ResultMatch, addressproof.ResultAbsent, addressproof.ResultExpired, addressproof.ResultMismatch,
	} {
		l.proofResults[result] = factory.WithLabel("result", string(result)).NewCounter(
			"liverelay_address_proofs_total", "New paths, by the result of their address proofs.")
	}
	factory.AddGaugeFunc("liverelay_address_loans_outstanding", "Loans that await validation.", func() float64 {
		outstandingCount, _ := l.ledger.CountLoans(time.Now())
		return float64(outstandingCount)
	})
	factory.AddCounterFunc("liverelay_address_loans_unvalidated_total", "Loans that timed out.", func() float64 {
		_, unvalidatedCount := l.ledger.CountLoans(time.Now())
		return float64(unvalidatedCount)
	})
	return l
}

// verifyProofs requests a loan for the connection's new path, if a proof in request names its source. result is
// that of the request's pass.
func (c *connection) verifyProofs(request inboundRequest, result addressproof.Result) {
	source := request.path.Remote.Addr()
	for _, proof := range request.AddressProofs {
		if result != addressproof.ResultMatch {
			result = addressproof.Verify(c.server.options.Keyring, proof, source, c.server.group.GetWallTime())
		}
	}
	if result == addressproof.ResultMatch {
		c.loan.state = loanRequested
	}
	c.server.lender.proofResults[result].Inc()
}

// borrowBudget adds a requested loan to the budget of an open connection, unless the ledger is at a limit.
func (c *connection) borrowBudget(now time.Time) {
	if c.loan.state != loanRequested {
		return
	}
	entry := c.server.lender.ledger.Lend(now, c.path.Remote.Addr())
	if entry == nil {
		return
	}
	c.loan = pathLoan{state: loanOutstanding, entry: entry}
	c.budget.Grant(computeLoanSize(c.Feed().Stream))
	c.server.lender.loans.Inc()
}

// computeLoanSize returns the size of the largest cached keyframe, plus a third for parity and packet headers.
func computeLoanSize(stream *media.Stream) int {
	size := minLoanSize
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		if keyframe := stream.GetLatestKeyframe(track); keyframe != nil {
			size = max(size, len(keyframe.Data)*4/3)
		}
	}
	return min(size, addressproof.MaxLoanSize)
}

// validatePath moves the connection to path, which has echoed its challenge, and settles that path's loan.
func (c *connection) validatePath(now time.Time, path udpio.Path) {
	if c.budget.IsValidated() {
		return
	}
	entry := c.loan.entry
	if path != c.path {
		entry = nil // Behind a shared address, the loan may have gone to someone else's port.
		if c.state == stateSendingEarly {
			c.sender.Restart(now, c.attempt.early.continuation)
		}
	}
	c.server.lender.ledger.RecordValidation(now, path.Remote.Addr(), entry)
	c.loan = pathLoan{state: loanNone}
	c.path = path
	c.budget.Validate()
}

// issueProof returns a proof for the validated path.
func (c *connection) issueProof() addressproof.Proof {
	return addressproof.Issue(c.server.options.Keyring, c.path.Remote.Addr(), c.server.group.GetWallTime())
}
