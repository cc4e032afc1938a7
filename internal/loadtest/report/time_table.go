package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// slowestShare of the requests are the tail.
const slowestShare = 0.01

// figure is one row of a table with a column per machineGroup.
type figure struct{ name, value string }

// machineGroup is all machines of a run, or the quiet ones.
type machineGroup struct {
	name     string
	machines []machine
	// Requests are those of all machines. Joins is sorted, slowest first.
	metrics.Requests
}

func newMachineGroup(name string, machines []machine) *machineGroup {
	group := &machineGroup{name: name, machines: machines}
	for _, m := range machines {
		group.Joins, group.Resumes = append(group.Joins, m.Joins...), append(group.Resumes, m.Resumes...)
	}
	group.ListSlowestJoins(1)
	return group
}

// tabulateTime returns the tables that show where a run's time went. docs/metrics.md describes them.
func tabulateTime(run *record.Run, machines []machine) []table {
	all := newMachineGroup("all machines", machines)
	groups := []*machineGroup{all, newMachineGroup(fmt.Sprintf("under %d%% steal", maxQuietStealPct), selectQuietMachines(machines))}
	overview := table{Title: "Where the time goes, ms", Header: []string{""}}
	for _, group := range groups {
		overview.Header = append(overview.Header, group.name)
		for index, row := range group.listFigures(getScoredTime(run)) {
			if group == all {
				overview.Rows = append(overview.Rows, []string{row.name})
			}
			if len(group.machines) == 0 {
				row.value = "-"
			}
			overview.Rows[index] = append(overview.Rows[index], row.value)
		}
	}
	return []table{overview, tabulateJoinParts(groups), tabulateCoreShares(run, groups), all.tabulateSlowestMachines(run), all.tabulateSources(run)}
}

func (g *machineGroup) listFigures(scoredTime record.Interval) []figure {
	getTotal, getAdmission := func(j metrics.Join) float64 { return j.TotalMs }, func(r metrics.Resume) float64 { return r.AdmissionMs }
	lastTapMs := findQuantile(mapValues(g.Joins, func(j metrics.Join) float64 { return j.TapMs }), 1)
	var joinP99s, lastFrames, resumeP95s []float64
	for _, m := range g.machines {
		if len(m.Joins) > 0 {
			joinP99s = append(joinP99s, findQuantile(mapValues(m.Joins, getTotal), 0.99))
			lastFrames = append(lastFrames, findQuantile(mapValues(m.Joins, func(j metrics.Join) float64 { return j.TapMs + j.TotalMs - lastTapMs }), 1))
		}
		if len(m.Resumes) > 0 {
			resumeP95s = append(resumeP95s, findQuantile(mapValues(m.Resumes, getAdmission), 0.95))
		}
	}
	admitted := slices.DeleteFunc(slices.Clone(g.Resumes), func(r metrics.Resume) bool { return math.IsInf(r.AdmissionMs, 1) })
	figures := []figure{
		{"Machines; taps; viewers of dead relays", fmt.Sprintf("%d; %d; %d", len(g.machines), len(g.Joins), len(g.Resumes))},
		{"Steal, %: half of the machines, 90%, last", formatQuantiles(mapValues(g.machines, func(m machine) float64 { return m.stealPct }), 0.5, 0.9, 1)},
		{"First frame: p50, p99", formatQuantiles(mapValues(g.Joins, getTotal), 0.5, 0.99)},
		{"Its limit: p50, p99", formatQuantiles(mapValues(g.Joins, func(j metrics.Join) float64 { return j.LimitMs }), 0.5, 0.99)},
		{"A machine's own p99: half, 90%, last", formatQuantiles(joinP99s, 0.5, 0.9, 1)},
		{"Its last first frame after the last tap: half, 90%, last", formatQuantiles(lastFrames, 0.5, 0.9, 1)},
		{"Resume sent after a relay's death: p50, p99", formatQuantiles(mapValues(g.Resumes, func(r metrics.Resume) float64 { return r.RequestMs }), 0.5, 0.99)},
		{"Admitted: p50, p99", formatQuantiles(mapValues(g.Resumes, getAdmission), 0.5, 0.99)},
		{"From sent to admitted, beyond the round trip: p50, p99", formatQuantiles(
			mapValues(admitted, func(r metrics.Resume) float64 { return r.AdmissionMs - r.RequestMs - r.RTTMs }), 0.5, 0.99)},
		{"A machine's own p95 admission: half, 90%, last", formatQuantiles(resumeP95s, 0.5, 0.9, 1)},
		{"Viewers of dead relays who notice, %", formatPercent(g.Resumes, func(r metrics.Resume) bool { return r.IsGlitched })},
	}
	resources := measureResources(g.machines, scoredTime)
	return append(figures, resources.listFigures(scoredTime)...)
}

// tabulateJoinParts splits the typical and the slowest first frames, and says what the latter have in common.
func tabulateJoinParts(groups []*machineGroup) table {
	result := table{Title: "One first frame, mean ms", Header: []string{
		"", "pass", "round trip", "jitter, queue, lost requests", "keyframe and retries", "total",
		"never served %", "cold show %", "no pass %", "redirected or refused %", "most common link",
	}}
	for _, group := range groups {
		count := len(group.Joins)
		for index, joins := range [][]metrics.Join{group.Joins[count*45/100 : (count*55+99)/100], group.ListSlowestJoins(slowestShare)} {
			if count > 0 {
				name := [...]string{"Typical (p45 to p55), ", "Slowest 1%, "}[index] + group.name
				result.Rows = append(result.Rows, append([]string{name}, describeJoins(joins)...))
			}
		}
	}
	return result
}

func describeJoins(joins []metrics.Join) []string {
	isNeverServed := func(j metrics.Join) bool { return math.IsInf(j.TotalMs, 1) }
	served := slices.DeleteFunc(slices.Clone(joins), isNeverServed)
	// A prepared keyframe appears before any round trip.
	getRoundTrip := func(j metrics.Join) float64 { return min(j.RTTMs, j.ReplyMs-j.RequestMs) }
	linkCounts, commonLink := map[string]int{}, ""
	for _, join := range joins {
		if linkCounts[join.Link]++; linkCounts[join.Link] > linkCounts[commonLink] {
			commonLink = join.Link
		}
	}
	return []string{
		formatMean(mapValues(served, func(j metrics.Join) float64 { return j.RequestMs })),
		formatMean(mapValues(served, getRoundTrip)),
		formatMean(mapValues(served, func(j metrics.Join) float64 { return j.ReplyMs - j.RequestMs - getRoundTrip(j) })),
		formatMean(mapValues(served, func(j metrics.Join) float64 { return j.TotalMs - j.ReplyMs })),
		formatMean(mapValues(served, func(j metrics.Join) float64 { return j.TotalMs })),
		formatPercent(joins, isNeverServed),
		formatPercent(joins, func(j metrics.Join) bool { return j.IsColdShow }),
		formatPercent(joins, func(j metrics.Join) bool { return j.LacksPass }),
		formatPercent(joins, func(j metrics.Join) bool { return j.WasTurnedAway }),
		commonLink + " " + formatPercent(joins, func(j metrics.Join) bool { return j.Link == commonLink }) + "%",
	}
}

// tabulateCoreShares gives the mean of the machines with relays, and that of the others.
func tabulateCoreShares(run *record.Run, groups []*machineGroup) table {
	result := table{Title: "% of the cores", Header: append([]string{""}, shareNames[:]...)}
	addRow := func(name string, machines []machine, window record.Interval) {
		shares, row := mapValues(machines, func(m machine) coreShares { return m.measureShares(window) }), []string{name}
		for index := range shareCount {
			row = append(row, formatMean(mapValues(shares, func(s coreShares) float64 { return s[index] })))
		}
		if len(machines) > 0 {
			result.Rows = append(result.Rows, row)
		}
	}
	hasRelay := func(m machine) bool {
		return slices.ContainsFunc(m.processes, func(node record.Node) bool { return node.Role == roleRelay })
	}
	for _, phase := range listPhases(run) {
		name := fmt.Sprintf("%s (%.0f to %.0f s), ", phase.name, phase.Start.Seconds(), phase.End.Seconds())
		for _, group := range groups {
			addRow(name+group.name, slices.DeleteFunc(slices.Clone(group.machines), func(m machine) bool { return !hasRelay(m) }), phase.Interval)
			addRow(name+group.name+" without relays", slices.DeleteFunc(slices.Clone(group.machines), hasRelay), phase.Interval)
		}
	}
	return result
}

// tabulateSlowestMachines lists those with the most of the slowest first frames, and what could explain that.
func (g *machineGroup) tabulateSlowestMachines(run *record.Run) table {
	const maxRowCount = 5
	result := table{Title: "Why the last were last", Header: []string{
		"", "taps", "first frame p99", "% of the slowest 1%", "stolen %", "idle %", "relay threads waiting %", "generator lag p99", "nodes hit by faults",
	}}
	slowest := g.ListSlowestJoins(slowestShare)
	if len(slowest) == 0 {
		return result
	}
	countSlow := func(joins []metrics.Join) int {
		return countMatches(joins, func(j metrics.Join) bool { return j.TotalMs >= slowest[len(slowest)-1].TotalMs })
	}
	slowCount := countSlow(g.Joins)
	machines := slices.SortedStableFunc(slices.Values(g.machines), func(a, b machine) int { return cmp.Compare(countSlow(b.Joins), countSlow(a.Joins)) })
	for _, m := range machines[:min(len(machines), maxRowCount)] {
		shares, faultCount := m.measureShares(getScoredTime(run)), 0
		for _, fault := range run.Faults {
			faultCount += countMatches(fault.Nodes, func(node record.NodeIndex) bool { return run.Nodes[node].Host == m.index })
		}
		result.Rows = append(result.Rows, []string{
			fmt.Sprintf("machine %d", m.index), strconv.Itoa(len(m.Joins)),
			formatQuantiles(mapValues(m.Joins, func(j metrics.Join) float64 { return j.TotalMs }), 0.99),
			formatValue(100 * float64(countSlow(m.Joins)) / float64(slowCount)), formatValue(m.stealPct), formatValue(shares[shareIdle]),
			formatValue(shares[shareRelayWaiting]), convertToMs(m.generator.LagP99).String(), strconv.Itoa(faultCount),
		})
	}
	return result
}

func mapValues[Item, Value any](items []Item, getValue func(Item) Value) (values []Value) {
	for _, item := range items {
		values = append(values, getValue(item))
	}
	return values
}

func countMatches[Item any](items []Item, matches func(Item) bool) (count int) {
	for _, item := range items {
		if matches(item) {
			count++
		}
	}
	return count
}

// findQuantile sorts values. It returns NaN if there is none.
func findQuantile(values []float64, quantile float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	slices.Sort(values)
	return metrics.GetQuantile(values, quantile)
}

// formatValue keeps one decimal below 10.
func formatValue(value float64) string {
	switch {
	case math.IsNaN(value):
		return "-"
	case math.IsInf(value, 1):
		return "never"
	case math.Abs(value) < 10:
		return strconv.FormatFloat(value, 'f', 1, 64)
	default:
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
}

func formatQuantiles(values []float64, quantiles ...float64) string {
	return strings.Join(mapValues(quantiles, func(quantile float64) string { return formatValue(findQuantile(values, quantile)) }), ", ")
}

func formatMean(values []float64) string {
	sum := 0.0
	for _, value := range values {
		sum += value
	}
	return formatValue(sum / float64(len(values)))
}

func formatPercent[Item any](items []Item, matches func(Item) bool) string {
	return formatValue(100 * float64(countMatches(items, matches)) / float64(len(items)))
}
