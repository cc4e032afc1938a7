package webhook

import (
	"cmp"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/showlog"
)

// A link can return too briefly for the origin's gateways to notice, and still carry their latest event or the
// origin's announcement. The other side's next inference would then exceed their sequence, so it waits until they have
// repeated their event.

const (
	// separationSettleTime exceeds the time in which gossip and the probes find a new failure by enough for the
	// gateways on the origin's side to notice that the link had returned.
	separationSettleTime = 20 * time.Second
	// repetitionMargin is by how much the origin's side may be late with a repetition.
	repetitionMargin = time.Minute
	// minInferenceDelay exceeds the delay of the first repetition on the origin's side.
	minInferenceDelay = firstRepetitionDelay/2 + repetitionMargin
	// maxInferenceDelay lets a dead region's show end before its event expires.
	maxInferenceDelay = eventLifetime / 4
)

// separation is a period in which an origin's side has been silent, apart from returns below separationSettleTime.
type separation struct{ startTime, lastSilenceTime time.Time }

func (s *separation) recordSample(now time.Time, isSilent bool) {
	if isSilent {
		s.startTime, s.lastSilenceTime = cmp.Or(s.startTime, now), now
	} else if now.Sub(s.lastSilenceTime) > separationSettleTime {
		*s = separation{}
	}
}

func (t *Tracker) updateRegionSeparations(now time.Time) {
	for region := range t.Regions.PeerRegions {
		period := t.regionSeparations[region]
		period.recordSample(now, t.Regions.IsSilent(region))
		t.regionSeparations[region] = period
	}
}

// updateLocalSeparation continues a separation after gossip has forgotten the lost gateway.
func (t *Tracker) updateLocalSeparation(now time.Time, show *trackedShow) {
	hasBegun := !show.separation.startTime.IsZero()
	show.separation.recordSample(now, !show.missingTime.IsZero() && (hasBegun || t.Contact.HasLostGateway()))
}

// findInferenceDelay returns the start of the separation from the show's origin, and how long after it this gateway may
// infer an absence. Both are zero unless it has learned of a higher sequence during that separation.
func (t *Tracker) findInferenceDelay(show *trackedShow) (startTime time.Time, delay time.Duration) {
	startTime, delay = t.findObservedDelay(show)
	// This gateway may have started after the separation.
	if repetition := t.findAwaitedRepetition(show); repetition.NextTime != 0 {
		lossTime := time.UnixMilli(repetition.LossTime)
		interval := time.UnixMilli(repetition.NextTime).Sub(lossTime)
		if loggedDelay := min(interval+repetitionMargin, interval/repetitionFactor+maxInferenceDelay); loggedDelay > delay {
			return lossTime, loggedDelay
		}
	}
	return startTime, delay
}

// findAwaitedRepetition returns the repetition that the origin's side has announced, unless its partition has ended.
func (t *Tracker) findAwaitedRepetition(show *trackedShow) showlog.Repetition {
	aliveTime := show.record.AliveTime()
	if !t.isOriginSilent(show) || !t.isRemote(show) && !show.repetition.IsWithinRegion || show.record.Ended ||
		aliveTime.Sub(show.repetitionAdoptTime) > separationSettleTime || aliveTime.UnixMilli() > show.repetition.NextTime {
		return showlog.Repetition{}
	}
	return show.repetition
}

func (t *Tracker) isOriginSilent(show *trackedShow) bool {
	return !show.missingTime.IsZero() || t.Regions.IsSilent(show.record.Origin.Region)
}

// findObservedDelay is findInferenceDelay for the separation that this gateway has seen.
func (t *Tracker) findObservedDelay(show *trackedShow) (startTime time.Time, delay time.Duration) {
	startTime = show.separation.startTime
	if t.isRemote(show) {
		startTime = t.regionSeparations[show.record.Origin.Region].startTime
	}
	// A return that the origin has stated shows no partition: the probed peers alone may be down.
	hasNews := show.retractionTime.After(startTime) || show.outrankTime.After(startTime.Add(-separationSettleTime))
	if startTime.IsZero() || !hasNews || show.record.Ended {
		return time.Time{}, 0
	}
	elapsed := max(0, show.returnTime.Sub(startTime), show.outrankTime.Sub(startTime))
	return startTime, min(repetitionFactor*elapsed+minInferenceDelay, elapsed+maxInferenceDelay)
}
