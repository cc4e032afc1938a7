package sender

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

const megabit = 1e6 / 8

// newLossyPath returns the estimator of a path with an RTT of 200 ms and evenly spread losses.
func newLossyPath(lossRate, capacity float64) congestion.Estimator {
	path := congestion.NewEstimator(congestion.Path{RTT: 200 * time.Millisecond, Bitrate: int(8 * capacity)})
	for index := range 1000 {
		packet := congestion.Packet{SendTime: time.Duration(index) * testFrameInterval, Size: 1200}
		if int(float64(index+1)*lossRate) > int(float64(index)*lossRate) {
			path.RecordLoss(packet)
		} else {
			path.RecordArrival(packet.SendTime, packet, packet.SendTime)
		}
	}
	return path
}

func TestParityOnLongPath(t *testing.T) {
	var continuation chunk.Continuation
	continuation.Next[media.FirstVideoTrack] = testGeneration + 1
	for name, test := range map[string]struct {
		continuation                    []byte
		now                             time.Duration
		lossRate, capacity              float64
		expectedInitial, expectedRepair int
	}{
		"after a join":                 {nil, 0, 0.05, 3 * megabit, 0, 1},
		"after a continuation":         {continuation.Append(nil), 0, 0.05, 3 * megabit, 1, 1},
		"after extraParityDuration":    {continuation.Append(nil), extraParityDuration, 0.05, 3 * megabit, 0, 1},
		"moderate loss":                {nil, time.Minute, 0.05, 10 * megabit, 0, 1},
		"heavy loss":                   {nil, time.Minute, 0.15, 10 * megabit, 1, 2},
		"heavy loss with low capacity": {nil, time.Minute, 0.15, 3 * megabit, 0, 1},
	} {
		s := newTestPeer(Config{Stream: newTestStream(30), RTT: 200 * time.Millisecond, Continuation: test.continuation}).sender
		s.path = newLossyPath(test.lossRate, test.capacity)
		s.egressRate = 4 * megabit
		oneShard := &transfer{selection: selection{frame: newVideoFrame(1), payloadType: chunk.TypeChunk}, startTime: test.now, dataCount: 1}
		initial, repair := s.countInitialParity(test.now, oneShard), s.countRepairParity(test.now+250*time.Millisecond, oneShard)
		if initial != test.expectedInitial || repair != test.expectedRepair {
			t.Errorf("%s: initial parity = %d and repair parity = %d, expected %d and %d", name, initial, repair, test.expectedInitial, test.expectedRepair)
		}
	}
}
