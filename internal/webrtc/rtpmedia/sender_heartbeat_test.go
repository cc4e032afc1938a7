package rtpmedia

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
)

// A player takes 2 s without a video packet for a camera that is off.
func TestViewerWhoseVideoIsWithheldGetsVideoPacketsBesideTheAudio(t *testing.T) {
	show := standardShow
	show.GOP = 10 * time.Second
	s := newSimulation(t, show)
	s.joinViewer(newTestParameters(), link.Parameters{RTT: 60 * millisecond, DownKbps: 300, BufferBytes: 60_000}, 1)
	lastVideoTime, longestGap, heartbeatCount := s.Now(), time.Duration(0), 0
	s.shouldDrop = func(packet []byte) bool {
		if ssrc := binary.BigEndian.Uint32(packet[8:]); !isRTCP(packet) && ssrc != audioSSRC {
			lastVideoTime, longestGap = s.Now(), max(longestGap, s.Now().Sub(lastVideoTime))
			if s.sender.cursor.isWaitingForKeyframe {
				heartbeatCount++
			}
		}
		return false
	}
	s.runFor(21 * time.Second)
	requireBetween(t, "longest time without a video packet", longestGap, 0, 600*millisecond)
	requireBetween(t, "packets while the video is withheld", heartbeatCount, 5, 60)
}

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
