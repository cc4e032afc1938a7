package runner

import (
	"cmp"
	"context"
	"net/http"
	"regexp"
	"strconv"
	"sync"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// trafficReading is a process's counters since its start.
type trafficReading struct {
	processID int
	record.Traffic
}

// measureTraffic records the traffic between regions, and each node's own counters, until finish is called.
func (e *execution) measureTraffic() (finish func()) {
	if e.network == nil {
		return func() {}
	}
	backbone := &e.network.Backbone.Traffic
	udpBytes, tcpBytes := backbone.UDPBytes.Load(), backbone.TCPBytes.Load()
	readInitialTraffic := sync.OnceValue(e.readTraffic)
	e.tasks.Go(func() { readInitialTraffic() })
	return func() {
		e.result.Generator.BackboneUDPBytes = backbone.UDPBytes.Load() - udpBytes
		e.result.Generator.BackboneTCPBytes = backbone.TCPBytes.Load() - tcpBytes
		initialReadings := readInitialTraffic()
		for index, final := range e.readTraffic() {
			if initial := initialReadings[index]; final.processID != 0 && final.processID == initial.processID {
				e.nodes[index].record.Traffic = &record.Traffic{
					GossipBytes:        final.GossipBytes - initial.GossipBytes,
					RPCBytes:           final.RPCBytes - initial.RPCBytes,
					DroppedGossipCount: final.DroppedGossipCount - initial.DroppedGossipCount,
					SameZoneBytes:      final.SameZoneBytes - initial.SameZoneBytes,
					OtherZoneBytes:     final.OtherZoneBytes - initial.OtherZoneBytes,
				}
			}
		}
	}
}

// readTraffic returns a reading per node, which is zero unless the node runs on this machine and answers.
func (e *execution) readTraffic() []trafficReading {
	ctx, cancel := context.WithTimeout(e.ctx, finalQueryTimeout)
	defer cancel()
	readings := make([]trafficReading, len(e.nodes))
	var requests sync.WaitGroup
	for index, n := range e.nodes {
		if n.isResponsive() {
			requests.Go(func() {
				if text, err := n.process.CallAdmin(ctx, http.MethodGet, "/metrics", nil); err == nil {
					readings[index] = trafficReading{n.process.GetPID(), parseTraffic(string(text))}
				}
			})
		}
	}
	requests.Wait()
	return readings
}

var trafficSeriesPattern = regexp.MustCompile(`(?m)^liverelay_((?:gossip|rpc|pulled)_\w+)_total(?:\{parent="(\w+)"\})? (\S+)$`)

func parseTraffic(metricsText string) record.Traffic {
	values := map[string]float64{}
	for _, match := range trafficSeriesPattern.FindAllStringSubmatch(metricsText, -1) {
		values[cmp.Or(match[2], match[1])], _ = strconv.ParseFloat(match[3], 64) // Prometheus writes only numbers there.
	}
	return record.Traffic{
		GossipBytes: values["gossip_sent_bytes"], RPCBytes: values["rpc_sent_bytes"], DroppedGossipCount: values["gossip_dropped_messages"],
		SameZoneBytes: values["same_zone"], OtherZoneBytes: values["other_zone"],
	}
}
