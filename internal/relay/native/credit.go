package native

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/access/addressproof"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/metric"
)

// minCreditSize applies to a show that is not cached yet, or has small keyframes. It is a round trip of 200 ms at
// 2.5 Mbit/s.
const minCreditSize = 64_000

// creditIssuer is the ledger that a relay's shards share, with its metrics.
type creditIssuer struct {
	ledger       addressproof.Ledger
	proofResults map[addressproof.Result]prometheus.Counter
	grants       prometheus.Counter
}

func newCreditIssuer(registerer prometheus.Registerer) *creditIssuer {
	factory := metric.NewFactory(registerer)
	issuer := &creditIssuer{
		proofResults: map[addressproof.Result]prometheus.Counter{},
		grants: factory.NewCounter("liverelay_address_loans_total",
			"Credits granted to paths with a matching proof."),
	}
	for _, result := range []addressproof.Result{
		addressproof.ResultMatch, addressproof.ResultAbsent, addressproof.ResultExpired, addressproof.ResultMismatch,
	} {
		issuer.proofResults[result] = factory.WithLabel("result", string(result)).NewCounter(
			"liverelay_address_proofs_total", "New paths, by the result of their address proofs.")
	}
	factory.AddGaugeFunc("liverelay_address_loans_outstanding", "Credits that await validation.", func() float64 {
		outstandingCount, _ := issuer.ledger.CountCredits(time.Now())
		return float64(outstandingCount)
	})
	factory.AddCounterFunc("liverelay_address_loans_unvalidated_total", "Credits that timed out.", func() float64 {
		_, unvalidatedCount := issuer.ledger.CountCredits(time.Now())
		return float64(unvalidatedCount)
	})
	return issuer
}

// computeCreditSize returns the size of the largest cached keyframe, plus a third for parity and packet headers.
func computeCreditSize(stream *media.Stream) int {
	size := minCreditSize
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		if keyframe := stream.GetLatestKeyframe(track); keyframe != nil {
			size = max(size, len(keyframe.Data)*4/3)
		}
	}
	return min(size, addressproof.MaxCreditSize)
}

// computeUnfinishedSize returns the most media bytes of an unfinished handshake: a keyframe with all its parity.
func computeUnfinishedSize(stream *media.Stream) int { return computeCreditSize(stream) * 9 / 8 }
