package audit

import (
	"slices"
	"sort"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

const (
	// A frame must follow a cue if it was captured cueDelay after the cue's 2xx, and appears expiryMargin before its expiry.
	cueDelay     = 2 * time.Second
	expiryMargin = time.Second
	// absenceTimeout is the time without media after which a show may end by itself.
	absenceTimeout = time.Minute
)

func (s *Safety) checkCues(run *record.Run) {
	for _, viewer := range run.Viewers {
		for _, tap := range viewer.Taps {
			for _, fired := range tap.Cues {
				s.cueDiffers.CheckedCount++
				if fired.IsAltered {
					s.cueDiffers.addViolations(1, "viewer %d fired cue %d of show %d with other data than its post", viewer.ID, fired.Index, tap.Show)
				}
			}
			if len(tap.CueCheckpoints) > 0 {
				s.checkCheckpoints(viewer.ID, tap, run.Shows[tap.Show-1].Cues)
			}
		}
	}
}

// checkCheckpoints counts each lost cue once per tap. All cues of a show have one key, so only the latest that a frame
// must follow counts.
func (s *Safety) checkCheckpoints(viewerID int, tap *record.Tap, posts []record.Call) {
	lostIndex := -1
	for _, frame := range tap.CueCheckpoints {
		index := sort.Search(len(posts), func(index int) bool { return posts[index].GetEnd()+cueDelay > frame.CaptureTime.Duration() }) - 1
		for index >= 0 && !posts[index].IsConfirmed() {
			index--
		}
		// The expiry counts from an attempt that may have been the first.
		if index < 0 || frame.ShowTime.Duration() > posts[index].Start.Duration()+record.CueLifetime-expiryMargin {
			continue
		}
		s.cueLost.CheckedCount++
		hasFired := slices.ContainsFunc(tap.Cues[:frame.FiredCount], func(fired record.FiredCue) bool {
			// An earlier post without a 2xx can have taken effect after this one.
			return fired.Index >= index || fired.Index >= 0 && posts[fired.Index].HasGivenUp && fired.Time >= posts[index].Start
		})
		if !hasFired && index != lostIndex {
			lostIndex = index
			s.cueLost.addViolations(1, "viewer %d showed a frame of show %d from %v at %v without cue %d, which was confirmed at %v",
				viewerID, tap.Show, frame.CaptureTime.Duration(), frame.ShowTime.Duration(), index, posts[index].GetEnd())
		}
	}
}

// checkEvents checks nothing if a machine's result is missing, because its receiver had some of the events.
func (s *Safety) checkEvents(run *record.Run) {
	if slices.ContainsFunc(run.Hosts, func(host record.Host) bool { return host.IsMissing }) {
		return
	}
	lastFaultTime := run.GetLastFaultTime(scenario.FromSeconds(run.Scenario.DurationS))
	for _, event := range run.ListExpectedEvents() {
		s.eventLost.CheckedCount++
		if deadline := event.GetDeadline(lastFaultTime); event.DeliveryTime > deadline {
			s.eventLost.addViolations(1, "show %d had no %s for %v by %v", event.Show, event.Type, event.Time.Round(time.Millisecond), deadline.Round(time.Millisecond))
		}
	}
	isChecked := map[uint64]bool{}
	for _, delivery := range run.Backend.Deliveries {
		if delivery.Type != record.EventEnded || delivery.Show == 0 || isChecked[delivery.ID] {
			continue
		}
		isChecked[delivery.ID] = true
		s.falseEnd.CheckedCount++
		if endTime := delivery.Timestamp.Duration(); wasLive(&run.Shows[delivery.Show-1], endTime) {
			s.falseEnd.addViolations(1, "show %d ended at %v with the reason %q", delivery.Show, endTime, delivery.Reason)
		}
	}
}

// wasLive reports whether an origin acknowledged the show's media in the absenceTimeout before moment, in a session
// that the backend had not begun to end by then.
func wasLive(show *record.Show, moment time.Duration) bool {
	return slices.ContainsFunc(show.Sessions, func(session record.PublisherSession) bool {
		isEnded := session.EndCount < len(show.Ends) && show.Ends[session.EndCount].Start.Duration() <= moment+record.TimestampTolerance
		// A restart can follow the end's last attempt by less than the tolerance.
		isRestart := session.EndCount > 0 && moment < session.StartTime+record.TimestampTolerance
		return !isEnded && !isRestart && session.StartTime <= moment &&
			session.LatestAcknowledgement > moment-absenceTimeout+record.TimestampTolerance
	})
}
