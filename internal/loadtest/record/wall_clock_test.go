package record

import (
	"testing"
	"time"
)

func TestStoreClocksFollowWallClockSteps(t *testing.T) {
	run := Run{StartTime: time.Unix(1000, 0), WallClockSamples: []WallClockSample{
		{Time: 0}, {Time: 100}, {Time: 200, Drift: 10}, {Time: 300, Drift: -5}, {Time: 400, Drift: -5},
	}}
	for offset, expected := range map[time.Duration]time.Duration{-50: 0, 50: 0, 150: 10, 250: 10, 350: -5, 450: -5} {
		if drift := run.FindStoreClock(0, 0, offset).Sub(run.StartTime); drift != expected {
			t.Errorf("drift at %v = %v, expected %v", offset, drift, expected)
		}
	}
}
