package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

// A playing viewer probes the regions that it would fall back to. After its own region's death, it can then join
// without a round trip to choose one.
const (
	// firstSurveyDelay, after a connection's start, leaves out the viewers who swipe past a show.
	firstSurveyDelay = time.Second
	surveyInterval   = time.Minute
	// An unanswered probe is repeated after surveyRetryDelay, which doubles up to surveyInterval.
	surveyRetryDelay = 2 * time.Second
	// A change of the crowd by 1/crowdChangeDivisor outdates the other regions' spare capacity too: their audiences
	// grow with the same shows.
	crowdChangeDivisor = 8
	// minSurveyedRegions includes one that replaces the first choice.
	minSurveyedRegions = 2
)

// regionSurvey keeps the directory's estimates current.
type regionSurvey struct {
	engine *Engine
	// pollTime is zero until the first connection.
	pollTime time.Time
}

// schedule follows a new connection or link.
func (s *regionSurvey) schedule(now time.Time) { s.pollTime = now.Add(firstSurveyDelay) }

// handleLinkChange makes every estimate due, because round trips on different links are not comparable.
func (s *regionSurvey) handleLinkChange(now time.Time) {
	d := &s.engine.directory
	for region := range d.estimates {
		d.estimates[region].probeTime = time.Time{}
	}
	s.schedule(now)
}

// recordCrowdSize handles the viewer count of the session's region, from the answer to a check.
func (s *regionSurvey) recordCrowdSize(now time.Time, viewerCount uint32) {
	s.engine.directory.crowdSize = int(viewerCount)
	if s.pollTime.Sub(now) > firstSurveyDelay {
		s.pollTime = now
	}
}

// poll probes the unmeasured regions, and as many of the nearest as the crowd would fill.
func (s *regionSurvey) poll(now time.Time) time.Time {
	e, d := s.engine, &s.engine.directory
	// On TCP, each probe would cost a connection.
	if len(e.config.Regions) == 1 || e.current == nil || e.recovery != nil || e.network.useTCP {
		return time.Time{}
	}
	if !isDue(now, s.pollTime) {
		return s.pollTime
	}
	s.pollTime = now.Add(surveyInterval)
	d.getEstimate(d.region).rtt = e.network.measuredRTT
	capacity := 0.0
	for index, region := range d.sortOtherRegions(d.region) {
		estimate := d.getEstimate(region)
		isNeeded := index < minSurveyedRegions || capacity < float64(d.crowdSize) || estimate.rtt == 0 ||
			estimate.unansweredCount > 0
		if !isNeeded {
			continue
		}
		capacity += d.getFallbackCapacity(region)
		if !now.Before(estimate.getProbeDeadline(d.crowdSize)) {
			s.probeRegion(now, region)
		}
		s.pollTime = transport.PickEarlier(s.pollTime, estimate.getProbeDeadline(d.crowdSize))
	}
	return s.pollTime
}

// getProbeDeadline returns when the estimate needs another probe.
func (r *regionEstimate) getProbeDeadline(crowdSize int) time.Time {
	change := max(crowdSize-r.crowdSize, r.crowdSize-crowdSize)
	switch {
	case r.unansweredCount > 0:
		return r.probeTime.Add(min(surveyRetryDelay<<min(r.unansweredCount-1, 8), surveyInterval))
	case change > r.crowdSize/crowdChangeDivisor:
		return r.probeTime.Add(surveyRetryDelay)
	default:
		return r.probeTime.Add(surveyInterval)
	}
}

// probeRegion probes one relay of region, and another after each unanswered probe.
func (s *regionSurvey) probeRegion(now time.Time, region int) {
	d := &s.engine.directory
	targets, estimate := d.listRegionTargets(region), d.getEstimate(region)
	if len(targets) > 0 {
		s.probeRelay(now, targets[estimate.unansweredCount%len(targets)])
		estimate.probeTime, estimate.crowdSize = now, d.crowdSize
		estimate.unansweredCount++
	}
}

// probeRelay sends a probe whose answer concerns only the choice of a region.
func (s *regionSurvey) probeRelay(now time.Time, relay target) {
	e := s.engine
	t := e.makeProbe(now, relay, e.network.useTCP)
	t.request.RedirectCount, t.isSurvey = control.ProbeForResume, true
	e.transactions.start(now, t)
}

// handleAnswer receives the answers to all probes.
func (s *regionSurvey) handleAnswer(now time.Time, t *transaction, response *control.Response) {
	e := s.engine
	if t.state.isAnswered() || !e.network.carriesPath(t.subject.Path) {
		return
	}
	relay := target{address: t.subject.Path.Remote, region: t.region, id: response.Relay}
	if t.isSurvey || t.region != e.directory.region {
		e.directory.recordRegionAnswer(relay, e.transactions.measureRTT(now, response.Transaction), response)
	}
	if e.join != nil {
		e.join.regions.handleProbeAnswer(now, relay, response.Status)
	}
	if t.isSurvey {
		t.handleEvent(transactionGotAnswer)
	}
}
