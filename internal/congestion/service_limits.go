package congestion

import (
	"cmp"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// ServiceLimits is how an overloaded relay reduces its work for one viewer. The zero value reduces nothing.
// Bitrates are in bits per second.
type ServiceLimits struct {
	// UsesLargeBatches trades delay for fewer sends, and stops optional work.
	UsesLargeBatches bool
	// MaxBitrate, unless it is 0, caps the rendition from its next keyframe.
	MaxBitrate int
	// SuspensionBitrate, unless it is 0, suspends video at once while the rendition exceeds it.
	SuspensionBitrate int
	// MaxSpeed, unless it is 0, caps the pacing rate at that multiple of the rendition's bitrate plus BaseBitrate.
	MaxSpeed float64
}

// BaseBitrate is what a viewer gets beside its video frames: usual audio, and headers.
const BaseBitrate = 150_000

// ComputeMaxRate returns the bytes per second that MaxSpeed allows a viewer of track, where 0 is no cap.
func (l ServiceLimits) ComputeMaxRate(stream *media.Stream, track media.Track) float64 {
	return l.MaxSpeed * float64(EstimateBitrate(stream, track)+BaseBitrate) / 8
}

// SuspendsTrack reports whether the video of track must not be sent.
func (l ServiceLimits) SuspendsTrack(stream *media.Stream, track media.Track) bool {
	return l.SuspensionBitrate != 0 && EstimateBitrate(stream, track) > l.SuspensionBitrate
}

// CapBitrate returns the lower of MaxBitrate and maxBitrate, where 0 is no cap.
func (l ServiceLimits) CapBitrate(maxBitrate int) int {
	return min(cmp.Or(l.MaxBitrate, maxBitrate), cmp.Or(maxBitrate, l.MaxBitrate))
}

// RaisesCap reports whether l allows a higher rendition than previous. The viewer's RenditionPolicy must then start
// over, because it has taken the cap's downgrade for a slow link.
func (l ServiceLimits) RaisesCap(previous ServiceLimits) bool {
	return l.CapBitrate(previous.MaxBitrate) != l.MaxBitrate
}

// ViewerLoad is what a sender tells its relay about one viewer. Bitrates are in bits per second.
type ViewerLoad struct {
	// SentByteCount is the total since the sender's start.
	SentByteCount uint64
	Delivery      Delivery
	// Track is the rendition that is being sent or is suspended, or 0.
	Track media.Track
	// MaxBitrate is the highest rendition that the path and the app allow.
	MaxBitrate int
	// Lateness is how far the oldest unsent video frame trails the newest one, but at most the time since its arrival:
	// the backlog of a feed that resumes says nothing about the relay.
	Lateness time.Duration
	// IsSettled is false during a start's backlog and an outage, where Lateness says nothing about the relay.
	IsSettled bool
	// IsCongested means that the path has recently made the sender back off.
	IsCongested bool
	IsSuspended bool
}
