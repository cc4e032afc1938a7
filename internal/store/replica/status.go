package replica

import (
	"time"

	"github.com/liverelay/liverelay/internal/store/protocol"
)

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

func (c *ServerCounters) CountVerdict(call *protocol.Call, verdict protocol.Verdict) {
	switch {
	case verdict == protocol.VerdictSpent:
		c.SpentCount++
	case verdict == protocol.VerdictUnavailable:
		c.UnavailableCount++
	case call.IsRedemption():
		c.RedemptionCount++
	default:
		c.IssueCount++
	}
}
