package chunk

import "time"

// The bounds that a receiver applies to an OverloadHint.
const (
	MaxHintedSilenceTimeout = 1500 * time.Millisecond
	MaxHintLifetime         = 4 * time.Second
)

// MinHintedSilenceTimeout is the lowest that a relay sends. It covers a large batch, a radio stall and a usual wait.
const MinHintedSilenceTimeout = 350 * time.Millisecond

// LongHintedSilenceTimeout leaves a viewer most of its playout buffer for a move. A relay exceeds it only after
// a gap that has already made its viewers look for another one.
const LongHintedSilenceTimeout = 700 * time.Millisecond

const (
	hintFieldBits      = 12
	hintFieldMask      = 1<<hintFieldBits - 1
	videoSuspendedFlag = 1 << (2 * hintFieldBits)
)

// OverloadHint says that the relay is alive but short of CPU time.
type OverloadHint struct {
	// SilenceTimeout is the least silence timeout for the next Lifetime.
	SilenceTimeout, Lifetime time.Duration
	// IsVideoSuspended means that this viewer gets only audio.
	IsVideoSuspended bool
}

// GetRelayDelay returns the part of SilenceTimeout that allows for a late relay and its longest batches. A
// timeout beyond LongHintedSilenceTimeout allows for pauses, and must not make the retransmissions any rarer.
func (h OverloadHint) GetRelayDelay() time.Duration {
	return max(min(h.SilenceTimeout, LongHintedSilenceTimeout)-MinHintedSilenceTimeout, 0)
}

// Encode returns the flags in the high 8 bits, then Lifetime and SilenceTimeout in milliseconds, in 12 bits each.
func (h OverloadHint) Encode() uint32 {
	value := uint32(min(h.Lifetime, MaxHintLifetime).Milliseconds())<<hintFieldBits |
		uint32(min(h.SilenceTimeout, MaxHintedSilenceTimeout).Milliseconds())
	if h.IsVideoSuspended {
		value |= videoSuspendedFlag
	}
	return value
}

// DecodeOverloadHint is the inverse of OverloadHint.Encode. It applies the bounds, and ignores unknown flags.
func DecodeOverloadHint(value uint32) OverloadHint {
	return OverloadHint{
		SilenceTimeout:   min(time.Duration(value&hintFieldMask)*time.Millisecond, MaxHintedSilenceTimeout),
		Lifetime:         min(time.Duration(value>>hintFieldBits&hintFieldMask)*time.Millisecond, MaxHintLifetime),
		IsVideoSuspended: value&videoSuspendedFlag != 0,
	}
}
