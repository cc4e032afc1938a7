package webhook

import (
	"cmp"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// The other side of a partition may have sent the events of a later generation, and may never return. So an operator's
// end takes its own time as the sequence base if a partition was possible. It never takes a later time, which would
// hide the next show. Otherwise it stays within maxEndOffset of the generation, which is correct whatever the origin's
// clock.

// maxEndOffset exceeds the seconds in which a gateway notices a partition. It is far below the margin by which an origin
// exceeds the previous generation.
const maxEndOffset = 120

// updateSilenceTime maintains Tracker.silenceTime.
func (t *Tracker) updateSilenceTime(now time.Time) {
	isSilent := t.Contact.HasLostGateway() || t.HasRestoredGatewayDeparture()
	for region := range t.Regions.PeerRegions {
		isSilent = isSilent || t.Regions.IsSilent(region)
	}
	if isSilent {
		t.silenceTime = cmp.Or(t.silenceTime, now)
	} else {
		t.silenceTime = time.Time{}
	}
}

// wasEndedDuringSilence includes an operator's end that preceded the detection of the present silence.
func (t *Tracker) wasEndedDuringSilence(show string) bool {
	return !t.silenceTime.IsZero() && t.FindEndTime(show).After(t.silenceTime.Add(-separationSettleTime))
}

// findEndBase returns the time of the operator's latest end of show as a sequence base, or 0.
func (t *Tracker) findEndBase(show string) media.Generation {
	return media.Generation(max(0, t.FindEndTime(show).UnixMilli()))
}

// findEndOffset maps the second of the operator's latest end of show to a number from 1 to maxEndOffset. The ends on
// the two sides of a partition that neither has noticed thus get different sequences.
func (t *Tracker) findEndOffset(show string) media.Generation {
	return 1 + t.findEndBase(show)/1000%maxEndOffset
}

// restoreEndedShows tracks each ended show again whose latest event has a lower base than an operator's end during
// the present silence.
func (t *Tracker) restoreEndedShows(now time.Time) {
	if t.silenceTime.IsZero() {
		return
	}
	for _, name := range t.Log.ListShows() {
		if !t.wasEndedDuringSilence(name) {
			continue
		}
		if latest := t.Log.FindLatestEvent(now, name); latest != nil && latest.SequenceBase() < t.findEndBase(name) {
			t.getOrCreateShow(now, name).messageTime = now
		}
	}
}

// pickBaseOfPastEnd returns the sequence base of an operator's end that is reported only after the next show's start.
// It differs from generation, with which a gateway of an earlier release may have sent another timestamp.
func pickBaseOfPastEnd(endTime time.Time, generation, nextGeneration media.Generation) media.Generation {
	if base := media.Generation(max(0, endTime.UnixMilli())); generation < base && base < nextGeneration {
		return base
	}
	return nextGeneration - 1
}
