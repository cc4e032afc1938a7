package udpio

import (
	"slices"
	"testing"
	"time"
)

const millisecond = time.Millisecond

// planAfterRead returns the wake time after a read of count datagrams from one socket.
func planAfterRead(schedule *wakeSchedule, readTime gridTime, socketIndex, count int) gridTime {
	schedule.datagramCounts[socketIndex] = count
	return schedule.planWait(readTime, noWakeTime)
}

func TestBusySocketIsPolledOnTheGridUntilItIsIdle(t *testing.T) {
	for index, interval := range []time.Duration{mainSocket: LongWakeInterval, urgentSocket: ShortWakeInterval} {
		schedule := wakeSchedule{maxDatagramsPerWake: 64}
		for range busyReadCounts[index] - 2 {
			planAfterRead(&schedule, 0, index, 1)
		}
		actual := []gridTime{
			planAfterRead(&schedule, interval/4, index, 1),
			planAfterRead(&schedule, interval/2, index, 1),
			planAfterRead(&schedule, interval, index, 0),
			planAfterRead(&schedule, (idleIntervalCount+1)*interval, index, 0),
		}
		if expected := []gridTime{noWakeTime, interval, 2 * interval, noWakeTime}; !slices.Equal(actual, expected) {
			t.Errorf("socket %d: wake times = %v, expected %v", index, actual, expected)
		}
	}
}

func TestSeparateHandshakesDoNotStartPolling(t *testing.T) {
	const datagramsPerHandshake = 4
	schedule := wakeSchedule{maxDatagramsPerWake: 64}
	for startTime := gridTime(0); startTime < time.Second; startTime += 20 * millisecond {
		for index := range gridTime(datagramsPerHandshake) {
			readTime := startTime + index*millisecond
			if wakeTime := planAfterRead(&schedule, readTime, urgentSocket, 1); wakeTime != noWakeTime {
				t.Fatalf("wake time after the read at %v = %v, expected none", readTime, wakeTime)
			}
		}
	}
}

func TestOnlyPreciseDeadlinesLeaveTheGrid(t *testing.T) {
	schedule := wakeSchedule{maxDatagramsPerWake: 64}
	planAfterRead(&schedule, 0, mainSocket, 1)
	planAfterRead(&schedule, 0, mainSocket, 1)
	for _, deadline := range []gridTime{21 * millisecond, 5 * millisecond, PreciseWakeHorizon + 3*millisecond} {
		schedule.requestPreciseWake(0, deadline)
	}
	var actual []gridTime
	for now := gridTime(0); len(actual) < 5; actual = append(actual, now/millisecond) {
		now = schedule.planWait(now, now+millisecond)
	}
	if expected := []gridTime{6, 16, 22, 32, 48}; !slices.Equal(actual, expected) {
		t.Errorf("wake times = %d ms, expected %d", actual, expected)
	}
}

func TestFastSocketIsPolledBeforeItsBufferOverflows(t *testing.T) {
	schedule := wakeSchedule{maxDatagramsPerWake: 64}
	now, interval := gridTime(0), millisecond
	for _, phase := range []struct {
		datagramsPerMillisecond int
		expectedInterval        time.Duration
	}{{12, 4 * millisecond}, {1, LongWakeInterval}} {
		for range 200 {
			count := phase.datagramsPerMillisecond * int(interval/millisecond)
			interval = min(planAfterRead(&schedule, now, mainSocket, count)-now, LongWakeInterval)
			now += interval
		}
		if interval != phase.expectedInterval {
			t.Errorf("interval = %v, expected %+v", interval, phase)
		}
	}
}
