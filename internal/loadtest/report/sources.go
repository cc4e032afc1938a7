package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// findOrigin returns the relay that acknowledged the show's media before and after the tap, or record.UnknownNode.
func findOrigin(run *record.Run, join *metrics.Join) record.NodeIndex {
	tapTime := scenario.FromSeconds(join.TapMs / 1000)
	for _, session := range run.Shows[join.Show-1].Sessions {
		if session.FirstAcknowledgement <= tapTime && tapTime <= session.LatestAcknowledgement {
			return session.Origin
		}
	}
	return record.UnknownNode
}

// tabulateSources splits the first frames by the machines of their origin and their relay, and then lists the origins
// with the most of the slowest.
func (g *machineGroup) tabulateSources(run *record.Run) table {
	const maxOriginCount = 5
	result := table{Title: "Where the slowest first frames came from", Header: []string{
		"", "taps", "cold show %", "first frame p50, p99", "% of the slowest 1%", "their mean wait for the keyframe",
	}}
	slowest := g.ListSlowestJoins(slowestShare)
	isSlow := func(j metrics.Join) bool { return j.TotalMs >= slowest[len(slowest)-1].TotalMs }
	stealPcts := map[int]float64{}
	for _, m := range g.machines {
		stealPcts[m.index] = m.stealPct
	}
	describeNode := func(role string, node record.NodeIndex) string {
		switch {
		case node == record.UnknownNode:
			return "no " + role
		case stealPcts[run.Nodes[node].Host] < maxQuietStealPct:
			return fmt.Sprintf("%s under %d%% steal", role, maxQuietStealPct)
		default:
			return role + " with more steal"
		}
	}
	byMachines, byOrigin := map[string][]metrics.Join{}, map[string][]metrics.Join{}
	for _, join := range g.Joins {
		origin := findOrigin(run, &join)
		name := describeNode("origin", origin) + ", " + describeNode("relay", join.Relay)
		byMachines[name] = append(byMachines[name], join)
		if origin != record.UnknownNode {
			node := &run.Nodes[origin]
			name = fmt.Sprintf("origin %s on machine %d, %s%% steal", node.Name, node.Host, formatValue(stealPcts[node.Host]))
			byOrigin[name] = append(byOrigin[name], join)
		}
	}
	addRows := func(groups map[string][]metrics.Join, maxCount int) {
		names := slices.SortedFunc(maps.Keys(groups), func(a, b string) int {
			return cmp.Or(countMatches(groups[b], isSlow)-countMatches(groups[a], isSlow), cmp.Compare(a, b))
		})
		for _, name := range names[:min(len(names), maxCount)] {
			joins := groups[name]
			served := slices.DeleteFunc(slices.Clone(joins), func(j metrics.Join) bool { return !isSlow(j) || math.IsInf(j.TotalMs, 1) })
			result.Rows = append(result.Rows, []string{
				name, strconv.Itoa(len(joins)), formatPercent(joins, func(j metrics.Join) bool { return j.IsColdShow }),
				formatQuantiles(mapValues(joins, func(j metrics.Join) float64 { return j.TotalMs }), 0.5, 0.99),
				formatValue(100 * float64(countMatches(joins, isSlow)) / float64(countMatches(g.Joins, isSlow))),
				formatMean(mapValues(served, func(j metrics.Join) float64 { return j.TotalMs - j.ReplyMs })),
			})
		}
	}
	addRows(byMachines, len(byMachines))
	addRows(byOrigin, maxOriginCount)
	return result
}
