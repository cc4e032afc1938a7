// Package client is the viewer SDK. It joins a show and gives the app H.264 frames with their presentation
// times and PCM audio, through network changes, tunnels and relay failures.
//
// A viewer needs a token from the app's backend and the deployment's bootstrap document. The document is
// public and may be days old: ship or cache it, so that a tap needs no HTTPS exchange.
package client

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
)

// Options configures a Viewer. The callbacks named On... run one at a time, and never after Run. They may call any method
// of the Viewer, and must return within a few milliseconds.
type Options struct {
	// Bootstrap is the JSON document from FetchBootstrap.
	Bootstrap []byte
	// Region names the home region. It defaults to that of Pass, and without one to the nearest, which the Viewer
	// measures. The other regions are fallbacks.
	Region string
	Show   string
	// Token is a viewer JWT for Show.
	Token string
	// Pass is the optional JSON document from FetchPass. With it, the first frame takes one round trip instead of two.
	// A pass that has expired or is wrong in any way costs nothing: the Viewer joins with Token alone.
	Pass []byte
	// RefreshToken returns a new token when a join is refused because Token has expired. It runs on its own
	// goroutine, one call at a time, and is called again a second after an error. ctx ends at a Pause, at a change of
	// network, or after 10 s, which double after each timeout. If it is nil, Run returns ErrTokenExpired.
	RefreshToken func(ctx context.Context) (string, error)
	// RefreshBootstrap returns the current bootstrap document when a relay's certificate does not match
	// Bootstrap, as after a rotation of the root key. It runs on its own goroutine, at most once a second. If it
	// is nil, or no document has helped for 10 s, Run returns ErrUntrusted.
	RefreshBootstrap func(ctx context.Context) ([]byte, error)

	// TargetDelay is how long media is buffered, from 100 ms to 3 s. The default of 800 ms hides a relay crash
	// and most network changes. A lower value is closer to live, and hides less. A show's presentation delay replaces it.
	TargetDelay time.Duration
	// MaxBitrate is the initial value for Viewer.SetMaxBitrate.
	MaxBitrate int

	// OnVideo receives video ahead of its presentation time. The app gets its audio from Viewer.ReadAudio.
	OnVideo func(VideoFrame)
	// OnFrame replaces OnVideo and ReadAudio in an app that records the show or decodes Opus itself. It receives
	// both tracks at their presentation times. The speed is then fixed, so the Viewer corrects its delay by skips.
	OnFrame func(Frame)
	OnEvent func(Event)
	// OnShowStateChange receives the show's first known state, and each change.
	OnShowStateChange func(ShowState)
	// OnCue receives each cue once, right after OnVideo or OnFrame has received its frame, or when that is heard.
	OnCue func(Cue)
	// OnGuestsChange receives the show's guests, the oldest first, whenever they change. ReadAudio has their sound even
	// without it. With OnFrame, guests are only reported.
	OnGuestsChange func([]Guest)
	// OnGuestVideo is like OnVideo for the guest with that Show, and in sync with it. Each guest needs a decoder of its own.
	// If it is nil, guests cost only their sound.
	OnGuestVideo func(show string, frame VideoFrame)
}

// Frame is one H.264 access unit or one Opus packet.
type Frame struct {
	IsVideo bool
	// IsKeyframe marks an IDR with its SPS and PPS, and every audio frame. The resolution can change at any
	// video keyframe.
	IsKeyframe bool
	// CaptureTime is on the clock of Viewer.GetServerTime. With simulcast, the first two video frames can have the
	// same time.
	CaptureTime time.Time
	// Data is Annex B for video. It is valid only during the callback.
	Data []byte
}

// EventKind says what an Event reports.
type EventKind string

// The kinds of event.
const (
	// EventJoin is a full handshake that a relay has accepted, which starts a new session.
	EventJoin EventKind = "join"
	// EventRestart means that the session continues on the same relay, usually from a new address.
	EventRestart EventKind = "restart"
	// EventResume means that a ticket moved the session to a relay, under new keys.
	EventResume EventKind = "resume"
	// EventInterrupt starts a recovery. Reason is silence, network_change, path_change, drain, closed or stall.
	EventInterrupt EventKind = "interrupt"
	// EventRefusal reports that a relay did not admit an attempt. Reason is its status, such as redirect,
	// retry_after or no_quorum. The Viewer retries by itself.
	EventRefusal EventKind = "refusal"
	// EventPassIgnored reports in Reason that Options.Pass is malformed, or for another show or an unknown region.
	EventPassIgnored EventKind = "pass_ignored"
	// EventLookupFailure reports in Reason why a DNS name of the bootstrap document did not resolve.
	EventLookupFailure EventKind = "lookup_failure"
	// EventRefreshFailure reports in Reason why a call of RefreshToken or RefreshBootstrap did not help.
	EventRefreshFailure EventKind = "refresh_failure"
	// EventGuestFailure reports in Reason why a guest's session has ended. The Viewer joins again, unless the token is
	// revoked, at its session limit, or expired without RefreshToken.
	EventGuestFailure EventKind = "guest_failure"
	// EventStall means that no frame has arrived for 1.5 to 2 s, because the host is silent or absent, or
	// because of a fault. The Viewer keeps trying, and reports EventStallEnd with the next frame.
	EventStall    EventKind = "stall"
	EventStallEnd EventKind = "stall_end"
	// EventPrepared means that Prepare has got a keyframe. EventPrepareEnd means that it has reached a limit or
	// found no relay, and holds none. Play works in either case.
	EventPrepared   EventKind = "prepared"
	EventPrepareEnd EventKind = "prepare_end"
)

// Event reports a change of the connection.
type Event struct {
	Kind   EventKind
	Reason string
	Relay  netip.AddrPort
	TCP    bool
	// Epoch is 0 after a join, and rises with each resume.
	Epoch uint32
	// Duration is the time from the attempt's first request to its answer.
	Duration   time.Duration
	RetryAfter time.Duration
}

// Statistics are a Viewer's totals and present state.
type Statistics struct {
	// FirstFrameTime is the time from the first request to the first video frame, and WatchTime the time
	// since that frame, without pauses and suspensions.
	FirstFrameTime, WatchTime time.Duration
	// FreezeTime is the sum of the FreezeCount times that the picture stood for over 200 ms, or for
	// longer in a show with a low frame rate. A freeze that has not ended counts after 1.5 s.
	FreezeTime                         time.Duration
	FreezeCount                        int
	VideoFrameCount, ReceivedByteCount uint64
	// LostPacketCount includes the packets whose data was repaired.
	ReceivedPacketCount, LostPacketCount uint64
	JoinCount, RestartCount, ResumeCount int

	// Relay and its Region are zero values while there is no connection.
	Relay  netip.AddrPort
	Region string
	TCP    bool
	RTT    time.Duration
	// BufferDelay is the part of Delay that media spends in the Viewer's buffer.
	BufferDelay time.Duration
	// CaptureTime belongs to the latest displayed frame, and Delay is the time from it to that frame's presentation.
	// While the show has no video, Delay is that of the audio. Both are zero while they are unknown.
	CaptureTime time.Time
	Delay       time.Duration
	// PresentationDelay is the show's common Delay, or 0 if it has none. The Viewer trails by the difference.
	PresentationDelay time.Duration
	// LinkBitrate is the estimated capacity of the downlink in bit/s.
	LinkBitrate int
	// TicketCount is how many resumes the Viewer can attempt without a full handshake.
	TicketCount int
	// IsVideoSuspended means that the relay is overloaded, and sends this Viewer only audio for now. For a guest, it means
	// that no video arrives, for any reason.
	IsVideoSuspended bool
}

// The errors with which Run ends. Test for them with errors.Is. A network failure never ends Run.
var (
	ErrUnauthorized error = viewer.StatusError{Status: control.StatusUnauthorized}
	ErrTokenExpired error = viewer.StatusError{Status: control.StatusTokenExpired}
	ErrRevoked      error = viewer.StatusError{Status: control.StatusRevoked}
	ErrShowEnded    error = viewer.StatusError{Status: control.StatusShowEnded}
	ErrSessionLimit error = viewer.StatusError{Status: control.StatusSessionLimit}
	// ErrUntrusted means that the relays' certificates do not match the bootstrap document. Fetch it again.
	ErrUntrusted = viewer.ErrUntrusted

	errGuestLeft  error = viewer.StatusError{Status: control.StatusGuestLeft}
	errAlreadyRun       = errors.New("a Viewer runs only once")
)
