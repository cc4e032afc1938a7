package sender

import (
	"math"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport"
)

// On a long path, the viewer repeats its resume 100 ms before its answer to the first challenge arrives.
func TestValidationIsAnRTTSampleOnlyAfterASingleChallenge(t *testing.T) {
	const previousRTT, rtt, repeatDelay = 550 * time.Millisecond, 600 * time.Millisecond, 500 * time.Millisecond
	for _, isTCP := range []bool{false, true} {
		for isRepeated, expected := range map[bool]time.Duration{false: rtt, true: previousRTT} {
			peer := newTestPeer(Config{Stream: newTestStream(30), RTT: previousRTT})
			peer.sender.SetTCP(isTCP)
			peer.budget = 9000
			if peer.pollFor(t, repeatDelay); isRepeated {
				peer.sender.Restart(peer.now, (&chunk.Continuation{Path: chunk.PathStatus{RTT: previousRTT}}).Append(nil))
			}
			peer.pollFor(t, rtt-repeatDelay)
			peer.budget = math.MaxInt
			if peer.pollFor(t, 0); peer.sender.GetStatistics().RTT != expected {
				t.Errorf("isTCP = %v, isRepeated = %v: RTT = %v, expected %v", isTCP, isRepeated, peer.sender.GetStatistics().RTT, expected)
			}
		}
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
