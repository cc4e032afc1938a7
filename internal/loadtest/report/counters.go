package report

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

const (
	// CountersFileName has the nodes' counters by second, machine and region.
	CountersFileName = "counters.csv"
	// The summary's table has at most maxCounterColumns, of a multiple of counterStepS seconds each.
	maxCounterColumns = 16
	counterStepS      = 5
)

// counterKey identifies a row of CountersFileName. Its second ends at second.
type counterKey struct{ second, host, region int }

// counterRows holds the number of nodes that have answered, and then the sums of record.Counters.
type counterRows map[counterKey][]int64

func listCounterNames() []string {
	return append([]string{"answering_nodes"}, mapValues(record.Counters, func(counter record.Counter) string { return counter.Name })...)
}

func sumCounters(nodes []record.Node) counterRows {
	rows := counterRows{}
	for _, node := range nodes {
		for _, sample := range node.CounterSamples {
			key := counterKey{int(sample.Time / time.Second), node.Host, node.Region}
			if rows[key] == nil {
				rows[key] = make([]int64, 1+len(sample.Values))
			}
			rows[key][0]++
			for index, value := range sample.Values {
				rows[key][1+index] += value
			}
		}
	}
	return rows
}

func (r *Report) formatCounters() []byte {
	var text bytes.Buffer
	fmt.Fprintf(&text, "seed,second,host,region,%s\n", strings.Join(listCounterNames(), ","))
	for _, run := range r.Runs {
		for _, key := range slices.SortedFunc(maps.Keys(run.counters), func(a, b counterKey) int {
			return cmp.Or(a.second-b.second, a.host-b.host, a.region-b.region)
		}) {
			cells := mapValues(run.counters[key], func(value int64) string { return strconv.FormatInt(value, 10) })
			fmt.Fprintf(&text, "%d,%d,%d,%d,%s\n", run.Seed, key.second, key.host, key.region, strings.Join(cells, ","))
		}
	}
	return text.Bytes()
}

// tabulate returns the means of all nodes' sums in the scored time. It leaves out the counters that stay at 0.
func (rows counterRows) tabulate() table {
	result, lastSecond := table{Title: "Nodes' counters a second, from s", Header: []string{""}}, 0
	for key := range rows {
		lastSecond = max(lastSecond, key.second)
	}
	stepS := counterStepS * (1 + (lastSecond-1)/(counterStepS*maxCounterColumns))
	for startS := 0; startS < lastSecond; startS += stepS {
		result.Header = append(result.Header, strconv.Itoa(startS))
	}
	for index, name := range listCounterNames() {
		sums := make([]int64, len(result.Header)-1)
		for key, values := range rows {
			if key.second > 0 {
				sums[(key.second-1)/stepS] += values[index]
			}
		}
		if slices.ContainsFunc(sums, func(sum int64) bool { return sum != 0 }) {
			row := []string{name}
			for column, sum := range sums {
				row = append(row, fmt.Sprintf("%.0f", float64(sum)/float64(min(stepS, lastSecond-column*stepS))))
			}
			result.Rows = append(result.Rows, row)
		}
	}
	return result
}
