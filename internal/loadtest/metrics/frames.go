package metrics

import (
	"cmp"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// freezeThreshold is the longest gap between rendered frames that is not a freeze.
const freezeThreshold = 200 * time.Millisecond

func getFirstFrameTime(tap *record.Tap) time.Duration {
	if len(tap.Frames) == 0 {
		return record.Never
	}
	return tap.Frames[0].RenderTime
}

// getFramesFrom returns the frames that were rendered at or after start.
func getFramesFrom(tap *record.Tap, start time.Duration) record.Frames {
	index, _ := slices.BinarySearchFunc(tap.Frames, start, func(frame record.Frame, target time.Duration) int {
		return cmp.Compare(frame.RenderTime, target)
	})
	return tap.Frames[index:]
}

// listFreezes returns the gaps over freezeThreshold, including one that lasts until the tap's end.
func listFreezes(tap *record.Tap) (freezes []record.Interval) {
	for index, frame := range tap.Frames {
		end := tap.EndTime
		if index+1 < len(tap.Frames) {
			end = tap.Frames[index+1].RenderTime
		}
		if end > frame.RenderTime+freezeThreshold {
			freezes = append(freezes, record.Interval{Start: frame.RenderTime, End: end})
		}
	}
	return freezes
}

// findSmoothStart returns the render time of the first frame from start on that was captured at or
// after minCaptureTime and begins smoothDuration without a freeze, or record.Never.
func findSmoothStart(tap *record.Tap, start, minCaptureTime, smoothDuration time.Duration) time.Duration {
	freezes := listFreezes(tap)
	for _, frame := range getFramesFrom(tap, start) {
		end := frame.RenderTime + smoothDuration
		if end > tap.EndTime {
			break
		}
		if frame.CaptureTime >= minCaptureTime && measureCoverage(freezes, frame.RenderTime, end) == 0 {
			return frame.RenderTime
		}
	}
	return record.Never
}

// measureCoverage returns how much of [start, end] lies within intervals, which are sorted by Start.
func measureCoverage(intervals []record.Interval, start, end time.Duration) (covered time.Duration) {
	for _, interval := range intervals {
		if from, to := max(interval.Start, start), min(interval.End, end); from < to {
			covered, start = covered+to-from, to
		}
	}
	return covered
}

func sortIntervals(intervals []record.Interval) []record.Interval {
	slices.SortFunc(intervals, func(a, b record.Interval) int { return cmp.Compare(a.Start, b.Start) })
	return intervals
}
