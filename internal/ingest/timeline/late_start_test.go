package timeline

import (
	"cmp"
	"math/rand/v2"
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

// Each second brings one frame, and the audio that follows it.
func TestStartOfEarlyAudioIsNoPauseOfSlowVideo(t *testing.T) {
	for seed := range uint64(200) {
		checkEarlyAudio(t, seed)
	}
}

// checkEarlyAudio delays each second's packets by up to 3 ms, which decides the windows that they fall into.
func checkEarlyAudio(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	var delays [6]time.Duration
	for second := 2; second < len(delays); second++ {
		delays[second] = time.Duration(random.IntN(3000)) * time.Microsecond
	}
	var timeline Timeline
	// These are the arrival, timestamp and duration in milliseconds of ffmpeg's packets. Video has no duration.
	for _, times := range [][3]int{
		{1401, 1400, 0},
		{2400, 2378, 298}, {2400, 2677, 298}, {2400, 2400, 0}, {2400, 2976, 319},
		{3399, 3296, 298}, {3400, 3594, 298}, {3400, 3400, 0}, {3400, 3893, 319},
		{4399, 4213, 319}, {4399, 4533, 319}, {4399, 4400, 0}, {4399, 4853, 319},
		{5399, 5173, 319}, {5400, 5493, 319}, {5400, 5400, 0},
	} {
		packet := Packet{
			IsVideo: times[2] == 0, ArrivalTime: time.Duration(times[0]-1)*time.Millisecond + delays[times[0]/1000],
			Timestamp: time.Duration(times[1]) * time.Millisecond, Duration: time.Duration(times[2]) * time.Millisecond,
		}
		if decodingTime, _ := timeline.MapPacket(packet); decodingTime != packet.Timestamp {
			t.Fatalf("seed %d: decodingTime = %v, expected %v", seed, decodingTime, packet.Timestamp)
		}
	}
}

func TestShiftOfALateTrackEndsOnlyIfThatTrackCatchesUp(t *testing.T) {
	const interval, lateness = 20 * time.Millisecond, 800 * time.Millisecond
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		isVideo, catchesUp := seed%2 == 0, seed%4 < 2
		changeTime, slowness := time.Duration(random.IntN(3))*3*time.Second, time.Duration(1+random.IntN(10))
		var packets []sentPacket
		for captureTime := time.Duration(0); captureTime < 25*time.Second; captureTime += interval {
			arrivalTime := captureTime + time.Duration(random.IntN(15))*time.Millisecond
			first, late := Packet{!isVideo, captureTime, 0, arrivalTime, true}, Packet{isVideo, captureTime, 0, arrivalTime, true}
			if catchesUp {
				late.ArrivalTime = captureTime + lateness - min(max(captureTime-changeTime, 0)/slowness, lateness)
			} else { // Its clock has started late, and the first track's encoder becomes slower.
				late.Timestamp -= lateness
				first.ArrivalTime += min(max(captureTime-5*time.Second, 0)/(4+slowness), lateness)
			}
			if packets = append(packets, sentPacket{first, captureTime}); late.Timestamp >= 0 {
				packets = append(packets, sentPacket{late, captureTime})
			}
		}
		checkFinalSync(t, seed, packets)
	}
}

func TestShiftInTheMiddleOfAShowEndsOnlyIfTheTrackCatchesUp(t *testing.T) {
	const interval, delayTime, lateness = 20 * time.Millisecond, 4 * time.Second, 800 * time.Millisecond
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		isVideo, catchesUp := seed%2 == 0, seed%4 < 2
		slowness, skew := time.Duration(8+random.IntN(5)), time.Duration(random.IntN(400)-200)*time.Millisecond
		var packets []sentPacket
		for captureTime := time.Duration(0); captureTime < 25*time.Second; captureTime += interval {
			arrivalTime := time.Second + captureTime + time.Duration(random.IntN(15))*time.Millisecond
			packets = append(packets, sentPacket{Packet{!isVideo, captureTime, 0, arrivalTime, true}, captureTime})
			late := Packet{isVideo, captureTime, 0, arrivalTime + skew, true}
			switch {
			case captureTime < delayTime:
			case catchesUp:
				late.ArrivalTime += max(lateness-(captureTime-delayTime)/slowness, 0)
			case captureTime < delayTime+lateness: // Its clock stops.
				continue
			default:
				late.Timestamp -= lateness
			}
			packets = append(packets, sentPacket{late, captureTime})
		}
		checkFinalSync(t, seed, packets)
	}
}

func checkFinalSync(t *testing.T, seed uint64, packets []sentPacket) {
	t.Helper()
	slices.SortStableFunc(packets, func(a, b sentPacket) int { return cmp.Compare(a.ArrivalTime, b.ArrivalTime) })
	var timeline Timeline
	shifts := map[bool]time.Duration{}
	for _, packet := range packets {
		decodingTime, _ := timeline.MapPacket(packet.Packet)
		shifts[packet.IsVideo] = decodingTime - packet.captureTime
		if packet.captureTime > 17*time.Second && (shifts[true]-shifts[false]).Abs() > maxJitter {
			t.Errorf("seed %d: at %v, video is shifted by %v and audio by %v, expected at most %v between them",
				seed, packet.captureTime, shifts[true], shifts[false], maxJitter)
			break
		}
	}
}

func TestPausedVideoStaysInSyncWhenItsEncoderDelayFalls(t *testing.T) {
	const interval, pauseTime, pause = 20 * time.Millisecond, 4 * time.Second, 500 * time.Millisecond
	var packets []sentPacket
	for captureTime := time.Duration(0); captureTime < 25*time.Second; captureTime += interval {
		packets = append(packets, sentPacket{Packet{false, captureTime, 0, captureTime, true}, captureTime})
		encoderDelay := min(max((11*time.Second-captureTime)/5, 0), 400*time.Millisecond)
		video := Packet{true, captureTime, 0, captureTime + encoderDelay, true}
		if captureTime >= pauseTime+pause {
			video.Timestamp -= pause
		} else if captureTime >= pauseTime {
			continue
		}
		packets = append(packets, sentPacket{video, captureTime})
	}
	checkFinalSync(t, 0, packets)
}

func TestDelayedVideoCatchesUpBesideAnEncoderDelayOrAfterAPause(t *testing.T) {
	const millisecond = time.Millisecond
	for index, test := range []struct{ encoderDelay, pause, delay time.Duration }{
		{300 * millisecond, 0, 500 * millisecond}, {500 * millisecond, 0, 800 * millisecond}, {0, time.Second, 600 * millisecond},
	} {
		checkFinalSync(t, uint64(index), makeDelayedVideo(test.encoderDelay, test.pause, test.delay))
	}
}

// makeDelayedVideo stops the video's clock for pause at 2 s. At 8 s, it adds delay for 3 s, which falls to 0 in another 3 s.
func makeDelayedVideo(encoderDelay, pause, delay time.Duration) (packets []sentPacket) {
	const pauseTime, delayTime, catchUpTime = 2 * time.Second, 8 * time.Second, 14 * time.Second
	for captureTime := time.Duration(0); captureTime < 25*time.Second; captureTime += 20 * time.Millisecond {
		packets = append(packets, sentPacket{Packet{false, captureTime, 0, captureTime, true}, captureTime})
		video := Packet{true, captureTime, 0, captureTime + encoderDelay, true}
		if captureTime >= delayTime && captureTime < catchUpTime {
			video.ArrivalTime += time.Duration(float64(delay) * min((catchUpTime-captureTime).Seconds()/3, 1))
		}
		if captureTime >= pauseTime+pause {
			video.Timestamp -= pause
		} else if captureTime >= pauseTime {
			continue
		}
		packets = append(packets, sentPacket{video, captureTime})
	}
	return packets
}

func TestVideoCatchesUpAfterTwoOverlappingDelays(t *testing.T) {
	// A delay is constant from startTime, and falls to 0 in the 3 s before endTime.
	computeDelay := func(captureTime, delay, startTime, endTime time.Duration) time.Duration {
		if captureTime < startTime || captureTime >= endTime {
			return 0
		}
		return time.Duration(float64(delay) * min((endTime-captureTime).Seconds()/3, 1))
	}
	var packets []sentPacket
	for captureTime := time.Duration(0); captureTime < 35*time.Second; captureTime += 20 * time.Millisecond {
		arrivalTime := captureTime + computeDelay(captureTime, 600*time.Millisecond, 7*time.Second, 23*time.Second) +
			computeDelay(captureTime, 800*time.Millisecond, 11*time.Second, 16*time.Second)
		packets = append(packets, sentPacket{Packet{false, captureTime, 0, captureTime, true}, captureTime},
			sentPacket{Packet{true, captureTime, 0, arrivalTime, true}, captureTime})
	}
	if err := checkShifts(packets, 27*time.Second); err != nil {
		t.Error(err)
	}
}
