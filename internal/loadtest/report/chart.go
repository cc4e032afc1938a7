package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// The size of the plot area, in the SVG units of report.html.tmpl.
const plotWidth, plotHeight = 480.0, 200.0

// seriesColors is the Okabe-Ito palette, which color-blind readers can distinguish.
var seriesColors = []string{"#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#777777"}

type point struct{ x, y float64 }

type series struct {
	Name, Color string
	points      []point
}

type tick struct {
	Position float64
	Label    string
}

type faultMark struct {
	X, Width, LabelY float64
	Label            string
}

// chart is a line chart whose axes start at 0.
type chart struct {
	Title, XLabel string
	Series        []series
	maxX, maxY    float64
	faults        []FaultSummary
}

func (c *chart) addSeries(name string, colorIndex int, points []point) {
	c.Series = append(c.Series, series{name, seriesColors[colorIndex%len(seriesColors)], points})
}

// FormatPoints returns the points attribute of a polyline.
func (c *chart) FormatPoints(line series) string {
	var text strings.Builder
	for _, p := range line.points {
		fmt.Fprintf(&text, "%.1f,%.1f ", p.x/c.maxX*plotWidth, (1-p.y/c.maxY)*plotHeight)
	}
	return text.String()
}

// ListXTicks returns the labels of the horizontal axis.
func (c *chart) ListXTicks() []tick { return listTicks(c.maxX, 0, plotWidth) }

// ListYTicks returns the labels of the vertical axis.
func (c *chart) ListYTicks() []tick { return listTicks(c.maxY, plotHeight, 0) }

func listTicks(maximum, startPosition, endPosition float64) (ticks []tick) {
	step := getTickStep(maximum)
	for index := 0.0; index*step <= maximum*1.001; index++ {
		position := startPosition + index*step/maximum*(endPosition-startPosition)
		ticks = append(ticks, tick{math.Round(position), strconv.FormatFloat(index*step, 'f', -1, 32)})
	}
	return ticks
}

// getTickStep returns 1, 2 or 5 times a power of ten that divides maximum into at most 6 steps.
func getTickStep(maximum float64) float64 {
	const maxStepCount = 6
	magnitude := math.Pow(10, math.Floor(math.Log10(maximum/maxStepCount)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*magnitude*maxStepCount >= maximum {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}

func roundUpToTick(value float64) float64 {
	step := getTickStep(value)
	return math.Ceil(value/step) * step
}

// ListFaultMarks returns one band per fault, with the labels on alternating lines.
func (c *chart) ListFaultMarks() (marks []faultMark) {
	for index, fault := range c.faults {
		scale := plotWidth / c.maxX
		marks = append(marks, faultMark{fault.StartS * scale, (fault.EndS - fault.StartS) * scale, float64(60 + 14*(index%6)), fault.Kind})
	}
	return marks
}

// newDistributionChart plots one CDF per link class, up to the highest finite p99.5.
func (r *Report) newDistributionChart(metric string) *chart {
	const stepCount = 400
	result := &chart{Title: metric + ": cumulative % by link", XLabel: "ms", maxX: 1, maxY: 100}
	for linkIndex, link := range r.linkNames {
		distribution := r.samples.Distribution(metric, scenario.Filter{Link: link})
		if distribution.Count() == 0 {
			continue
		}
		var points []point
		for step := range stepCount - 1 {
			quantile := float64(step) / stepCount
			if value := distribution.Quantile(quantile); !math.IsInf(value, 1) {
				points, result.maxX = append(points, point{value, 100 * quantile}), max(result.maxX, value)
			}
		}
		result.addSeries(link, linkIndex, points)
	}
	result.maxX = roundUpToTick(result.maxX)
	return result
}

// newTimelineChart plots the values that getValues returns for each second, one series per name.
func newTimelineChart(run RunSummary, title string, names []string, getValues func(metrics.Second) []float64) *chart {
	result := &chart{Title: title, XLabel: "s", maxX: float64(len(run.Timeline)), maxY: 1, faults: run.Faults}
	for nameIndex, name := range names {
		var points []point
		for index, second := range run.Timeline {
			value := getValues(second)[nameIndex]
			points, result.maxY = append(points, point{float64(index) + 0.5, value}), max(result.maxY, value)
		}
		result.addSeries(name, nameIndex, points)
	}
	result.maxY = roundUpToTick(result.maxY)
	return result
}
