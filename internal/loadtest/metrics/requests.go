package metrics

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// headerShare is what the IP, UDP and SRTP headers add to a packet of 1,200 bytes.
const headerShare = 0.05

// JoinPhases names the consecutive parts of first_frame_ms. They end at the first request of the
// admitted attempt, its first reply, the admission, and the first frame.
var JoinPhases = [...]string{"earlier_attempts", "server_flight", "admission", "keyframe"}

// Requests are the single joins and resumes from which the table of where the time goes is built.
type Requests struct {
	Joins   []Join
	Resumes []Resume
}

// Join is one first_frame_ms sample on a gated link.
type Join struct {
	Link string
	Show int
	// Relay has admitted the tap, or is record.UnknownNode.
	Relay record.NodeIndex
	// TapMs is from time 0. TotalMs, RequestMs and ReplyMs are from the tap to the first frame, and to the first
	// request and the first reply of any attempt.
	TapMs, TotalMs, RequestMs, ReplyMs float64
	PhaseMs                            [len(JoinPhases)]float64 // Zero if the tap was never served.
	// LimitMs is the least TotalMs that the link allows.
	RTTMs, LimitMs float64
	// WasTurnedAway is true after a redirect or a refusal.
	IsColdShow, LacksPass, WasTurnedAway bool
}

// Resume is a viewer's reaction to the death of its own relay. Its times are from that death, and may be infinite.
type Resume struct {
	RequestMs, AdmissionMs, RTTMs float64
	IsGlitched                    bool
}

// ListSlowestJoins sorts Joins, and returns the given share of them, slowest first.
func (r *Requests) ListSlowestJoins(share float64) []Join {
	slices.SortFunc(r.Joins, func(a, b Join) int { return cmp.Compare(b.TotalMs, a.TotalMs) })
	return r.Joins[:int(math.Ceil(share*float64(len(r.Joins))))]
}

// roundTimes keeps whole milliseconds, which compress well.
func (r *Requests) roundTimes() {
	roundAll := func(values ...*float64) {
		for _, value := range values {
			*value = math.Round(*value)
		}
	}
	for index := range r.Joins {
		join := &r.Joins[index]
		roundAll(&join.TapMs, &join.TotalMs, &join.RequestMs, &join.ReplyMs, &join.RTTMs, &join.LimitMs)
		for phase := range join.PhaseMs {
			roundAll(&join.PhaseMs[phase])
		}
	}
	for index := range r.Resumes {
		roundAll(&r.Resumes[index].RequestMs, &r.Resumes[index].AdmissionMs, &r.Resumes[index].RTTMs)
	}
}

func (c *collector) describeJoin(viewer *record.Viewer, tap *record.Tap, tapLabels *labels) Join {
	firstFrameTime, link := getFirstFrameTime(tap), findLinkUse(viewer, tap.Time)
	join := Join{
		Link: tapLabels.link, TapMs: getElapsedMs(0, tap.Time), TotalMs: getElapsedMs(tap.Time, firstFrameTime),
		RTTMs: getElapsedMs(0, link.RTT), LimitMs: getElapsedMs(0, c.computeJoinLimit(viewer, tap, link)),
		IsColdShow: tap.ColdShow, LacksPass: tap.LacksPass, Show: tap.Show, Relay: record.UnknownNode,
	}
	requestTime, replyTime := firstFrameTime, firstFrameTime
	for _, attempt := range tap.Attempts {
		requestTime, replyTime = min(requestTime, attempt.StartTime), min(replyTime, attempt.FirstReplyTime)
		if (attempt.Outcome == record.Refused || attempt.Outcome == record.Redirected) && attempt.AnswerTime < firstFrameTime {
			join.WasTurnedAway = true
		}
	}
	join.RequestMs, join.ReplyMs = getElapsedMs(tap.Time, requestTime), getElapsedMs(tap.Time, replyTime)
	admission := findAdmission(tap)
	if admission != nil {
		join.Relay = admission.Relay
	}
	if admission != nil && firstFrameTime != record.Never {
		start := tap.Time
		for index, end := range [...]time.Duration{admission.StartTime, admission.FirstReplyTime, admission.AnswerTime, firstFrameTime} {
			end = max(start, min(end, firstFrameTime))
			join.PhaseMs[index], start = getElapsedMs(start, end), end
		}
	}
	return join
}

// computeJoinLimit adds one round trip with its mean jitter, and a keyframe of the lowest rendition at the link's rate.
// A cold show of another region adds one round trip on the backbone.
func (c *collector) computeJoinLimit(viewer *record.Viewer, tap *record.Tap, link record.LinkUse) time.Duration {
	limit, encoder := link.RTT+link.Jitter, c.run.Scenario.FindEncoder(tap.Show)
	keyframeKB := encoder.KeyframeKB
	if count := len(encoder.Renditions); count > 0 {
		keyframeKB = encoder.Renditions[count-1].KeyframeKB
	}
	if link.DownKbps > 0 {
		kilobits := keyframeKB.Draw(scenario.NewRandom(c.run.Seed, uint64(viewer.ID))) * 8 * (1 + headerShare)
		limit += scenario.FromSeconds(kilobits / link.DownKbps)
	}
	if tap.ColdShow && len(c.run.BackboneRTTs) > 0 {
		limit += c.run.BackboneRTTs[viewer.Region-1][c.getShow(tap).Region-1]
	}
	return limit
}

// addResume adds an incident that killed the viewer's own relay, unless the viewer left soon without an admission.
func (c *collector) addResume(viewer *record.Viewer, current *incident, isGlitched bool) {
	if current.Upstream || !slices.Contains(scenario.KillKinds, current.Cause) || current.labels.isUngated {
		return
	}
	requestTime, admissionTime := record.Never, record.Never
	for _, attempt := range current.tap.Attempts {
		if attempt.StartTime >= current.Start && attempt.Kind != record.AttemptRestart {
			requestTime = min(requestTime, attempt.StartTime)
			if attempt.Outcome == record.Admitted {
				admissionTime = min(admissionTime, attempt.AnswerTime)
			}
		}
	}
	if admissionTime <= current.observationEnd || current.observationEnd >= current.Start+observationPeriod {
		c.Resumes = append(c.Resumes, Resume{
			RequestMs: getElapsedMs(current.Start, requestTime), AdmissionMs: getElapsedMs(current.Start, admissionTime),
			RTTMs: getElapsedMs(0, findLinkUse(viewer, current.Start).RTT), IsGlitched: isGlitched,
		})
	}
}
