package record

import (
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/native/control"
)

// Viewer is one emulated device.
type Viewer struct {
	ID     int
	Region int
	// Initial viewers tap during the warm-up. Probes leave at their first frame. A viewer that
	// Abandons vanishes after its first handshake message and is not scored.
	Initial, Pinned, Probe, Abandons, Impatient bool
	// IsAssigned is true if the generator chose the viewer's relay, to keep it on its host.
	IsAssigned bool
	// IsBackground is true if the viewer stopped playing after its join, and only acknowledged its media. The Frames
	// and the Experience of its one tap end there.
	IsBackground bool
	// Links has the viewer's first link, then one entry per new link or carrier NAT address.
	Links []LinkUse
	// Taps has one entry per show that the viewer asked for. An impatient viewer's repeated joins
	// are attempts of one tap.
	Taps        []*Tap
	Disruptions []Disruption
	// OfflinePeriods lists the churn gaps, tunnels and suspends.
	OfflinePeriods []Interval
	Observation
}

// LinkUse says which link a viewer used from Start on.
type LinkUse struct {
	Start time.Duration
	// Link is an index into Scenario.Links.
	Link        int
	RTT, Jitter time.Duration
	// DownKbps is 0 for an unlimited rate.
	DownKbps float64
	// CGNATRank is the popularity rank of the carrier NAT address, or 0 without one.
	CGNATRank int
}

// EndReason says why a tap ended.
type EndReason uint8

// The reasons for the end of a tap.
const (
	EndOfRun EndReason = iota
	EndLeft
	EndLeftSilently
	EndSwiped // Also by a raid, or by the end of the show.
	EndGaveUp
	EndAbandoned
)

// Tap is one viewer's request for one show, and the playback that followed.
type Tap struct {
	// Time is when the tap was scheduled, however late the generator executed it.
	Time time.Duration
	Show int
	// Cause is "raid" or "show_end" if that made the viewer tap, and otherwise empty.
	Cause string
	// ColdShow is true if the show had no other viewer in the region at Time.
	ColdShow  bool
	EndTime   time.Duration
	EndReason EndReason
	// Error is the SDK's terminal error, after which the viewer stays without video, or the error of a
	// WHEP viewer's latest POST.
	Error    string
	Attempts []Attempt
	// LacksPass means that the backend asked for a pass, and had none in time.
	LacksPass bool
	// RoundTripCount is how many round trips an SDK viewer's first frame had to wait for, or 0.
	RoundTripCount int
	// Frames lists the rendered video frames that had the right content and were decodable.
	Frames Frames
	// TopRenditionTime is when the first frame of the highest rendition appeared, or Never.
	TopRenditionTime time.Duration
	// Cues and CueCheckpoints are in order, and empty in a scenario without cues.
	Cues           []FiredCue
	CueCheckpoints []CueCheckpoint
	// Experience is what the screen and the audio device showed. It includes the host's silences.
	Experience experience.Result
	// CorruptFrameCount counts frames with wrong content or of another show. UndecodableFrameCount
	// counts frames that followed neither their predecessor nor were keyframes.
	CorruptFrameCount, UndecodableFrameCount int
	// DownlinkBytes counts the UDP or TCP payload that relays sent toward the viewer for this tap from
	// time 0 to duration_s, before emulated loss, and also after the viewer left. It has one entry per
	// second from FirstDownlinkSecond on.
	DownlinkBytes []uint32
}

// FirstDownlinkSecond returns the start of the second that DownlinkBytes[0] covers.
func (t *Tap) FirstDownlinkSecond() time.Duration { return max(t.Time, 0).Truncate(time.Second) }

// AddDownlinkBytes counts a packet that a relay sent at now.
func (t *Tap) AddDownlinkBytes(now time.Duration, size int) {
	index := int(max(now-t.FirstDownlinkSecond(), 0) / time.Second)
	for len(t.DownlinkBytes) <= index {
		t.DownlinkBytes = append(t.DownlinkBytes, 0)
	}
	t.DownlinkBytes[index] += uint32(size)
}

// AttemptKind is a way to connect.
type AttemptKind uint8

// The kinds of attempt. AttemptJoin is a full handshake.
const (
	AttemptJoin AttemptKind = iota
	AttemptResume
	AttemptRestart
)

// Outcome is the answer to an attempt.
type Outcome uint8

// The outcomes of an attempt.
const (
	Unanswered Outcome = iota
	Admitted
	Redirected
	// Refused is a refusal for lack of capacity.
	Refused
	// Rejected is any other error. Attempt.Status names it.
	Rejected
)

// Attempt is one join, resume or restart at one relay, with all its retransmissions. Its times are
// those on the viewer's side of the link.
type Attempt struct {
	Kind  AttemptKind
	Relay NodeIndex
	// StartTime and LastSendTime are the first and the latest request. A client stops sending when
	// another attempt has succeeded, so a hedged attempt can stay Unanswered for that reason.
	StartTime, LastSendTime time.Duration
	// FirstReplyTime is the first reply of any kind, such as a join's server flight, or Never.
	FirstReplyTime time.Duration
	// AnswerTime is Never if the Outcome is Unanswered.
	AnswerTime time.Duration
	Outcome    Outcome
	Status     control.Status
	RetryAfter time.Duration
	// Ignored means that the link delivered an SDK request and the relay sent no reply until the tap's
	// end, even after the client had canceled the attempt.
	Ignored bool
	// Connection is 0 until a relay has named it.
	Connection control.ConnectionID
	// Session and Epoch name the ticket of a resume.
	Session ids.SessionID
	Epoch   ids.Epoch
	// RoundTripCount is the longest chain of request and reply from the first request to the first
	// media packet of a resume or restart. It is 0 if the relay sent none. Keepalives do not count.
	RoundTripCount int
	// StartsIdle means that the relay began with a keepalive in the first round trip.
	StartsIdle bool
	// HasCaptureGap means that RoundTripCount is only an upper bound, because the generator's socket dropped datagrams
	// between the request and the first media packet that it captured.
	HasCaptureGap bool
}

// Disruption is a churn event or a fault that hit one viewer: its link, its relay or its show's host.
type Disruption struct {
	// Cause is a churn kind, a fault kind or "host_start".
	Cause string
	Start time.Duration
	// RecoveryStart is when recovery_ms begins: the link's return, a flap's last switch, the host's
	// return, or Start for a relay fault. It is Never, or beyond the run, if that did not happen.
	RecoveryStart time.Duration
	// End is when a fault of nodes was lifted. An event without it ends at RecoveryStart.
	End time.Duration
	// Offline is true if the viewer had no working link from Start to RecoveryStart.
	Offline bool
	// Upstream is true if the fault hit a relay that feeds the viewer's relay.
	Upstream bool
}
