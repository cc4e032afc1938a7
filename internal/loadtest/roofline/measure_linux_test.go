package roofline

import (
	"math"
	"testing"
)

func TestEveryPacketArrivesAndIsTimed(t *testing.T) {
	for _, segmentCount := range []int{1, 7, 53} {
		for _, layout := range []Layout{SocketPerViewer, SameCore, OtherCore} {
			if cost, err := MeasureCost(layout, segmentCount, 2*viewerCount); err != nil || cost.EncryptNanoseconds <= 0 || cost.SendNanoseconds <= 0 {
				t.Errorf("MeasureCost(%s, %d) = %+v, %v, expected positive times", layout, segmentCount, cost, err)
			}
		}
	}
}

func TestViewersPerCore(t *testing.T) {
	if actual := (Cost{EncryptNanoseconds: 400, SendNanoseconds: 2000}).GetViewersPerCore(); math.Round(actual) != 2000 {
		t.Errorf("viewers per core at 2,400 ns per packet = %v, expected 2000", actual)
	}
}
