package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

// checkSync sends 10 s of both tracks. Video starts at videoStartTime with its clock at 0, and arrives videoDelay late.
// A negative videoDelay delays the audio instead.
func checkSync(isUnbuffered bool, videoStartTime, videoDelay time.Duration) error {
	var packets []sentPacket
	for captureTime := time.Duration(0); captureTime < 10*time.Second; captureTime += 20 * time.Millisecond {
		audio := Packet{Timestamp: captureTime, ArrivalTime: captureTime + max(-videoDelay, 0), IsUnbuffered: isUnbuffered}
		packets = append(packets, sentPacket{audio, captureTime})
		if captureTime >= videoStartTime {
			video := Packet{
				IsVideo: true, Timestamp: captureTime - videoStartTime, ArrivalTime: captureTime + max(videoDelay, 0),
				IsUnbuffered: isUnbuffered,
			}
			packets = append(packets, sentPacket{video, captureTime})
		}
	}
	return checkShifts(packets, 8*time.Second)
}

// checkShifts returns an error if a packet that was captured after startTime is not placed at its capture time.
func checkShifts(packets []sentPacket, startTime time.Duration) error {
	slices.SortStableFunc(packets, func(a, b sentPacket) int { return cmp.Compare(a.ArrivalTime, b.ArrivalTime) })
	var timeline Timeline
	for _, packet := range packets {
		decodingTime, _ := timeline.MapPacket(packet.Packet)
		if shift := decodingTime - packet.captureTime; packet.captureTime > startTime && shift.Abs() > maxJitter {
			return fmt.Errorf("the packet of %v is shifted by %v, expected at most %v", packet.captureTime, shift, maxJitter)
		}
	}
	return nil
}

// A late start and a delay give the same packets, so each protocol gets one of them wrong.
func TestLateVideoIsInSyncWithEachProtocol(t *testing.T) {
	for name, err := range map[string]error{
		"RTMP video that starts 1 s late":     checkSync(true, time.Second, 0),
		"MPEG-TS video that arrives 1 s late": checkSync(false, 0, time.Second),
	} {
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	testtool.ExpectFailure(t, "MPEG-TS video that starts 1 s late stays out of sync", checkSync(false, time.Second, 0))
	testtool.ExpectFailure(t, "RTMP video that arrives 1 s late stays out of sync", checkSync(true, 0, time.Second))
	testtool.ExpectFailure(t, "RTMP audio that arrives 0.4 s late stays out of sync", checkSync(true, 0, -400*time.Millisecond))
	testtool.ExpectFailure(t, "RTMP video stays out of sync after a delay that its encoder's delay could explain",
		checkShifts(makeDelayedVideo(500*time.Millisecond, 0, 500*time.Millisecond), 17*time.Second))
}
