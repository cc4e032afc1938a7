package timeline

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

func TestTrackThatStartsLateIsInSync(t *testing.T) {
	const interval = 20 * time.Millisecond
	// Each function returns when a packet of the second track is sent, and with which timestamp.
	startAt := func(start time.Duration) func(time.Duration) (time.Duration, time.Duration) {
		return func(captureTime time.Duration) (time.Duration, time.Duration) {
			return captureTime, captureTime - start
		}
	}
	for name, test := range map[string]struct {
		isVideo    bool
		sendPacket func(captureTime time.Duration) (sendTime, timestamp time.Duration)
	}{
		"audio 0.5 s late": {false, startAt(500 * time.Millisecond)},
		"audio 1.2 s late": {false, startAt(1200 * time.Millisecond)},
		"video 1 s late":   {true, startAt(time.Second)},
		"slow video encoder": {true, func(captureTime time.Duration) (time.Duration, time.Duration) {
			return captureTime + 600*time.Millisecond, captureTime
		}},
		"audio in bursts": {false, func(captureTime time.Duration) (time.Duration, time.Duration) {
			return captureTime.Truncate(time.Second) + time.Second, captureTime
		}},
	} {
		var packets []sentPacket
		for captureTime := time.Duration(0); captureTime < 10*time.Second; captureTime += interval {
			packets = append(packets, sentPacket{Packet{!test.isVideo, captureTime, 0, captureTime, true}, captureTime})
			if sendTime, timestamp := test.sendPacket(captureTime); timestamp >= 0 {
				packets = append(packets, sentPacket{Packet{test.isVideo, timestamp, 0, sendTime, true}, captureTime})
			}
		}
		slices.SortStableFunc(packets, func(a, b sentPacket) int { return cmp.Compare(a.ArrivalTime, b.ArrivalTime) })
		var timeline Timeline
		for _, packet := range packets {
			decodingTime, _ := timeline.MapPacket(packet.Packet)
			if shift := decodingTime - packet.captureTime; packet.captureTime > 3*time.Second && shift.Abs() > maxJitter {
				t.Errorf("%s: the packet of %v is shifted by %v, expected at most %v", name, packet.captureTime, shift, maxJitter)
				break
			}
		}
	}
}
