package report

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

func TestCountersAreSummedByMachineAndAveragedOverTheScoredTime(t *testing.T) {
	nodes := []record.Node{{Region: 1}, {Region: 1}, {Region: 2, Host: 1}}
	for index := range nodes {
		for second := -1; second <= counterStepS+1; second++ {
			values := make([]int64, len(record.Counters))
			values[0] = int64(10 * second)
			nodes[index].CounterSamples = append(nodes[index].CounterSamples, record.CounterSample{Time: time.Duration(second) * time.Second, Values: values})
		}
	}
	rows := sumCounters(nodes)
	if figures, expected := rows.tabulate().Rows, [][]string{{"answering_nodes", "3", "3"}, {"viewers", "90", "180"}}; !reflect.DeepEqual(figures, expected) {
		t.Errorf("rows = %v, expected %v", figures, expected)
	}
	lines := strings.Split(string((&Report{Runs: []RunSummary{{Seed: 7, counters: rows}}}).formatCounters()), "\n")
	for index, prefix := range []string{"seed,second,host,region,answering_nodes,viewers,", "7,-1,0,1,2,-20,0,", "7,-1,1,2,1,-10,0,"} {
		if !strings.HasPrefix(lines[index], prefix) {
			t.Errorf("line %d = %q, expected the prefix %q", index, lines[index], prefix)
		}
	}
}
