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
