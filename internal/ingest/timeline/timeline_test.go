package timeline

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ingest/timeline/timelinetest"
)

var seedCount = flag.Uint64("timeline-seeds", 1000, "number of seeds of TestRandomFaultsKeepTracksContinuousAndInSync")

const (
	maxJitter  = 30 * time.Millisecond
	settleTime = 1500 * time.Millisecond
)

type trackModel struct {
	isVideo bool
	// interval is the time between packets, and delay the encoder's.
	interval, delay time.Duration
}

type sentPacket struct {
	Packet
	captureTime time.Duration
}

// simulateHost returns the packets in the order of their arrival.
func simulateHost(random *rand.Rand, faults timelinetest.Faults, tracks ...trackModel) (packets []sentPacket) {
	firstTimestamp := time.Duration(random.Int64N(int64(26 * time.Hour)))
	for _, track := range tracks {
		var arrivalTime time.Duration
		endTime := faults[len(faults)-1].EndTime() + 2*settleTime
		for captureTime := time.Duration(0); captureTime < endTime; captureTime += track.interval {
			timestamp, sendTime, isSent := faults.ApplyToFrame(track.isVideo, captureTime)
			if !isSent {
				continue
			}
			packet := Packet{IsVideo: track.isVideo, Timestamp: firstTimestamp + timestamp}
			if !track.isVideo {
				packet.Duration = track.interval
			}
			encodedTime := captureTime + packet.Duration + track.delay + time.Duration(random.Int64N(int64(maxJitter)))
			arrivalTime = max(arrivalTime, sendTime, encodedTime)
			packet.ArrivalTime = arrivalTime
			packets = append(packets, sentPacket{packet, captureTime})
		}
	}
	slices.SortStableFunc(packets, func(a, b sentPacket) int {
		return cmp.Or(cmp.Compare(a.ArrivalTime, b.ArrivalTime), cmp.Compare(a.captureTime, b.captureTime))
	})
	return packets
}

// checkTimeline requires exact sync while both tracks share a clock. Each fault that separates the clocks may add
// maxEstimateError, because only arrival times then relate the tracks.
func checkTimeline(packets []sentPacket, faults timelinetest.Faults, maxEstimateError time.Duration) error {
	var timeline Timeline
	lastTimes, shifts := map[bool]time.Duration{}, map[bool]time.Duration{}
	for _, packet := range packets {
		decodingTime, isStale := timeline.MapPacket(packet.Packet)
		if last, isStarted := lastTimes[packet.IsVideo]; isStarted && decodingTime <= last {
			return fmt.Errorf("at %v: decodingTime = %v after %v", packet.captureTime, decodingTime, last)
		}
		lastTimes[packet.IsVideo], shifts[packet.IsVideo] = decodingTime, decodingTime-packet.captureTime
		if !faults.IsSettled(packet.captureTime, settleTime/3, settleTime) {
			continue
		}
		var maxSyncError time.Duration
		for _, fault := range faults {
			movesClock := fault.Kind == timelinetest.Jump || fault.Kind == timelinetest.StoppedClock
			if movesClock && fault.Tracks != timelinetest.Both && fault.StartTime < packet.captureTime {
				maxSyncError += maxEstimateError
			}
		}
		syncError, lead := shifts[true]-shifts[false], decodingTime-packet.ArrivalTime
		if isStale || lead > time.Second || len(shifts) == 2 && syncError.Abs() > maxSyncError {
			return fmt.Errorf("at %v: isStale = %v, lead = %v, syncError = %v, expected false, at most 1s and at most %v",
				packet.captureTime, isStale, lead, syncError, maxSyncError)
		}
	}
	return nil
}

func TestRandomFaultsKeepTracksContinuousAndInSync(t *testing.T) {
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		faults := timelinetest.GenerateFaults(random, 5, 20*time.Second, 3*time.Second)
		tracks := []trackModel{
			{true, time.Second / []time.Duration{10, 25, 30, 60}[random.IntN(4)],
				time.Duration(random.IntN(200)) * time.Millisecond},
			{false, 1024 * time.Second / 44100 * time.Duration([]int{1, 1, 3, 8}[random.IntN(4)]), 0},
		}[:min(1+random.IntN(8), 2)]
		if err := checkTimeline(simulateHost(random, faults, tracks...), faults, maxJitter); err != nil {
			t.Errorf("seed %d, tracks %v, faults %v: %v", seed, tracks, faults, err)
		}
	}
}

func TestInterruptedBurstIsNotAStoppedClock(t *testing.T) {
	for _, tracks := range []timelinetest.Tracks{timelinetest.Audio, timelinetest.Video} {
		for _, trickleDuration := range []time.Duration{0, 500 * time.Millisecond} {
			// After the stall, the track flows at real time for trickleDuration, and stops for 0.5 s before its burst.
			stall := timelinetest.Fault{Kind: timelinetest.Stall, Tracks: tracks, Duration: 3 * time.Second}
			var faults timelinetest.Faults
			for offset := time.Duration(0); offset <= trickleDuration; offset += 20 * time.Millisecond {
				stall.StartTime = 5*time.Second + offset
				faults = append(faults, stall)
			}
			stall.StartTime += 500 * time.Millisecond
			faults = append(faults, stall)
			packets := simulateHost(rand.New(rand.NewPCG(0, 0)), faults,
				trackModel{true, time.Second / 30, 0}, trackModel{false, 1024 * time.Second / 48000, 0})
			if err := checkTimeline(packets, faults, 0); err != nil {
				t.Errorf("%s, trickleDuration %v: %v", tracks, trickleDuration, err)
			}
		}
	}
}

func TestSimultaneousFaults(t *testing.T) {
	kinds := []timelinetest.Kind{timelinetest.Pause, timelinetest.StoppedClock, timelinetest.Jump, timelinetest.Stall}
	var candidates timelinetest.Faults
	for _, kind := range kinds {
		for _, tracks := range []timelinetest.Tracks{timelinetest.Audio, timelinetest.Video, timelinetest.Both} {
			candidates = append(candidates, timelinetest.Fault{Kind: kind, Tracks: tracks, StartTime: 5 * time.Second})
		}
	}
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		faults := timelinetest.Faults{candidates[random.IntN(len(candidates))], candidates[random.IntN(len(candidates))]}
		for index, fault := range faults {
			faults[index].Duration = 4 * time.Second
			if fault.Kind == timelinetest.Jump {
				faults[index].Duration = []time.Duration{8 * time.Second, -5 * time.Second, time.Hour}[random.IntN(3)]
			}
		}
		slices.SortFunc(faults, func(a, b timelinetest.Fault) int { return cmp.Compare(a.EndTime(), b.EndTime()) })
		packets := simulateHost(random, faults,
			trackModel{true, time.Second / 30, time.Duration(random.IntN(60)) * time.Millisecond},
			trackModel{false, 1024 * time.Second / 48000, 0})
		if err := checkTimeline(packets, faults, 80*time.Millisecond); err != nil {
			t.Errorf("seed %d, faults %v: %v", seed, faults, err)
		}
	}
}
