package metrics

import (
	"math"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// Second counts what happened in one second of a run. Playing, Frozen and Impaired are mean viewer counts.
// Frozen includes viewers who are offline, and Impaired follows impaired_seconds_pct.
type Second struct {
	Playing  float64 `json:"playing"`
	Frozen   float64 `json:"frozen"`
	Impaired float64 `json:"impaired"`
	// Background counts the viewers who have had their first frame, and are or will be background viewers.
	Background float64 `json:"background"`
	Taps       float64 `json:"taps"`
	Joins      float64 `json:"joins"`
	Resumes    float64 `json:"resumes"`
	Restarts   float64 `json:"restarts"`
	Refusals   float64 `json:"refusals"`
}

// ComputeTimeline returns one entry for each second from time 0 to duration_s.
func ComputeTimeline(run *record.Run) []Second {
	timeline := make([]Second, int(math.Ceil(run.Scenario.DurationS)))
	getSecond := func(moment time.Duration) *Second {
		if moment < 0 || moment >= time.Duration(len(timeline))*time.Second {
			return &Second{}
		}
		return &timeline[moment/time.Second]
	}
	for _, viewer := range run.Viewers {
		for _, tap := range viewer.Taps {
			getSecond(tap.Time).Taps++
			for _, attempt := range tap.Attempts {
				getSecond(attempt.AnswerTime).countAttempt(attempt)
			}
			freezes := listFreezes(tap)
			result := loadExperience(run, tap)
			for index := range timeline {
				secondStart := time.Duration(index) * time.Second
				second := record.Interval{Start: secondStart, End: secondStart + time.Second}
				served := second.Intersect(record.Interval{Start: getFirstFrameTime(tap), End: tap.EndTime})
				if viewer.IsBackground {
					timeline[index].Background += served.Duration().Seconds()
					continue
				}
				var totals experience.Totals
				totals.AddResult(result, second, viewer.OfflinePeriods)
				timeline[index].Impaired += totals.Impaired.Seconds()
				if start, end := served.Start, served.End; start < end {
					frozenTime := measureCoverage(freezes, start, end)
					timeline[index].Frozen += frozenTime.Seconds()
					timeline[index].Playing += (end - start - frozenTime).Seconds()
				}
			}
		}
	}
	return timeline
}

func (s *Second) countAttempt(attempt record.Attempt) {
	switch {
	case attempt.Outcome == record.Refused:
		s.Refusals++
	case attempt.Outcome != record.Admitted:
	case attempt.Kind == record.AttemptJoin:
		s.Joins++
	case attempt.Kind == record.AttemptResume:
		s.Resumes++
	default:
		s.Restarts++
	}
}

// CountPeakViewers returns the most taps that at one time had had their first frame and had not ended.
func CountPeakViewers(run *record.Run) (peakCount int) {
	var starts, ends []time.Duration
	for _, viewer := range run.Viewers {
		for _, tap := range viewer.Taps {
			if start := getFirstFrameTime(tap); start < tap.EndTime {
				starts = append(starts, start)
				ends = append(ends, tap.EndTime)
			}
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	for index, start := range starts {
		endedCount, _ := slices.BinarySearch(ends, start+1)
		peakCount = max(peakCount, index+1-endedCount)
	}
	return peakCount
}

// AddTimelines adds the timeline of one host to sum, which may be nil, and returns the result.
func AddTimelines(sum, added []Second) []Second {
	if sum == nil {
		sum = make([]Second, len(added))
	}
	for index, second := range added {
		total := &sum[index]
		total.Playing += second.Playing
		total.Frozen += second.Frozen
		total.Impaired += second.Impaired
		total.Background += second.Background
		total.Taps += second.Taps
		total.Joins += second.Joins
		total.Resumes += second.Resumes
		total.Restarts += second.Restarts
		total.Refusals += second.Refusals
	}
	return sum
}

// CountFrames returns the number of frames that the viewers verified and rendered.
func CountFrames(run *record.Run) (frameCount int) {
	for _, viewer := range run.Viewers {
		for _, tap := range viewer.Taps {
			frameCount += len(tap.Frames)
		}
	}
	return frameCount
}
