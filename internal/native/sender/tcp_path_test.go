package sender

import (
	"math"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport"
)

func TestValidationOfATCPPathIsNoRTTSample(t *testing.T) {
	const rtt = 600 * time.Millisecond
	peer := newTestPeer(Config{Stream: newTestStream(30), RTT: rtt})
	peer.sender.SetTCP(true)
	peer.budget = 9000
	peer.pollFor(t, 100*time.Millisecond)
	peer.budget = math.MaxInt
	if peer.pollFor(t, 0); peer.sender.GetStatistics().RTT != rtt {
		t.Errorf("RTT = %v, expected %v", peer.sender.GetStatistics().RTT, rtt)
	}
}

// Reports without arrival times leave the sender's RTT too low, so a keepalive in flight is always overdue.
func TestTCPPathWithAnUnderestimatedRTTGetsVideo(t *testing.T) {
	const delayFrameCount = 18
	stream := newTestStream(1)
	peer := newTestPeer(Config{Stream: stream, RTT: 50 * time.Millisecond})
	peer.sender.SetTCP(true)
	var sentIndexes []transport.PacketIndex
	for index := range 300 {
		stream.Append(newVideoFrame(index + 1))
		peer.pollFor(t, testFrameInterval)
		if sentIndexes = append(sentIndexes, peer.index); index >= delayFrameCount {
			peer.sendFeedback(chunk.Feedback{SequenceNumber: uint16(sentIndexes[index-delayFrameCount] - peer.index)})
		}
	}
	if gap := peer.sender.getOffset(peer.now) - peer.sender.videoTime; gap > 3*time.Second {
		t.Errorf("the latest video was sent %v ago, expected at most 3 s", gap)
	}
}
