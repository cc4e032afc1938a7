package link

import (
	"math"
	"testing"
	"time"
)

func TestBurstyLossKeepsTheRateAndHasTheMeanRunLength(t *testing.T) {
	const packetCount = 500_000
	now := time.Unix(0, 0)
	shaper := NewShaper(now, Parameters{LossPercent: 5, LossBurstPackets: 4}, 1)
	var lossCount, runCount float64
	wasLost := false
	for range packetCount {
		isLost := shaper.SchedulePacket(now, Downlink, 100).Drop == DropRandomLoss
		if isLost {
			lossCount++
		}
		if isLost && !wasLost {
			runCount++
		}
		wasLost = isLost
	}
	if math.Abs(lossCount/packetCount-0.05) > 0.003 || math.Abs(lossCount/runCount-4) > 0.2 {
		t.Errorf("loss = %v in runs of %v, expected 0.05 in runs of 4", lossCount/packetCount, lossCount/runCount)
	}
}

func TestRateWalkHasTheDeviationAndCorrelationOnTheDownlinkOnly(t *testing.T) {
	const secondCount, payloadSize = 20_000, 1000 - ipv4HeaderSize - udpHeaderSize
	now := time.Unix(0, 0)
	shaper := NewShaper(now, Parameters{DownKbps: 8000, UpKbps: 8000, RateWalk: RateWalk{0.5, 0.7}}, 1)
	var sum, squareSum, productSum, previous float64
	for range secondCount {
		transmitTime := shaper.SchedulePacket(now, Downlink, payloadSize).DeliveryTime.Sub(now)
		logFactor := math.Log(float64(time.Millisecond) / float64(transmitTime))
		sum += logFactor
		squareSum += logFactor * logFactor
		productSum += logFactor * previous
		previous = logFactor
		uplinkTime := shaper.SchedulePacket(now, Uplink, payloadSize).DeliveryTime.Sub(now)
		if uplinkTime.Round(time.Microsecond) != time.Millisecond {
			t.Fatalf("uplink transmit time = %v, expected 1ms", uplinkTime)
		}
		now = now.Add(time.Second)
	}
	mean, sigma, correlation := sum/secondCount, math.Sqrt(squareSum/secondCount), productSum/squareSum
	if math.Abs(mean) > 0.03 || math.Abs(sigma-0.5) > 0.02 || math.Abs(correlation-0.7) > 0.02 {
		t.Errorf("mean = %v, sigma = %v, correlation = %v, expected 0, 0.5 and 0.7", mean, sigma, correlation)
	}
}

func TestLinksInOneCellShareItsRateAndQueue(t *testing.T) {
	const payloadSize = 1000 - ipv4HeaderSize - udpHeaderSize
	now := time.Unix(0, 0)
	cell := NewBottleneck(now, 8000, 50_000)
	shapers := []*Shaper{NewShaper(now, Parameters{Cell: cell}, 1), NewShaper(now, Parameters{Cell: cell}, 2)}
	var deliveredCount int
	var maxDelay time.Duration
	for range 1000 {
		for _, shaper := range shapers {
			if verdict := shaper.SchedulePacket(now, Downlink, payloadSize); verdict.Drop == NotDropped {
				deliveredCount++
				maxDelay = max(maxDelay, verdict.DeliveryTime.Sub(now))
			}
			if drop := shaper.SchedulePacket(now, Uplink, payloadSize).Drop; drop != NotDropped {
				t.Fatalf("uplink drop = %v, expected none", drop)
			}
		}
		now = now.Add(time.Millisecond)
	}
	if deliveredCount != 1049 || maxDelay.Round(time.Millisecond) != 50*time.Millisecond {
		t.Errorf("delivered %d packets within %v, expected 1049 within 50ms", deliveredCount, maxDelay)
	}
	if ratios := cell.LoadRatios(); len(ratios) != 1 || ratios[0] != 2 {
		t.Errorf("load ratios = %v, expected [2]", ratios)
	}
}

func TestServerBottleneckAlsoCarriesPacketsToAnOfflineViewer(t *testing.T) {
	const payloadSize = 1000 - ipv4HeaderSize - udpHeaderSize
	now := time.Unix(0, 0)
	shaper, egress := NewShaper(now, Parameters{}, 1), NewBottleneck(now, 8, 2000)
	for index, expected := range []Verdict{
		{Drop: DropRouteBlocked}, {DeliveryTime: now.Add(2 * time.Second)}, {Drop: DropBottleneckFull},
	} {
		route := Route{Blocked: index == 0, Bottleneck: egress}
		verdict := shaper.ScheduleRoutedPacket(now, Downlink, payloadSize, route)
		verdict.DeliveryTime = verdict.DeliveryTime.Round(time.Microsecond)
		if verdict != expected {
			t.Errorf("packet %d: verdict = %+v, expected %+v", index, verdict, expected)
		}
	}
}
