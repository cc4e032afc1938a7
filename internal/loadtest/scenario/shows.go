package scenario

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// RestartDelay is the time from a show's end until it starts again.
	RestartDelay = 5 * time.Second
	// Taps skip a show from endLead before its end, so that no join is cut short, until restartMargin after its restart.
	endLead       = 3 * time.Second
	restartMargin = time.Second
	// maxSmallShowViewers is the expected audience below which a show is in CohortSmallShow.
	maxSmallShowViewers = 10
)

// EndTimes lists when the backend ends one show, in ascending order.
type EndTimes []time.Duration

// DrawEndTimes draws the ends of the show with rank from time 0 to duration_s.
func (s *Scenario) DrawEndTimes(rank int, random *rand.Rand) (times EndTimes) {
	perSecond := s.Backend.RestartPctPerMin / 100 / 60
	if rank == 1 || perSecond == 0 {
		return nil
	}
	earliestS := 0.0
	if startS := s.FindEncoder(rank).StartsAtS; startS != nil {
		earliestS = *startS + restartMargin.Seconds()
	}
	// An end that falls into the previous restart is postponed, which keeps the rate.
	for drawnS := random.ExpFloat64() / perSecond; ; drawnS += random.ExpFloat64() / perSecond {
		endS := max(drawnS, earliestS)
		if endS >= s.DurationS {
			return times
		}
		times = append(times, FromSeconds(endS))
		earliestS = endS + (RestartDelay + restartMargin).Seconds()
	}
}

// AllowsTap reports whether a viewer may tap the show at tapTime.
func (t EndTimes) AllowsTap(tapTime time.Duration) bool {
	return !slices.ContainsFunc(t, func(end time.Duration) bool {
		return end-endLead <= tapTime && tapTime < end+RestartDelay+restartMargin
	})
}

// IsEnded reports whether offset lies between an end of the show and its restart.
func (t EndTimes) IsEnded(offset time.Duration) bool {
	return slices.ContainsFunc(t, func(end time.Duration) bool { return end <= offset && offset < end+RestartDelay })
}

// ListSmallShows reports for each show whether its expected audience in all regions is below maxSmallShowViewers. The
// audience is the initial viewers and the arrivals that are no probes.
func (s *Scenario) ListSmallShows(scale Scale) []bool {
	viewerCounts, drawingCount := make([]float64, scale.Shows), float64(scale.InitialViewers)
	for _, arrival := range s.Arrivals {
		count := (arrival.WindowS[1] - arrival.WindowS[0]) * arrival.Rate * scale.JoinsPerS * (1 - scale.ProbeShare)
		if arrival.Show == 0 {
			drawingCount += count
		} else {
			viewerCounts[arrival.Show-1] += count
		}
	}
	weights := s.Audience.GetShowWeights(scale.Shows)
	isSmall, weightSum := make([]bool, scale.Shows), sumShares(weights)
	for index, weight := range weights {
		isSmall[index] = viewerCounts[index]+drawingCount*weight/weightSum < maxSmallShowViewers
	}
	return isSmall
}

// EstimatePacketRate returns about how many packets a second one of the encoder's publishers sends.
func (e *Encoder) EstimatePacketRate() (perSecond float64) {
	const audioPacketsPerSecond = 50
	if !e.AudioKbps.IsZero() {
		perSecond = audioPacketsPerSecond
	}
	for _, rendition := range append([]Rendition{{Kbps: e.Kbps}}, e.Renditions...) {
		perSecond += max(e.FPS, rendition.Kbps[1]*1000/8/float64(e.PacketBytes))
	}
	return perSecond
}
