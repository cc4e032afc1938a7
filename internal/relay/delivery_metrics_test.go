package relay

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/support/metric/metrictest"
)

func TestDeliveryMetricsShowTheLossOfALink(t *testing.T) {
	const lossPercent = 5
	s := newSimulationFixture(t).startSimulation(scenario.NewRandom(1, 0), typicalShowOptions)
	s.addViewer(link.Parameters{RTT: 50 * time.Millisecond, LossPercent: lossPercent})
	s.AdvanceTime(10 * time.Second)
	readPacketCount := func(name string) int {
		return metrictest.ReadCounter(t, s.viewers[0].relay.registry, "liverelay_native_"+name+"_packets_total", "sdk")
	}
	sentCount, lostCount := readPacketCount("sent"), readPacketCount("lost")
	if percent := 100 * lostCount / sentCount; percent < lossPercent/2 || percent > 2*lossPercent {
		t.Errorf("%d of %d packets are counted as lost, expected about %d%%", lostCount, sentCount, lossPercent)
	}
	if count := readPacketCount("repair") + readPacketCount("parity"); count < lostCount/2 {
		t.Errorf("%d repair and parity packets for %d losses", count, lostCount)
	}
}
