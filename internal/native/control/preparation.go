package control

import "time"

// The limits of a prepared connection, which a relay enforces. journal/prepare.md derives them.
const (
	// PreparedKeyframeInterval is the least time between two keyframes.
	PreparedKeyframeInterval = 4 * time.Second
	PreparedLifetime         = 30 * time.Second
	// MaxPreparedByteCount covers all SRTP, with parity and repairs.
	MaxPreparedByteCount = 1_000_000
)
