package relay

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// A viewer who has early media, and loses its path before the Grant, needs only a restart. With odd seeds,
// its Hello is lost too.
func TestFaultDuringEarlyMediaNeedsNoSecondJoin(t *testing.T) {
	for name, inject := range map[string]func(*simulatedViewer){
		"switch_network": func(v *simulatedViewer) { v.switchNetwork(0) },
		"nat_rebind":     func(v *simulatedViewer) { v.port++ },
		"outage":         func(v *simulatedViewer) { v.dropTraffic(v.drawMilliseconds(1000, 3000)) },
	} {
		fixture := newPassFixture(t)
		for seed := range uint64(10) {
			s := fixture.startSimulation(scenario.NewRandom(seed, 0), typicalShowOptions)
			s.addViewer(link.Parameters{RTT: 100 * time.Millisecond})
			s.AdvanceTime(90 * time.Millisecond)
			if seed%2 == 1 {
				s.extendFault(&s.viewers[0].outageEnds[link.Uplink], 30*time.Millisecond)
			}
			s.AdvanceTime(30 * time.Millisecond)
			inject(s.viewers[0])
			s.awaitFaultEnd()
			s.awaitPlayback()
			if err := s.getError(); err != nil || len(s.audit.connections) != 1 {
				t.Errorf("%s, seed %d: %d handshakes, expected 1; error %v", name, seed, len(s.audit.connections), err)
			}
		}
	}
}
