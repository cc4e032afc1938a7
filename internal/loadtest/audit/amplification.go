package audit

import (
	"slices"

	"github.com/liverelay/liverelay/internal/access/addressproof"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// checkAmplification allows an unvalidated path 3 times what it sent, and one credit for each request with a proof.
func (s *Safety) checkAmplification(links []scenario.Link, observations []*record.Observation) {
	mayDuplicate := slices.ContainsFunc(links, func(link scenario.Link) bool { return !link.DupPct.IsZero() })
	for _, observation := range observations {
		for _, path := range observation.UnvalidatedPaths {
			s.amplification.CheckedCount++
			limit := path.ProofCount * addressproof.MaxCreditSize
			if mayDuplicate {
				limit += record.AmplificationFactor * path.UplinkSize // The records omit a link's duplicates.
			}
			if path.ExcessSize > limit {
				s.amplification.addViolations(1, "a path that sent %d bytes and %d proofs got %d bytes",
					path.UplinkSize, path.ProofCount, path.DownlinkSize)
			}
		}
	}
}
