package runner

import (
	"context"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// counterTimeout is long, because the samples of an overloaded node matter most.
const counterTimeout = 10 * time.Second

// sampleCounters reads n's metrics each second until the end of the scored time. It skips the seconds in which a request is open.
func (e *execution) sampleCounters(n *node) {
	// A new connection or compression would cost the node more than the metrics do.
	client := &http.Client{Transport: &http.Transport{DisableCompression: true}}
	defer client.CloseIdleConnections()
	var previous []int64
	var previousProcessID int
	for {
		offset := time.Duration(math.Floor(e.getOffset(time.Now()).Seconds())+1) * time.Second
		if offset > e.getOffset(e.endTime) || !e.sleepUntil(e.startTime.Add(offset)) {
			return
		}
		if !n.isUp() {
			continue
		}
		ctx, cancel := context.WithTimeout(e.ctx, counterTimeout)
		text, err := fetchURL(ctx, client, n.process.GetAdminURL()+"/metrics")
		if cancel(); err != nil {
			continue
		}
		current, processID := parseCounters(string(text)), n.process.GetPID()
		if previous != nil && processID != previousProcessID {
			clear(previous)
		}
		if previous != nil {
			n.mutex.Lock()
			n.record.CounterSamples = append(n.record.CounterSamples, record.CounterSample{Time: offset, Values: subtractCounters(current, previous)})
			n.mutex.Unlock()
		}
		previous, previousProcessID = current, processID
	}
}

// parseCounters returns a value for each of record.Counters.
func parseCounters(metricsText string) []int64 {
	sums := make([]float64, len(record.Counters))
	for line := range strings.SplitSeq(metricsText, "\n") {
		for index, counter := range record.Counters {
			if rest, ok := strings.CutPrefix(line, counter.Series); ok && strings.IndexAny(rest, " {") == 0 {
				value, _ := strconv.ParseFloat(rest[strings.LastIndexByte(rest, ' ')+1:], 64) // Prometheus writes only numbers there.
				sums[index] += value * counter.Scale
			}
		}
	}
	values := make([]int64, len(sums))
	for index, sum := range sums {
		values[index] = int64(math.Round(sum))
	}
	return values
}

// subtractCounters returns the Values of a record.CounterSample.
func subtractCounters(current, previous []int64) []int64 {
	values := make([]int64, len(current))
	for index, counter := range record.Counters {
		if values[index] = current[index]; !counter.IsGauge {
			values[index] = max(current[index]-previous[index], 0)
		}
	}
	return values
}
