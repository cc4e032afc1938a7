package receiver

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/playout"
)

// This file lets a guest's Receiver share a link and a screen with that of the host.

// Presentation says which capture time is presented when.
type Presentation struct {
	// At LocalTime, the clock of the capture times read RelayTime, and the presentation trailed it by Delay.
	LocalTime, RelayTime time.Time
	Delay                time.Duration
}

// GetPresentation returns false unless the Receiver plays, and knows the relay's clock.
func (r *Receiver) GetPresentation(now time.Time) (presentation Presentation, isKnown bool) {
	relayTime, _ := r.ConvertToRelayTime(now)
	delay, isKnown := r.player.GetCaptureDelay()
	return Presentation{now, relayTime, delay}, isKnown
}

// FollowPresentation replaces the show's deadline and the Policy's delay with the Presentation of another Receiver.
func (r *Receiver) FollowPresentation(leader Presentation) {
	if r.leaderTiming == nil {
		r.leaderTiming = &playout.Timing{}
	}
	r.leaderTiming.ClockOffset = time.Duration(leader.RelayTime.UnixNano()) - leader.LocalTime.Sub(r.origin)
	r.leaderTiming.PresentationDelay = max(leader.Delay, time.Millisecond)
}

// SetStrictMaxBitrate is like SetMaxBitrate, but the sender leaves out the video if all renditions exceed bitsPerSecond.
func (r *Receiver) SetStrictMaxBitrate(bitsPerSecond int) {
	previous := r.maxBitrate
	r.maxBitrate = -max(bitsPerSecond, 1)
	if (previous == -1) != (r.maxBitrate == -1) {
		r.reporter.scheduleReport(r.reporter.reportTime + minReportInterval)
	}
}
