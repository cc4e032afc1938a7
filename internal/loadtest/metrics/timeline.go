package metrics

import (
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// Second counts what happened in one second of a run. Playing and Frozen are mean viewer counts, and
// Frozen includes viewers who are offline.
type Second struct {
	Playing  float64 `json:"playing"`
	Frozen   float64 `json:"frozen"`
	Taps     float64 `json:"taps"`
	Joins    float64 `json:"joins"`
	Resumes  float64 `json:"resumes"`
	Restarts float64 `json:"restarts"`
	Refusals float64 `json:"refusals"`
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
			for index := range timeline {
				secondStart := time.Duration(index) * time.Second
				if start, end := max(secondStart, getFirstFrameTime(tap)), min(secondStart+time.Second, tap.EndTime); start < end {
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
