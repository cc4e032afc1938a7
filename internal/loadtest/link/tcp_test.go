package link

import (
	"encoding/binary"
	"math"
	"testing"
	"time"
)

// transferSegments returns when the SYN and each of count segments can be read.
func transferSegments(t *testing.T, parameters Parameters, count int, blockedUntil time.Duration) (readTimes []time.Duration) {
	t.Helper()
	flow := NewTCPFlow(NewShaper(origin, parameters, 1), Downlink)
	for index := range count {
		flow.WriteSegment(binary.BigEndian.AppendUint32(make([]byte, 944), uint32(index+1)))
	}
	for now := origin; !now.IsZero(); now = flow.Poll(now, Route{Blocked: now.Sub(origin) < blockedUntil}) {
		for data, ok := flow.ReadSegment(now); ok; data, ok = flow.ReadSegment(now) {
			if len(data) > 0 && int(binary.BigEndian.Uint32(data[944:])) != len(readTimes) {
				t.Fatalf("segment %d arrived out of order", len(readTimes))
			}
			readTimes = append(readTimes, now.Sub(origin))
		}
	}
	if len(readTimes) != count+1 {
		t.Fatalf("%d segments arrived, expected %d", len(readTimes), count+1)
	}
	return readTimes
}

func TestTCPSlowStartDoublesTheWindow(t *testing.T) {
	times := transferSegments(t, Parameters{RTT: 100 * time.Millisecond, BlockUDP: true}, 100, 0)
	for index, expected := range map[int]int64{9: 50, 10: 150, 29: 150, 30: 250, 69: 250, 70: 350} {
		if times[index].Milliseconds() != expected {
			t.Errorf("segment %d arrived at %v, expected %d ms", index, times[index], expected)
		}
	}
}

func TestTCPRetransmitsALostSYNAfter1And3Seconds(t *testing.T) {
	if times := transferSegments(t, Parameters{}, 0, 1500*time.Millisecond); times[0].Milliseconds() != 3000 {
		t.Errorf("the SYN arrived at %v, expected 3 s", times[0])
	}
}

func TestTCPFillsALinkWithoutRandomLoss(t *testing.T) {
	times := transferSegments(t, Parameters{RTT: 20 * time.Millisecond, DownKbps: 8000, BufferBytes: 50_000}, 5000, 0)
	requireNear(t, "seconds", times[5000].Seconds(), 5, 0.05)
}

func TestTCPThroughputUnderLossFollowsTheAIMDFormula(t *testing.T) {
	const count, lossShare, rttSeconds = 10_000, 0.01, 0.05
	times := transferSegments(t, Parameters{RTT: 50 * time.Millisecond, LossPercent: 100 * lossShare}, count, 0)
	expectedWindow := math.Sqrt((1 + lossWindowFactor) / (2 * (1 - lossWindowFactor) * lossShare))
	requireNear(t, "mean window", count/times[count].Seconds()*rttSeconds, expectedWindow, 0.25)
}
