package report

import (
	"fmt"
	"slices"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// The values of Report.Status.
const (
	StatusPass    = "pass"
	StatusFail    = "fail"
	StatusInvalid = "invalid"
	StatusPartial = "partial"
)

// maxBackgroundEventRatio allows for the background viewers whose relay or tree changes before a fault.
const maxBackgroundEventRatio = 0.05

// maxUncapturedResumeRatio bounds the second round trips that are attributed to drops at the generator's sockets.
const maxUncapturedResumeRatio = 0.05

// decideStatus takes the status of the first reason. A wrong answer fails even an invalid run, but a
// missed limit does not, because an overloaded generator may be its cause.
func (r *Report) decideStatus() {
	r.Status, r.Reasons = StatusPass, []string{}
	for _, check := range r.Audit {
		if check.ViolationCount > 0 {
			r.addReason(StatusFail, "%s = %d, expected 0", check.Name, check.ViolationCount)
		}
	}
	for _, run := range r.Runs {
		if run.CorruptFrameCount+run.UndecodableFrameCount > 0 {
			r.addReason(StatusFail, "seed %d: viewers rendered %d corrupt and %d undecodable frames", run.Seed, run.CorruptFrameCount, run.UndecodableFrameCount)
		}
		for _, process := range run.Processes {
			if process.CrashCount > 0 {
				r.addReason(StatusFail, "seed %d: %s exited without a fault", run.Seed, process.Name)
			}
		}
	}
	for _, run := range r.Runs {
		for _, host := range run.Hosts {
			for _, problem := range host.Problems {
				r.addReason(StatusInvalid, "host %d %s", host.Index, problem)
			}
		}
		if generator := run.Generator; !generator.IsValid {
			r.addReason(StatusInvalid, "seed %d: the generator had a p99 lag of %v ms (limit %v) and dropped %d of %d "+
				"packets (limit %g%%): the machine is too small (use --shrink), or the clients' retries overloaded it",
				run.Seed, generator.LagP99Ms, record.MaxLagP99, generator.DropCount, generator.PacketCount+generator.DropCount, 100*record.MaxDropShare)
		}
	}
	for _, run := range r.Runs {
		if run.LatePublisherCount > 0 {
			r.addReason(StatusFail, "seed %d: %d hosts had not connected by time 0", run.Seed, run.LatePublisherCount)
		}
	}
	for _, criterion := range r.Criteria {
		if criterion.IsRequired() && criterion.Result == metrics.ResultFail {
			r.addReason(StatusFail, "%s = %s, expected %s", criterion.FormatName(), criterion.FormatValue(), criterion.FormatLimit())
		}
	}
	for _, criterion := range r.Criteria {
		if criterion.IsRequired() && criterion.Result == metrics.ResultTooFewSamples {
			r.NeedsMoreSamples = r.NeedsMoreSamples || criterion.SampleCount > 0
			r.addReason(StatusPartial, "%s has too few samples: %d", criterion.FormatName(), criterion.SampleCount)
		}
	}
	for _, run := range r.Runs {
		for _, field := range run.Unemulated {
			r.addReason(StatusPartial, "not emulated: %s", field)
		}
		if run.Generator.UDPGRO {
			r.addReason(StatusPass, "the viewers received with UDP_GRO, which overstates the viewers per core")
		}
	}
	missedCount := float64(r.Excluded[metrics.ExcludedBackgroundEvents])
	if scoredCount := float64(r.Metrics["glitched_pct"]["count"]); missedCount > maxBackgroundEventRatio*scoredCount {
		r.addReason(StatusPartial, "%g events hit background viewers, beside %g that were scored", missedCount, scoredCount)
	}
	uncapturedCount := float64(r.Excluded[metrics.ExcludedUncapturedResumes])
	resumeCount := float64(r.Metrics["resume_round_trips"]["count"])
	if uncapturedCount > maxUncapturedResumeRatio*resumeCount {
		r.addReason(StatusPartial, "%g resumes had a second round trip during generator drops, beside %g that were scored",
			uncapturedCount, resumeCount)
	}
	if r.BackgroundShare > 0 {
		r.addReason(StatusPass, "%.0f%% of the viewers were background viewers, whose playback is not scored",
			100*r.BackgroundShare)
	}
	if r.ShrinkFactor != 1 {
		r.addReason(StatusPartial, "shrunk by a factor of %g, which is no pass at scale %s", r.ShrinkFactor, r.ScaleName)
	}
}

func (r *Report) addReason(status, format string, arguments ...any) {
	if r.Status == StatusPass {
		r.Status = status
	}
	if reason := fmt.Sprintf(format, arguments...); !slices.Contains(r.Reasons, reason) {
		r.Reasons = append(r.Reasons, reason)
	}
}
