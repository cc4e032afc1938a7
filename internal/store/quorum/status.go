package quorum

import (
	"errors"

	"github.com/liverelay/liverelay/internal/store"
)

// ClientStatus is a snapshot of a Client.
type ClientStatus struct {
	Connected           [store.ReplicaCount]bool
	DroppedMessageCount uint64 // Batches not sent to a replica because its queue was full.
	ClientCounters
}

// ClientCounters counts completed calls by result.
type ClientCounters struct {
	IssueCount      uint64
	RedemptionCount uint64
	SpentCount      uint64
	NoQuorumCount   uint64
}

// CountResult counts one completed call.
func (c *ClientCounters) CountResult(isRedemption bool, err error) {
	switch {
	case err == nil && !isRedemption:
		c.IssueCount++
	case err == nil:
		c.RedemptionCount++
	case errors.Is(err, store.ErrSpent):
		c.SpentCount++
	default:
		c.NoQuorumCount++
	}
}
