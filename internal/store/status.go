package store

import (
	"errors"
	"time"
)

// ClientStatus is a snapshot of a Client.
type ClientStatus struct {
	Connected           [ReplicaCount]bool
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
	case errors.Is(err, ErrSpent):
		c.SpentCount++
	default:
		c.NoQuorumCount++
	}
}

// ServerStatus is a snapshot of a Server.
type ServerStatus struct {
	Voting         bool // False until the merge of both peers is durable.
	Generation     uint64
	Incarnation    uint64
	Watermark      time.Time
	SessionCount   int
	CommitCount    uint64        // Group commits that wrote records.
	CommitDuration time.Duration // Their total write and fsync time.
	ServerCounters
}

// ServerCounters counts one replica's verdicts.
type ServerCounters struct {
	IssueCount          uint64
	RedemptionCount     uint64
	SpentCount          uint64
	UnavailableCount    uint64
	DroppedMessageCount uint64 // Requests ignored because too many were waiting for the disk.
}

func (c *ServerCounters) countVerdict(call *Call, verdict Verdict) {
	switch {
	case verdict == VerdictSpent:
		c.SpentCount++
	case verdict == VerdictUnavailable:
		c.UnavailableCount++
	case call.IsRedemption():
		c.RedemptionCount++
	default:
		c.IssueCount++
	}
}
