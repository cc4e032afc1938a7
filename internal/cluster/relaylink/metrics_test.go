package relaylink

import (
	"testing"
	"time"
)

func TestMetricsCountLossAndRepair(t *testing.T) {
	for _, lossRatio := range []float64{0, 0.2} {
		p := newNetwork(t, 1).addPair(backboneRTT)
		p.lossRatio = lossRatio
		p.addShow(1).subscribe(validToken)
		p.run(20 * time.Second)
		sentCount, lostCount, repairCount := p.server.options.Metrics.GetPacketCounts()
		ratio := float64(lostCount) / float64(sentCount)
		if sentCount == 0 || ratio < lossRatio*0.75 || ratio > lossRatio*1.25 || (repairCount > 0) != (lossRatio > 0) {
			t.Errorf("loss ratio %v: %d packets sent, %d lost and %d repairs", lossRatio, sentCount, lostCount, repairCount)
		}
	}
}
