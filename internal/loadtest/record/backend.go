package record

import "time"

// The constants of a scenario's backend.
const (
	CueLifetime = 30 * time.Second
	// RepeatTime is for how long a call without a 2xx is repeated.
	RepeatTime = 10 * time.Second
	// EventTimeout after a start, an end and the last fault, an event that has not been delivered is lost.
	EventTimeout = 30 * time.Second
)

// Millis is a time on the shared clock. Millions of them must fit into the machines' results.
type Millis int32

// ConvertToMillis rounds down.
func ConvertToMillis(offset time.Duration) Millis { return Millis(offset.Milliseconds()) }

// Duration returns the offset from time 0.
func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

// Backend is what the shop's backend did beside the calls that belong to a Show.
type Backend struct {
	Bans []Call
	// Readings has one Call for all pages of each reading of the viewer counts.
	Readings   []Call
	Deliveries []Delivery
}

// Call is one call of the admin API, with its repetitions.
type Call struct {
	// Elapsed lasts from Start until the 2xx, or until the backend gave up.
	Start, Elapsed Millis
	// FailureCount counts the attempts without a 2xx.
	FailureCount int
	HasGivenUp   bool
	// IsPending is true if the 2xx was 202, with which another region has not confirmed the call.
	IsPending bool
}

// IsConfirmed reports whether the call has taken effect in all regions.
func (c Call) IsConfirmed() bool { return !c.HasGivenUp && !c.IsPending }

// GetEnd returns when the call finished.
func (c Call) GetEnd() time.Duration { return (c.Start + c.Elapsed).Duration() }

// The values of Delivery.Type and Delivery.Reason that checks use.
const (
	EventLive      = "show.live"
	EventEnded     = "show.ended"
	ReasonOperator = "operator"
)

// Delivery is one request to the webhook receiver.
type Delivery struct {
	// Time is its arrival, and Timestamp the event's own time.
	Time, Timestamp Millis
	// ID is a hash of the webhook-id header.
	ID           uint64
	Type, Reason string
	// Show is 0 for an unknown name.
	Show int
}

// PublisherSession is a connection of a show's publisher whose media an origin has acknowledged. Its times are on the
// shared clock.
type PublisherSession struct {
	Origin NodeIndex
	// EndCount is the number of the show's Ends before the session.
	EndCount int
	// StartTime is that of the first media packet.
	StartTime                                   time.Duration
	FirstAcknowledgement, LatestAcknowledgement time.Duration
}

// FiredCue is a cue that a tap has fired.
type FiredCue struct {
	// Index is into Show.Cues, or -1 for an ID that the backend has not posted to the show.
	Index int
	Time  Millis
	// IsAltered is true if its data differed from the post.
	IsAltered bool
}

// CueCheckpoint is a frame that a tap has shown. A tap has one for its first and its last frame, for the last before
// each cue, and for one every few seconds.
type CueCheckpoint struct {
	CaptureTime, ShowTime Millis
	// FiredCount is how many of Tap.Cues had fired with that frame or earlier.
	FiredCount int
}

// GetLastFaultTime returns the latest start or end of a fault within duration, on the shared clock.
func (r *Run) GetLastFaultTime(duration time.Duration) (latest time.Duration) {
	for _, fault := range r.Faults {
		latest = max(latest, fault.SharedStart)
		if fault.End <= duration {
			latest = max(latest, fault.SharedStart+fault.Duration())
		}
	}
	return latest
}
