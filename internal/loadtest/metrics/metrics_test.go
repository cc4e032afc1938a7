package metrics

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/record/recordtest"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/native/control"
)

var fromSeconds = scenario.FromSeconds

type fixture struct {
	*record.Run
	t      *testing.T
	filter scenario.Filter
}

func newFixture(t *testing.T) *fixture { return &fixture{Run: recordtest.NewRun(t, ""), t: t} }

func (f *fixture) collectSamples() *Set {
	recordtest.ScoreFrames(f.Run)
	samples := NewSet()
	samples.AddRun(0, f.Run)
	return samples
}

func (f *fixture) checkStat(metric, stat string, expected float64) {
	f.t.Helper()
	actual, exists := f.collectSamples().GetStatistics(metric, f.filter)[stat]
	if isEqual := float64(actual) == expected || math.Abs(float64(actual)-expected) < 1e-3; !exists || !isEqual {
		f.t.Errorf("%s %s %+v = %v (present: %t), expected %v", metric, stat, f.filter, float64(actual), exists, expected)
	}
}

type testViewer struct {
	*record.Viewer
	tap *record.Tap
}

func (f *fixture) addViewer(tapS float64) testViewer {
	viewer := recordtest.AddViewer(f.Run, fromSeconds(tapS))
	return testViewer{viewer, viewer.Taps[0]}
}

// removeFrames leaves a gap between the frames at startS and endS.
func (v testViewer) removeFrames(startS, endS float64) testViewer {
	v.tap.Frames = slices.DeleteFunc(v.tap.Frames, func(frame record.Frame) bool {
		return frame.RenderTime > fromSeconds(startS+0.01) && frame.RenderTime < fromSeconds(endS-0.01)
	})
	return v
}

func (v testViewer) addDisruption(cause string, startS, recoveryStartS float64) testViewer {
	v.Disruptions = append(v.Disruptions, record.Disruption{Cause: cause, Start: fromSeconds(startS), RecoveryStart: fromSeconds(recoveryStartS), Offline: cause == scenario.Outage})
	if cause == scenario.Outage {
		period := record.Interval{Start: fromSeconds(startS), End: fromSeconds(recoveryStartS)}
		v.OfflinePeriods = append(v.OfflinePeriods, period)
	}
	return v
}

func (v testViewer) addAttempt(kind record.AttemptKind, startS float64, outcome record.Outcome) *record.Attempt {
	v.tap.Attempts = append(v.tap.Attempts, recordtest.NewAttempt(kind, fromSeconds(startS), outcome))
	return &v.tap.Attempts[len(v.tap.Attempts)-1]
}

func TestFirstFrameCountsRetriesAndUnservedTaps(t *testing.T) {
	f := newFixture(t)
	f.addViewer(-5)
	f.addViewer(1)
	f.addViewer(2).removeFrames(2, 9).addDisruption(scenario.Outage, 2.01, 8)
	retried := f.addViewer(3).removeFrames(3, 4.5)
	retried.tap.Attempts[0].Outcome = record.Refused
	retried.addAttempt(record.AttemptJoin, 4, record.Admitted)
	f.checkStat("first_frame_ms", "count", 2)
	f.checkStat("first_frame_ms", "mean", 800)
	f.checkStat("admitted_first_frame_ms", "max", 500)
	f.checkStat("refusal_without_retry_after", "count", 1)
	if phases := f.collectSamples().ListSlowestJoins(0.01)[0].PhaseMs; phases != [...]float64{1000, 20, 20, 460} {
		t.Errorf("phases = %v, expected [1000 20 20 460]", phases)
	}
	retried.tap.Attempts[0].RetryAfter = time.Second
	f.checkStat("refusal_without_retry_after", "count", 0)

	f.addViewer(5).removeFrames(0, 99).tap.Attempts = nil
	f.checkStat("first_frame_ms", "p99", math.Inf(1))
	f.checkStat("first_frame_ms", "p50", 1500)
	f.checkStat("admitted_pct", "value", 75)
}

func TestTapDuringHostSilenceCountsAsRecovery(t *testing.T) {
	f := newFixture(t)
	f.Shows[0].Silences = []record.Interval{{Start: -time.Minute, End: 5 * time.Second}}
	f.addViewer(1).removeFrames(0, 5.4)
	f.checkStat("first_frame_ms", "count", 0)
	f.filter.Cause = scenario.HostStart
	f.checkStat("recovery_ms", "max", 400)
	f.checkStat("reconnect_pct", "value", 0)
}

func TestSmoothStartSkipsEarlyFreezesAndProbes(t *testing.T) {
	f := newFixture(t)
	f.addViewer(1).removeFrames(3, 3.3)
	f.addViewer(1).removeFrames(3.1, 4)
	f.addViewer(1).removeFrames(2, 30).Probe = true
	f.addViewer(39)
	f.checkStat("smooth_start_ms", "count", 2)
	f.checkStat("smooth_start_ms", "p50", 100)
	f.checkStat("smooth_start_ms", "max", 2300)
}

func TestFreezeLeavesOutOfflineAndRecoveryTime(t *testing.T) {
	f := newFixture(t)
	f.addViewer(-5).removeFrames(1, 1.2).removeFrames(5, 6).removeFrames(38, 99).removeFrames(10, 20).addDisruption(scenario.Outage, 10, 19)
	f.checkStat("freeze_pct", "mean", 10)
	f.addViewer(29.9)
	f.checkStat("freeze_pct", "mean", 5)
	f.checkStat("freeze_pct", "value", 7.5)
}

func TestRecovery(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(testViewer)
		expected float64
	}{
		"nothing froze":               {func(testViewer) {}, 0},
		"freeze after buffer drained": {func(v testViewer) { v.removeFrames(10.4, 10.9) }, 900},
		"second freeze within 1 s":    {func(v testViewer) { v.removeFrames(10, 10.5).removeFrames(11.4, 12) }, 2000},
		"never":                       {func(v testViewer) { v.removeFrames(10, 99) }, math.Inf(1)},
		"stale frames": {func(v testViewer) {
			for index := range v.removeFrames(10, 10.5).tap.Frames {
				v.tap.Frames[index].CaptureTime = v.tap.Frames[index].RenderTime - 5*time.Second
			}
		}, 3000},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			test.edit(f.addViewer(-5).addDisruption(scenario.RelayKill, 10, 10))
			f.checkStat("recovery_ms", "max", test.expected)
		})
	}
}

func TestUnrecoveredViewersAreReportedSeparately(t *testing.T) {
	f := newFixture(t)
	f.addViewer(-5).removeFrames(35, 99).addDisruption(scenario.RelayKill, 35, 35)
	f.addViewer(-5).removeFrames(10, 15).addDisruption(scenario.RelayKill, 10, 10).addDisruption(scenario.Outage, 11, 14)
	left := f.addViewer(-5).removeFrames(10, 99).addDisruption(scenario.RelayKill, 10, 10)
	left.tap.EndTime, left.tap.EndReason = 19*time.Second, record.EndLeft
	f.checkStat("recovery_ms", "count", 1)
	f.checkStat("stranded_pct", "value", 0)
	for _, reason := range []string{"unrecovered_end_of_run", "unrecovered_another_event", "unrecovered_left"} {
		if count := f.collectSamples().Excluded[reason]; count != 1 {
			t.Errorf("%s = %d, expected 1", reason, count)
		}
	}
	left.tap.EndTime = 21 * time.Second
	f.checkStat("stranded_pct", "value", 50)
}

func TestHandshakesCountOncePerAffectedViewer(t *testing.T) {
	f := newFixture(t)
	for _, kind := range []record.AttemptKind{record.AttemptJoin, record.AttemptResume, record.AttemptRestart, record.AttemptRestart} {
		f.addViewer(-5).addDisruption(scenario.RelayKill, 10, 10).addDisruption(scenario.NATRebind, 30, 30).addAttempt(kind, 10.3, record.Admitted).RoundTripCount = 2
	}
	f.addViewer(-5).addAttempt(record.AttemptResume, 10.3, record.Admitted).RoundTripCount = 1
	f.checkStat("full_handshake_pct", "value", 25)
	f.checkStat("reconnect_pct", "value", 50)
	f.checkStat("resume_round_trips", "mean", 1.5)
	f.checkStat("needless_resumes_per_viewer_hour", "value", 3600.0/200)
}

func TestDeclinedResumeCountsOnlyAsAReconnect(t *testing.T) {
	f := newFixture(t)
	for _, status := range []control.Status{control.StatusPathChanged, control.StatusSpent} {
		f.addViewer(-5).addDisruption(scenario.RelayPause, 10, 10).addAttempt(record.AttemptResume, 10.2, record.Rejected).Status = status
	}
	f.checkStat("reconnect_pct", "value", 100)
	f.checkStat("undeclined_reconnect_pct", "value", 50)
}

func TestUnansweredAttempts(t *testing.T) {
	f := newFixture(t)
	viewer := f.addViewer(1).addDisruption(scenario.Outage, 20, 25)
	viewer.addAttempt(record.AttemptJoin, 1.02, record.Unanswered) // A hedge that lost.
	viewer.addAttempt(record.AttemptResume, 5, record.Unanswered)
	viewer.addAttempt(record.AttemptResume, 10, record.Admitted).AnswerTime = 14 * time.Second
	viewer.addAttempt(record.AttemptResume, 21, record.Unanswered)
	viewer.addAttempt(record.AttemptResume, 30, record.Refused)
	f.checkStat("unanswered_pct", "value", 50)
	f.checkStat("answer_ms", "p50", 40)
	f.checkStat("answer_ms", "max", math.Inf(1))
}

func TestHedgeDoesNotHideARelayThatIgnoresRequests(t *testing.T) {
	f := newFixture(t)
	f.addViewer(1).addAttempt(record.AttemptJoin, 1.02, record.Unanswered).Ignored = true
	f.checkStat("unanswered_pct", "value", 50)
	f.Faults = []record.Fault{{Kind: scenario.RelayKill, Interval: record.Interval{End: time.Minute}, Nodes: []record.NodeIndex{0}}}
	f.checkStat("unanswered_pct", "value", 0)
}

func TestResumeWithoutEarlyMediaIsReportedSeparately(t *testing.T) {
	f := newFixture(t)
	for count := range 3 {
		resume := f.addViewer(-5).addAttempt(record.AttemptResume, 10, record.Admitted)
		resume.RoundTripCount, resume.StartsIdle = count, true
	}
	f.checkStat("resume_round_trips", "count", 1)
	if excluded := f.collectSamples().Excluded; excluded["resumes_without_media"] != 1 || excluded["resumes_with_only_keepalives_in_first_round_trip"] != 1 {
		t.Errorf("excluded = %v, expected one resume for each reason", excluded)
	}
}

func TestResumeLimitIsWaivedOnlyIfNoResumeWasNeeded(t *testing.T) {
	limit := 1.0
	criterion := scenario.Criterion{Metric: "resume_round_trips", Stat: "max", Max: &limit}
	for name, testCase := range map[string]struct {
		isAffected, isStranded bool
		kind                   record.AttemptKind
		outcome                record.Outcome
		roundTripCount         int
		expectedResult         string
	}{
		"restart":            {true, false, record.AttemptRestart, record.Admitted, 1, ResultNoResumes},
		"fast resume":        {true, false, record.AttemptResume, record.Admitted, 1, ResultPass},
		"slow resume":        {true, false, record.AttemptResume, record.Admitted, 2, ResultFail},
		"refused resume":     {true, false, record.AttemptResume, record.Refused, 0, ResultTooFewSamples},
		"full handshake":     {true, false, record.AttemptJoin, record.Admitted, 2, ResultTooFewSamples},
		"stranded viewer":    {true, true, record.AttemptRestart, record.Unanswered, 0, ResultTooFewSamples},
		"no affected viewer": {false, false, record.AttemptRestart, record.Admitted, 1, ResultTooFewSamples},
	} {
		f := newFixture(t)
		viewer := f.addViewer(-5)
		if testCase.isAffected {
			viewer.addDisruption(scenario.NATRebind, 10, 10)
		}
		if testCase.isStranded {
			viewer.removeFrames(10, 99)
		}
		viewer.addAttempt(testCase.kind, 10.3, testCase.outcome).RoundTripCount = testCase.roundTripCount
		if result := f.collectSamples().EvaluateCriterion(criterion, record.ClientSDK).Result; result != testCase.expectedResult {
			t.Errorf("%s: result = %s, expected %s", name, result, testCase.expectedResult)
		}
		f.addViewer(-5).addAttempt(record.AttemptResume, 20, record.Admitted).RoundTripCount = 0
		if result := f.collectSamples().EvaluateCriterion(criterion, record.ClientSDK).Result; result == ResultNoResumes {
			t.Errorf("%s: result = %s despite an unaffected viewer's resume without media", name, result)
		}
	}
}

func TestRetryPeakRatio(t *testing.T) {
	f := newFixture(t)
	for _, retryS := range []float64{2, 3.07, 3.13, 4} {
		viewer := f.addViewer(1)
		viewer.tap.Attempts[0].Outcome = record.Refused
		viewer.addAttempt(record.AttemptJoin, retryS, record.Admitted)
		viewer.addAttempt(record.AttemptResume, 20, record.Admitted)
	}
	f.checkStat("retry_peak_ratio", "value", 2/(4.0/20))
}

func TestLiveDelayAndEgress(t *testing.T) {
	f := newFixture(t)
	f.addViewer(19.9).addDisruption(scenario.Outage, 30, 31).tap.AddDownlinkBytes(20*time.Second, 22_000)
	f.checkStat("live_delay_ms", "count", 5+4)
	f.checkStat("live_delay_ms", "max", 300)
	f.checkStat("egress_ratio", "value", 1.1)
	f.addViewer(1).removeFrames(0, 99).tap.AddDownlinkBytes(time.Second, 2_000)
	f.checkStat("egress_ratio", "value", 1.2)
}

func TestStaleSendLeavesOutPausedTime(t *testing.T) {
	f, session := newFixture(t), ids.SessionID{1}
	f.addViewer(-5).Observation = record.Observation{
		Keys:      []record.KeyLog{{Session: session}},
		Flows:     []*record.Flow{{LastTime: fromSeconds(15.25)}},
		Approvals: []record.Approval{{Time: 11 * time.Second, Kind: record.AttemptResume, Relay: 1, Session: session, Epoch: 1}},
	}
	f.checkStat("stale_send_ms", "max", 4250)
	f.Faults = []record.Fault{{Kind: scenario.RelayPause, Interval: record.Interval{Start: 10 * time.Second, End: 15 * time.Second}, Nodes: []record.NodeIndex{0}}}
	f.checkStat("stale_send_ms", "max", 250)
}

func TestOwnerDisrupted(t *testing.T) {
	f := newFixture(t)
	for viewerID, status := range []control.Status{control.StatusOK, control.StatusSpent, control.StatusNoQuorum} {
		f.addViewer(-5)
		f.BadInputs = append(f.BadInputs, record.BadInput{Kind: scenario.WrongSessionToken, ViewerID: viewerID, OwnerCheck: &record.BadRequest{Attempt: record.Attempt{Status: status}}})
	}
	f.checkStat("owner_disrupted", "count", 1)
	testViewer{f.Viewers[0], f.Viewers[0].Taps[0]}.addAttempt(record.AttemptJoin, 1, record.Admitted)
	f.checkStat("owner_disrupted", "count", 2)
}

func TestSlotUseAndIdleFeeds(t *testing.T) {
	f := newFixture(t)
	f.addViewer(-5)
	f.addViewer(1)
	early := f.addViewer(1)
	early.tap.EndTime, early.tap.Attempts[0].Relay = 9*time.Second, 1
	f.checkStat("slot_use_pct", "max", 40)
	f.checkStat("slot_use_pct", "value", 20)
	f.Nodes[0].Feeds = []record.Feed{{Show: 1}}
	f.checkStat("idle_feed_pct", "value", 0)
	f.Nodes[1].Feeds = []record.Feed{{Show: 1}}
	f.checkStat("idle_feed_pct", "value", 100)
	f.Nodes[1].Feeds[0].ChildCount = 1
	f.checkStat("idle_feed_pct", "value", 0)
}

func TestFilters(t *testing.T) {
	f := newFixture(t)
	f.addViewer(-5)
	f.addViewer(-5).addDisruption(scenario.RelayKill, 10, 10)
	f.addViewer(1).Region = 2
	f.addViewer(2).Links[0].CGNATRank = 3
	f.addViewer(3).tap.ColdShow = true
	f.addViewer(2).Links[0].Link = 1
	for filter, expected := range map[scenario.Filter]float64{
		{}: 5, {Link: "satellite"}: 1, {Link: "wifi"}: 5, {Region: 2}: 1, {Encoder: "standard"}: 5, {Encoder: "other"}: 0,
		{CGNATIPRank: scenario.Range{1, 3}}: 1, {Cause: scenario.RelayKill}: 1, {WindowS: scenario.Range{0, 2}}: 3,
		{WindowS: scenario.Range{0, 2}, Cohort: scenario.CohortBystander}: 1,
		{Cohort: scenario.CohortBystander}:                                1,
		{Cohort: scenario.CohortColdShow}:                                 1,
		{Region: 2, Cohort: scenario.CohortColdShow}:                      0,
	} {
		f.filter = filter
		f.checkStat("freeze_pct", "count", expected)
	}
}

func TestOnlyFullyCapturedResumesCountTheirRoundTrips(t *testing.T) {
	f := newFixture(t)
	addResume := func(roundTripCount int) *record.Attempt {
		resume := f.addViewer(-5).addAttempt(record.AttemptResume, 10, record.Admitted)
		resume.RoundTripCount = roundTripCount
		return resume
	}
	addResume(1)
	addResume(2).HasCaptureGap = true
	addResume(2).StartsIdle = true
	f.checkStat("resume_round_trips", "max", 1)
	f.checkStat("resume_without_media_pct", "value", 50)
	addResume(2)
	f.checkStat("resume_round_trips", "max", 2)
}

func TestResumeRateCountsAdmittedResumesAndRejoins(t *testing.T) {
	f := newFixture(t)
	viewer := f.addViewer(-5)
	viewer.addAttempt(record.AttemptResume, 5, record.Admitted)
	viewer.addAttempt(record.AttemptRestart, 10, record.Admitted)
	viewer.addAttempt(record.AttemptResume, 15, record.Refused)
	viewer.addAttempt(record.AttemptJoin, 20, record.Admitted)
	f.checkStat("resumes_per_viewer_min", "value", 3)
}
