package relay

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// A shard's datagrams and timers share one wake-up per interval. See journal/forwarding.md.
const (
	// shortWakeInterval applies during handshakes and first frames, to hosts, whose congestion control sees
	// the relay's arrival times, and to peers that need more than one burst per longWakeInterval.
	shortWakeInterval = 2 * time.Millisecond
	longWakeInterval  = 6 * time.Millisecond
	// shortWakeDuration covers a first frame on a slow link.
	shortWakeDuration = time.Second
	// maxLongWakeBitrate is three quarters of one 2-packet burst per longWakeInterval, which is all that a viewer
	// behind a shallow buffer gets. See journal/wake-interval.md.
	maxLongWakeBitrate = 2_500_000
)

func (s *shard) shortenWakeInterval(now time.Time) { s.shortWakeEndTime = now.Add(shortWakeDuration) }

func (s *shard) getWakeInterval(now time.Time) time.Duration {
	if now.Before(s.shortWakeEndTime) {
		return shortWakeInterval
	}
	return longWakeInterval
}

func (s *shard) hasHighBitrateStream() bool {
	for stream := range s.audiences {
		for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
			if stream.GetBitrate(track) > maxLongWakeBitrate {
				return true
			}
		}
	}
	return false
}
