package shard

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// A shard's datagrams and timers share one wake-up per interval. See journal/forwarding.md.
const (
	// ShortWakeInterval applies during handshakes and first frames, to hosts, whose congestion control sees
	// the relay's arrival times, and to peers that need more than one burst per LongWakeInterval.
	ShortWakeInterval = 2 * time.Millisecond
	// LongWakeInterval applies otherwise.
	LongWakeInterval = 6 * time.Millisecond
	// ShortWakeDuration covers a first frame on a slow link.
	ShortWakeDuration = time.Second
	// maxLongWakeBitrate is three quarters of one 2-packet burst per LongWakeInterval, which is all that a viewer
	// behind a shallow buffer gets. See journal/wake-interval.md.
	maxLongWakeBitrate = 2_500_000
)

// ShortenWakeInterval applies ShortWakeInterval for the next ShortWakeDuration.
func (s *Shard) ShortenWakeInterval(now time.Time) { s.shortWakeEndTime = now.Add(ShortWakeDuration) }

// WakeInterval returns the interval that applies now.
func (s *Shard) WakeInterval(now time.Time) time.Duration {
	if now.Before(s.shortWakeEndTime) {
		return ShortWakeInterval
	}
	return LongWakeInterval
}

func (s *Shard) hasHighBitrateStream() bool {
	for stream := range s.audiences {
		for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
			if stream.GetBitrate(track) > maxLongWakeBitrate {
				return true
			}
		}
	}
	return false
}
