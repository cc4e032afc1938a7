package chunk

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/shows"
)

const (
	// Up to maxShortDelay, a buffer does not outlast a batch and the usual detection of a dead relay.
	maxShortDelay = 650 * time.Millisecond
	// ShortKeepaliveInterval replaces KeepaliveInterval in a show with a short presentation delay.
	ShortKeepaliveInterval = 22 * time.Millisecond
	// ConversationDelay is the presentation delay between a show's participants. No path meets it, so each of them has
	// the least buffer that its frames need.
	ConversationDelay = 100 * time.Millisecond
	// TimingSize is the size of a TypeTiming packet's payload.
	TimingSize = 8
)

// Timing is the content of a TypeTiming packet.
type Timing struct {
	// PresentationDelay is the show's time from capture to presentation, or 0.
	PresentationDelay time.Duration
	// SendTime is on the clock of the capture times, and counts from the Unix epoch.
	SendTime time.Duration
}

// IsShortDelay reports whether both sides act sooner for a show with presentationDelay: the sender forms no batches
// and uses ShortKeepaliveInterval, and the receiver has a shorter silence timeout.
func IsShortDelay(presentationDelay time.Duration) bool {
	return presentationDelay > 0 && presentationDelay <= maxShortDelay
}

// Encode returns the RTP timestamp and the payload.
func (t Timing) Encode() (timestamp uint32, payload []byte) {
	return uint32(t.PresentationDelay.Milliseconds()), binary.BigEndian.AppendUint64(nil, uint64(t.SendTime.Microseconds()))
}

// ParseTiming is the inverse of Timing.Encode. It limits the delay, and ignores further bytes.
func ParseTiming(timestamp uint32, payload []byte) (Timing, error) {
	if len(payload) < TimingSize {
		return Timing{}, ErrMalformed
	}
	return Timing{
		PresentationDelay: time.Duration(min(timestamp, shows.MaxPresentationDelayMillis)) * time.Millisecond,
		SendTime:          time.Duration(binary.BigEndian.Uint64(payload)) * time.Microsecond,
	}, nil
}
