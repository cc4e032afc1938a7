package relay

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/relay/overload"
)

// The fleet is normal when every viewer has the top rendition, with none of the impairments of package experience.
// It must be so for normalDuration, from recoveryLimit after the end of the last fault.
const (
	recoveryLimit  = 10 * time.Second
	normalDuration = 5 * time.Second
	// A new viewer has firstFrameLimit until its first frame, and startLimit until it must be normal.
	firstFrameLimit = 1500 * time.Millisecond
	startLimit      = 5 * time.Second
)

// A relay has CPU to spare if, for spareDuration, it has used under maxSpareUsage of its available CPU time in each
// usageInterval, and has never gone maxBusyDuration without idle time. It must then neither lower renditions, refuse
// joins nor suspend video.
const (
	usageInterval   = time.Second
	maxSpareUsage   = 0.7
	maxBusyDuration = 250 * time.Millisecond
	spareDuration   = 5 * time.Second
)

var (
	errNoFirstFrame        = errors.New("viewer waits for its first frame after the recovery limit")
	errImpaired            = errors.New("playback is impaired after the recovery limit")
	errLowRendition        = errors.New("rendition is lowered after the recovery limit")
	errNeedlessDegradation = errors.New("relay with CPU to spare degrades viewers")
)

// worstCase is a run's longest duration of one kind, which shows how close the run came to a limit.
type worstCase struct {
	duration    time.Duration
	description string
}

func (w *worstCase) addCase(duration time.Duration, format string, arguments ...any) {
	if duration > w.duration {
		*w = worstCase{duration, fmt.Sprintf(format, arguments...)}
	}
}

func (w *worstCase) String() string {
	return fmt.Sprintf("%.2f s [%s]", w.duration.Seconds(), w.description)
}

// usageMonitor observes a relay from outside.
type usageMonitor struct {
	// usedTime and availableTime are the CPU's totals at the start of the present usageInterval, and maxStep the
	// highest step in it.
	usedTime, availableTime time.Duration
	maxStep                 overload.Step
	// idleTime is the latest time without work, and busyTime the latest at which a limit was exceeded.
	idleTime, busyTime time.Time
	// degradationTime is the latest time with StepRenditions or a later step.
	degradationTime time.Time
	// usedCores is the mean of the previous two intervals, which cover a GOP. The later one used previousUsedTime.
	usedCores        float64
	previousUsedTime time.Duration
	// hidesLimits is a defect: the monitor sees a whole core with idle time.
	hidesLimits bool
}

// recordUsage ends a tick.
func (r *fleetRelay) recordUsage(now time.Time) {
	usage := &r.usage
	if r.isRunning() && r.cpu.remainingTickTime > 0 || usage.hidesLimits {
		usage.idleTime = now
	} else if now.Sub(usage.idleTime) >= maxBusyDuration {
		usage.busyTime = now
	}
	if r.process != nil {
		if step := r.process.group.Admission.Overload.Plan().Step; step >= overload.StepRenditions {
			usage.maxStep, usage.degradationTime = max(usage.maxStep, step), now
		}
	}
}

// checkUsage ends a usageInterval.
func (r *fleetRelay) checkUsage() {
	usage := &r.usage
	usedTime, availableTime := r.cpu.usedTime-usage.usedTime, r.cpu.availableTime-usage.availableTime
	if usage.hidesLimits {
		availableTime = usageInterval
	}
	if usedTime >= scaleDuration(availableTime, maxSpareUsage) {
		usage.busyTime = r.Now()
	}
	r.spareDegradation.addCase(usage.degradationTime.Sub(usage.busyTime), "%s at %v", r.member.Name, r.Elapsed())
	if r.Now().Sub(usage.busyTime) > spareDuration && usage.maxStep >= overload.StepRenditions {
		r.reportViolation(errNeedlessDegradation, "%s at %v: step %d, with %v of %v used",
			r.member.Name, r.Elapsed(), usage.maxStep, usedTime, availableTime)
	}
	if *isTracing && r.process != nil {
		var parents []string
		for _, status := range r.process.group.Cascade.ListShows() {
			parents = append(parents, status.Show+":"+status.ParentName)
		}
		r.logger.Info("usage", "node", r.member.Name, "used_ms", usedTime.Milliseconds(),
			"available_ms", availableTime.Milliseconds(), "viewers", r.process.viewerCount(), "parents", parents,
			"plan", *r.process.group.Admission.Overload.Plan())
	}
	usage.usedTime, usage.availableTime, usage.maxStep = r.cpu.usedTime, r.cpu.availableTime, overload.StepNone
	usage.usedCores = float64(usedTime+usage.previousUsedTime) / float64(2*usageInterval)
	usage.previousUsedTime = usedTime
}

// checkRecovery must be called when the last fault ends. It ends the run, and returns all violations.
func (f *fleet) checkRecovery() error {
	faultEndTime := sinceUnixEpoch(f.Now())
	f.runFor(recoveryLimit + normalDuration)
	for _, v := range f.viewers {
		v.leave()
		v.checkNormalPlayback(faultEndTime)
	}
	errs := []error{f.Err(), f.regions[0].store.Err(), f.regions[1].store.Err()}
	for kind, details := range f.violations {
		const maxDetailCount = 3
		examples := strings.Join(details[:min(len(details), maxDetailCount)], "; ")
		errs = append(errs, fmt.Errorf("%w, %d times: %s", kind, len(details), examples))
	}
	return errors.Join(errs...)
}

func (v *fleetViewer) checkNormalPlayback(faultEndTime time.Duration) {
	checkEndTime := func(kind error, limitAfterTap, endTime time.Duration, description string) {
		if endTime <= v.result.Start+limitAfterTap {
			return
		}
		description = fmt.Sprintf("%v: %s until %v", v, description, v.toElapsed(endTime))
		v.recovery.addCase(endTime-faultEndTime, "%s", description)
		if endTime > faultEndTime+recoveryLimit {
			v.reportViolation(kind, "%s", description)
		}
	}
	checkEndTime(errLowRendition, startLimit, v.loweredTime, "lower_rendition")
	for _, impairment := range v.result.Impairments {
		kind, limit := errImpaired, startLimit
		if impairment.Cause == experience.NotStarted {
			kind, limit = errNoFirstFrame, firstFrameLimit
		}
		description := fmt.Sprintf("%v from %v", impairment.Cause, v.toElapsed(impairment.Start))
		checkEndTime(kind, limit, impairment.End, description)
	}
}

func (v *fleetViewer) String() string {
	relayName := "no relay"
	if v.relay != nil {
		relayName = v.relay.member.Name
	}
	return fmt.Sprintf("viewer %d (%s, tap at %v, %s)", v.index, v.show.name, v.toElapsed(v.result.Start), relayName)
}

// toElapsed converts a time of a viewer's scorer.
func (f *fleet) toElapsed(unixTime time.Duration) time.Duration {
	return (unixTime - sinceUnixEpoch(f.Now()) + f.Elapsed()).Round(time.Millisecond)
}

func (f *fleet) reportViolation(kind error, format string, arguments ...any) {
	f.violations[kind] = append(f.violations[kind], fmt.Sprintf(format, arguments...))
}

// sumExperience requires that all viewers have left.
func (f *fleet) sumExperience(start time.Time, duration time.Duration) (totals experience.Totals) {
	window := experience.Interval{Start: sinceUnixEpoch(start), End: sinceUnixEpoch(start) + duration}
	for _, v := range f.viewers {
		totals.AddResult(v.result, window, nil)
	}
	return totals
}
