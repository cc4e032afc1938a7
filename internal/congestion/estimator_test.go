package congestion

import (
	"testing"
	"time"
)

func TestOneLossInAShortTrainIsNoOverflow(t *testing.T) {
	var estimator Estimator
	for lostCount, expected := range []bool{false, false, true} {
		if actual := estimator.isOverflow(&train{packetCount: 5, lostCount: lostCount}); actual != expected {
			t.Errorf("isOverflow with %d losses = %v, expected %v", lostCount, actual, expected)
		}
	}
}

func TestOnlyTheLinksDelayLowersTheCapacity(t *testing.T) {
	const gap = 100 * time.Millisecond
	for sendGap, expectsDecrease := range map[time.Duration]bool{gap: false, time.Millisecond: true} {
		estimator := NewEstimator(Path{})
		initialCapacity := estimator.Capacity()
		for index := range 2 * slowTrainPackets {
			packet := Packet{SendTime: time.Duration(index) * sendGap, Size: 1200, Backlogged: true}
			arrivalTime := time.Duration(index) * gap
			estimator.RecordArrival(arrivalTime, packet, arrivalTime)
		}
		if capacity := estimator.Capacity(); (capacity < initialCapacity) != expectsDecrease {
			t.Errorf("sendGap = %v: capacity went from %.0f to %.0f, expected a decrease: %v",
				sendGap, initialCapacity, capacity, expectsDecrease)
		}
	}
}

func TestTwoLossesAreNoHiddenQueue(t *testing.T) {
	for lostCount, expected := range []bool{false, false, false, true} {
		limit := rateLimit{
			age: usualGOP, sustained: deliveryWindow{deliveredBytes: 20_000, lostBytes: 1200 * float64(lostCount)},
		}
		if actual := limit.hasHiddenQueue(usualGOP, 500*time.Millisecond); actual != expected {
			t.Errorf("hasHiddenQueue with %d losses = %v, expected %v", lostCount, actual, expected)
		}
	}
}

func TestHiddenQueueRequiresRegularReports(t *testing.T) {
	for reportInterval, expected := range map[time.Duration]bool{MaxReportInterval: true, time.Second: false} {
		estimator := NewEstimator(Path{RTT: 500 * time.Millisecond})
		var now time.Duration
		for range 6 {
			now += reportInterval
			packet := Packet{SendTime: now, Size: 1200}
			for range 14 {
				estimator.RecordArrival(now, packet, now)
			}
			estimator.RecordLoss(packet)
			estimator.FinishReport(now)
		}
		if actual := estimator.IsCongested(now); actual != expected {
			t.Errorf("reportInterval = %v: IsCongested = %v, expected %v", reportInterval, actual, expected)
		}
	}
}

// Other flows that start with the sender hold a constant queue, which passes for a longer route.
func TestRouteChangeDoesNotRestoreTheInitialCapacity(t *testing.T) {
	const packetSize, linkRate, queueDelay = 1250, 2 * megabit, 250 * time.Millisecond
	const serializationTime = packetSize * time.Second / linkRate
	estimator := NewEstimator(Path{RTT: 70 * time.Millisecond})
	for index := range 2 * fastTrainPackets {
		packet := Packet{SendTime: time.Duration(index) * time.Millisecond, Size: packetSize, Backlogged: true}
		estimator.RecordArrival(queueDelay, packet, time.Duration(index)*serializationTime)
	}
	for sendTime := queueDelay; estimator.limit.routeChangeTime == 0; sendTime += 100 * time.Millisecond {
		if sendTime > startDuration {
			t.Fatalf("no route change in %v", startDuration)
		}
		now := sendTime + queueDelay
		estimator.RecordArrival(now, Packet{SendTime: sendTime, Size: packetSize}, now)
		estimator.RecordArrival(now, Packet{SendTime: sendTime, Size: packetSize, Backlogged: true}, now+serializationTime)
		estimator.FinishReport(now)
	}
	if capacity := estimator.Capacity(); capacity > maxPacingGain*linkRate {
		t.Errorf("Capacity = %.0f bytes per second, expected about %.0f", capacity, linkRate)
	}
}
