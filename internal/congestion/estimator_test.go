package congestion

import "testing"

func TestOneLossInAShortTrainIsNoOverflow(t *testing.T) {
	var estimator Estimator
	for lostCount, expected := range []bool{false, false, true} {
		if actual := estimator.isOverflow(&train{packetCount: 5, lostCount: lostCount}); actual != expected {
			t.Errorf("isOverflow with %d losses = %v, expected %v", lostCount, actual, expected)
		}
	}
}
