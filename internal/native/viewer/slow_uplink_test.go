package viewer

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
)

func TestSlowLossyUplinkPlays(t *testing.T) {
	for seed, bufferBytes := range []int{8000, 200_000, 8000, 200_000} {
		s := newSimulation(t, link.Parameters{
			RTT: 60 * time.Millisecond, DownKbps: 8000, UpKbps: 24, LossPercent: 3, BufferBytes: bufferBytes,
		}, uint64(seed))
		// The join's requests alone occupy this uplink for several seconds.
		s.runFor(15 * time.Second)
		s.frames = nil
		s.runFor(30 * time.Second)
		s.requirePlaying(1, 0)
		s.requireSeamless()
	}
}
