package report

import (
	"math"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
)

const allLinks = "all"

// TailGroup describes the part of the slowest 1% of first frames that is on one link class, or on "all".
type TailGroup struct {
	Link             string `json:"link"`
	Count            int    `json:"count"`
	NeverServedCount int    `json:"never_served_count"`
	// MeanPhaseMs has the mean of each of metrics.JoinPhases over the taps that were served.
	MeanPhaseMs map[string]metrics.Number `json:"mean_phase_ms"`
}

func groupSlowestJoins(samples *metrics.Set, linkNames []string) (groups []TailGroup) {
	joins := samples.ListSlowestJoins(0.01)
	for _, link := range append([]string{allLinks}, linkNames...) {
		group := TailGroup{Link: link, MeanPhaseMs: map[string]metrics.Number{}}
		for _, join := range joins {
			if link != allLinks && link != join.Link {
				continue
			}
			group.Count++
			if math.IsInf(join.TotalMs, 1) {
				group.NeverServedCount++
			}
			for index, phase := range metrics.JoinPhases {
				group.MeanPhaseMs[phase] += metrics.Number(join.PhaseMs[index])
			}
		}
		for phase := range group.MeanPhaseMs {
			group.MeanPhaseMs[phase] /= metrics.Number(max(1, group.Count-group.NeverServedCount))
		}
		if group.Count > 0 {
			groups = append(groups, group)
		}
	}
	return groups
}
