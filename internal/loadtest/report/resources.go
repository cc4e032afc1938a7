package report

import (
	"fmt"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// Resources is what some machines used from time 0 to duration_s.
type Resources struct {
	// CoresByRole has the mean cores of each role, and of the generator.
	CoresByRole map[string]metrics.Number `json:"cores_by_role"`
	// NodeCores and NodeCPUSeconds are sums over all nodes, without the generator.
	NodeCores      metrics.Number `json:"node_cores"`
	NodeCPUSeconds metrics.Number `json:"node_cpu_seconds"`
	// BackboneMediaBytes and BackboneControlBytes are the UDP and the TCP payload between regions.
	BackboneMediaBytes   int64 `json:"backbone_media_bytes"`
	BackboneControlBytes int64 `json:"backbone_control_bytes"`
	// SameZoneMediaBytes and OtherZoneMediaBytes are the frames that the relays which ran throughout pulled in their region.
	SameZoneMediaBytes  int64 `json:"same_zone_media_bytes"`
	OtherZoneMediaBytes int64 `json:"other_zone_media_bytes"`
	// ControlTraffic has, by role, the bytes a second of gossip and node RPC that one node sent.
	ControlTraffic     map[string]NodeRate `json:"control_bytes_per_s_per_node"`
	DroppedGossipCount metrics.Number      `json:"dropped_gossip_messages"`
}

// NodeRate summarizes a rate over the nodes that ran throughout.
type NodeRate struct {
	NodeCount int            `json:"count"`
	Mean      metrics.Number `json:"mean"`
	Max       metrics.Number `json:"max"`
}

func measureResources(machines []machine, scoredTime record.Interval) Resources {
	result, seconds := Resources{CoresByRole: map[string]metrics.Number{}, ControlTraffic: map[string]NodeRate{}}, metrics.Number(scoredTime.Duration().Seconds())
	for _, m := range machines {
		result.BackboneMediaBytes += m.generator.BackboneUDPBytes
		result.BackboneControlBytes += m.generator.BackboneTCPBytes
		for _, process := range m.processes {
			cpuSeconds := metrics.Number(measureProcess(process.Samples, scoredTime).CPUTime.Seconds())
			result.CoresByRole[process.Role] += cpuSeconds / seconds
			if process.Role != roleGenerator {
				result.NodeCPUSeconds += cpuSeconds
			}
			if traffic := process.Traffic; traffic != nil {
				rates, rate := result.ControlTraffic[process.Role], metrics.Number(traffic.GossipBytes+traffic.RPCBytes)/seconds
				rates.NodeCount++
				rates.Mean, rates.Max = rates.Mean+(rate-rates.Mean)/metrics.Number(rates.NodeCount), max(rates.Max, rate)
				result.ControlTraffic[process.Role] = rates
				result.DroppedGossipCount += metrics.Number(traffic.DroppedGossipCount)
				result.SameZoneMediaBytes += int64(traffic.SameZoneBytes)
				result.OtherZoneMediaBytes += int64(traffic.OtherZoneBytes)
			}
		}
	}
	result.NodeCores = result.NodeCPUSeconds / seconds
	return result
}

// listFigures returns rows of the table of where the time goes.
func (r *Resources) listFigures(scoredTime record.Interval) []figure {
	convertToMbps := func(byteCount int64) metrics.Number {
		return metrics.Number(float64(byteCount) * 8 / 1e6 / scoredTime.Duration().Seconds())
	}
	cores := r.CoresByRole
	figures := []figure{
		{"Cores: relays, gateways, stores; generator", fmt.Sprintf("%v, %v, %v; %v", cores[roleRelay], cores["gateway"], cores["store"], cores[roleGenerator])},
		{"All nodes: cores; CPU-seconds", fmt.Sprintf("%v; %v", r.NodeCores, r.NodeCPUSeconds)},
		{"Between regions, Mbit/s: media, control", fmt.Sprintf("%v, %v", convertToMbps(r.BackboneMediaBytes), convertToMbps(r.BackboneControlBytes))},
		{"Media in a region, Mbit/s: between zones, within them", fmt.Sprintf("%v, %v", convertToMbps(r.OtherZoneMediaBytes), convertToMbps(r.SameZoneMediaBytes))},
	}
	for _, role := range nodeRoles {
		rate := r.ControlTraffic[role]
		figures = append(figures, figure{"Control traffic of a " + role + ", kB/s: mean, highest", fmt.Sprintf("%v, %v", rate.Mean/1000, rate.Max/1000)})
	}
	return append(figures, figure{"Dropped gossip messages", r.DroppedGossipCount.String()})
}
