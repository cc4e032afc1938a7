package audience

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

func (v *viewer) scheduleSwipe(tapTime time.Time) {
	swipeTime := tapTime.Add(v.Scenario.Audience.SwipeAfterS.DrawSeconds(v.random))
	show, tapCount := 0, len(v.record.Taps)
	if v.drawsPreparation() && swipeTime.Before(v.endTime) {
		v.schedule(swipeTime.Add(-min(preparationLead, swipeTime.Sub(tapTime))), func(now time.Time) {
			if !v.hasLeftEndedShow(tapCount) {
				show = v.drawNextShow(v.getOffset(swipeTime))
				v.prepareShow(now, show)
			}
		})
	}
	v.scheduleScored(swipeTime, func(now time.Time) {
		if v.hasLeftEndedShow(tapCount) {
			return
		}
		// A raid may have brought the viewer to the prepared show.
		if show == 0 || show == v.show {
			show = v.drawNextShow(v.getOffset(swipeTime))
		}
		v.switchShow(now, swipeTime, show)
		v.scheduleSwipe(swipeTime)
	})
}

// hasLeftEndedShow reports whether the end of a show has made the viewer tap after its first tapCount taps.
func (v *viewer) hasLeftEndedShow(tapCount int) bool {
	for _, tap := range v.record.Taps[tapCount:] {
		if tap.Cause == scenario.ShowEnd {
			return true
		}
	}
	return false
}

// drawNextShow returns another show that allows a tap at tapTime, if there is one.
func (v *viewer) drawNextShow(tapTime time.Duration) int {
	const maxDrawCount = 1000
	for range maxDrawCount {
		if drawn := v.population.shows.drawIndex(v.random) + 1; drawn != v.show && v.getEndTimes(drawn).AllowsTap(tapTime) {
			return drawn
		}
	}
	// A show that has all the popularity is followed by the next in rank. Show 1 never ends.
	if next := v.show%v.Scale.Shows + 1; v.getEndTimes(next).AllowsTap(tapTime) {
		return next
	}
	return 1
}

func (a *Audience) getEndTimes(show int) scenario.EndTimes {
	if len(a.ShowEnds) == 0 {
		return nil
	}
	return a.ShowEnds[show-1]
}

// scheduleShowEnd makes the viewer tap another show if its tap lasts until the backend ends the show.
func (v *viewer) scheduleShowEnd() {
	tap := v.tap
	for _, offset := range v.getEndTimes(v.show) {
		if offset < tap.Time {
			continue
		}
		endTime := v.clock.ConvertToLocal(offset)
		v.scheduleScored(endTime, func(now time.Time) {
			if v.tap != tap {
				return
			}
			v.switchShow(now, endTime, v.drawNextShow(offset))
			v.tap.Cause = scenario.ShowEnd
			if v.isSwiper {
				v.scheduleSwipe(endTime)
			}
		})
		return
	}
}

// renewRevokedTokens replaces the tokens that were signed before the run, if an end of the show has revoked them since.
func (v *viewer) renewRevokedTokens() {
	if endTimes := v.getEndTimes(v.show); len(endTimes) > 0 && endTimes[0] < v.firstTapTime {
		v.token, v.firstPassToken = v.signViewerToken(v.show), ""
	}
}
