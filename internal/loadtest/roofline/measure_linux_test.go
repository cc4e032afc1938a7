package roofline

import (
	"math"
	"testing"
)

func TestEveryPacketArrivesAndIsTimed(t *testing.T) {
	for _, segmentCount := range []int{1, 7, 53} {
		if cost, err := MeasureCost(segmentCount, 2*viewerCount); err != nil || cost.EncryptNanoseconds <= 0 || cost.SendNanoseconds <= 0 {
			t.Errorf("MeasureCost(segmentCount = %d) = %+v, %v, expected positive times", segmentCount, cost, err)
		}
	}
}

func TestViewersPerCore(t *testing.T) {
	if actual := (Cost{EncryptNanoseconds: 400, SendNanoseconds: 2000}).GetViewersPerCore(); math.Round(actual) != 2000 {
		t.Errorf("viewers per core at 2,400 ns per packet = %v, expected 2000", actual)
	}
}
