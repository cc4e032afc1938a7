package rtpmedia

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
)

func TestViewerWithoutAudioGetsPacketsExactlyWhileTheHostSends(t *testing.T) {
	options := standardShow
	options.GOP = 8 * time.Second
	s := newSimulation(t, options)
	s.tracks[0].isSilent = true
	s.joinViewer(newTestParameters(), link.Parameters{RTT: 40 * millisecond, DownKbps: 300, BufferBytes: 20_000}, 1)
	countPackets := func(duration time.Duration) uint64 {
		startCount := s.sender.statistics.PacketCount
		s.runFor(duration)
		return s.sender.statistics.PacketCount - startCount
	}
	for second := range 30 {
		if countPackets(time.Second) == 0 {
			t.Fatalf("second %d has no RTP packet, although the host sends", second)
		}
	}
	s.tracks[1].isSilent = true
	s.runFor(time.Second)
	requireBetween(t, "packets after the host's last frame", countPackets(5*time.Second), 0, 0)
}
