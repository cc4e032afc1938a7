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

// The viewer resumes with the estimate of a fast link. A retransmission then releases the first packets at once.
func TestNewTCPPathQueuesOnlyAKeyframeBeyondItsDelivery(t *testing.T) {
	const reportedPacketCount = 25
	peer := newTestPeer(Config{Stream: newTestStream(55), RTT: 50 * time.Millisecond})
	peer.sender.SetTCP(true)
	var sizes []int
	peer.onWrite = func(size int) { sizes = append(sizes, size) }
	peer.pollFor(t, time.Second)
	peer.sendFeedback(chunk.Feedback{
		SequenceNumber: uint16(reportedPacketCount - peer.index), Bitmap: allReceived, Ages: make([]byte, 2*reportedPacketCount),
	})
	peer.pollFor(t, time.Second)
	deliveredSize := 0
	for _, size := range sizes[:reportedPacketCount] {
		deliveredSize += size
	}
	if size, limit := peer.byteCount-deliveredSize, len(frameData)*5/4+deliveredSize; size > limit {
		t.Errorf("%d bytes are in flight, expected at most %d", size, limit)
	}
}
