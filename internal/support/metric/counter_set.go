package metric

import "github.com/prometheus/client_golang/prometheus"

// CounterDefinition describes a counter that sums one total of many sources, such as sessions.
type CounterDefinition[Statistics any] struct {
	name, help string
	readTotal  func(Statistics) uint64
}

// DefineCounter returns the definition of a counter that sums the results of readTotal.
func DefineCounter[Statistics any](name, help string, readTotal func(Statistics) uint64) CounterDefinition[Statistics] {
	return CounterDefinition[Statistics]{name, help, readTotal}
}

// CounterSet holds the counters that derive from one type of statistics. It is safe for concurrent use.
type CounterSet[Statistics any] struct {
	definitions []CounterDefinition[Statistics]
	counters    []prometheus.Counter
}

// ReportedTotals is what one source has added to a CounterSet. The zero value has added nothing.
type ReportedTotals struct{ totals []uint64 }

// NewCounterSet registers a counter for each of definitions.
func NewCounterSet[Statistics any](
	factory Factory, definitions []CounterDefinition[Statistics],
) CounterSet[Statistics] {
	set := CounterSet[Statistics]{definitions: definitions}
	for _, definition := range definitions {
		set.counters = append(set.counters, factory.NewCounter(definition.name, definition.help))
	}
	return set
}

// AddGrowth adds the amounts by which a source's current totals exceed reported, and updates reported.
func (s CounterSet[Statistics]) AddGrowth(reported *ReportedTotals, current Statistics) {
	if reported.totals == nil {
		reported.totals = make([]uint64, len(s.definitions))
	}
	for index, definition := range s.definitions {
		if total := definition.readTotal(current); total > reported.totals[index] {
			s.counters[index].Add(float64(total - reported.totals[index]))
			reported.totals[index] = total
		}
	}
}

// AddCounterFuncs registers a counter for each of definitions, which calls readTotals at each scrape.
func AddCounterFuncs[Statistics any](
	factory Factory, definitions []CounterDefinition[Statistics], readTotals func() Statistics,
) {
	for _, definition := range definitions {
		factory.AddCounterFunc(definition.name, definition.help,
			func() float64 { return float64(definition.readTotal(readTotals())) })
	}
}
