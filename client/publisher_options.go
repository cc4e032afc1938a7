package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

const (
	maxLayerCount = int(media.LastVideoTrack - media.FirstVideoTrack + 1)
	// Layer.MaxBitrate is within these bounds, which catch a value in kbit/s.
	minLayerBitrate, maxLayerBitrate = 30_000, 50_000_000
	// defaultMinBitrate is that of the first layer, which never pauses.
	defaultMinBitrate = 100_000
)

// PublisherOptions configures a Publisher. The callbacks named On... run one at a time, between the start and the end of
// Run. They may call any method of the Publisher, and must return within a few milliseconds.
type PublisherOptions struct {
	// Gateways are the URLs of the deployment's gateways, the nearest first. Those of other regions are fallbacks.
	Gateways []string
	Show     string
	// Token is a publisher JWT for Show. A running show outlasts it.
	Token string
	// RefreshToken returns a new token when a gateway refuses Token as expired. It is called again a second after an
	// error. ctx ends at a change of network, or after 10 s, which double after each timeout. If it is nil, Run returns
	// ErrTokenExpired.
	RefreshToken func(ctx context.Context) (string, error)

	// Layers are up to four renditions of one picture, the smallest first. It is empty in a show without video.
	Layers   []Layer
	HasAudio bool
	// IsStandby sends a feed that viewers get only while the show has no other.
	IsStandby bool
	// MaxPacketSize is the largest RTP packet before encryption. The default is 1,200 bytes.
	MaxPacketSize int

	// OnTargetBitrate receives the bits per second for each layer's encoder, at most 10 times a second. 0 pauses a
	// layer. If it is nil, the encoders count as fixed: all layers are sent, and up to 2 s of video wait for the uplink.
	OnTargetBitrate func(bitrates []int)
	// OnKeyframeRequest asks for an IDR frame of a layer. It is repeated every 500 ms while that layer's frames are useless.
	OnKeyframeRequest func(layer int)
	// OnStateChange receives each change of state, and each further failed attempt. err is the cause, or nil.
	OnStateChange func(state PublisherState, err error)
	// OnCue receives each cue once, as soon as the origin has written it into the show. Its CaptureTime is zero.
	OnCue func(Cue)
	// OnParticipantsChange receives the other people in the show whenever they change: the host, if this is a guest, and then
	// the guests, the oldest first. Unless it is nil, Publisher.ReadAudio has their sound.
	OnParticipantsChange func([]Guest)
	// OnParticipantVideo is like Options.OnGuestVideo. It requires OnParticipantsChange.
	OnParticipantVideo func(show string, frame VideoFrame)
	// Logger, if set, receives the sessions and their failures.
	Logger *slog.Logger
}

// Layer describes one video encoder, in bits per second. Only OnTargetBitrate needs the values.
type Layer struct {
	MaxBitrate int
	// MinBitrate is the least target. A layer pauses if the uplink has no room for it, except the first. The default is
	// half of MaxBitrate, and for the first layer at most 100,000.
	MinBitrate int
}

// PublisherState is the stage of a Publisher.
type PublisherState string

// The states of a Publisher.
const (
	// PublisherIdle precedes Run.
	PublisherIdle       PublisherState = "idle"
	PublisherConnecting PublisherState = "connecting"
	// PublisherLive means that an origin takes the frames. In all other states, they are discarded.
	PublisherLive         PublisherState = "live"
	PublisherReconnecting PublisherState = "reconnecting"
	// PublisherEnded comes with the result of Run.
	PublisherEnded PublisherState = "ended"
)

// PublisherStatistics are a Publisher's totals and present state.
type PublisherStatistics struct {
	State PublisherState
	// SessionCount counts the connections that have gone live.
	SessionCount  int
	SentByteCount uint64
	// DiscardedFrameCount counts the video frames that had no room on the uplink.
	DiscardedFrameCount uint64
	// Region and RTT are those of the latest session.
	Region string
	RTT    time.Duration
	// UplinkBitrate is the estimate in bit/s, up to twice the layers' MaxBitrate. It is 0 without OnTargetBitrate.
	UplinkBitrate int
}

// The errors with which Publisher.Run ends, besides ErrUnauthorized, ErrTokenExpired, ErrRevoked and ErrShowEnded.
var (
	// ErrReplaced means that a later publisher has taken the show.
	ErrReplaced = publisher.ErrReplaced
	// ErrUnsuitableMedia means that the origin has refused an encoder setting, which the error's text names.
	ErrUnsuitableMedia = publisher.ErrUnsuitableMedia
	// ErrGuestRefused means that the token's parent has four guests already, or that a guest would have guests.
	ErrGuestRefused = publisher.ErrGuestRefused
	// ErrUnreachable means that the first offer has reached no gateway. Later network failures never end Run.
	ErrUnreachable = errors.New("unreachable")
)

var publisherErrors = map[error]error{
	publisher.ErrUnauthorized: ErrUnauthorized, publisher.ErrTokenExpired: ErrTokenExpired, publisher.ErrRevoked: ErrRevoked,
	publisher.ErrShowEnded: ErrShowEnded, publisher.ErrReplaced: ErrReplaced, publisher.ErrUnsuitableMedia: ErrUnsuitableMedia,
	publisher.ErrGuestRefused: ErrGuestRefused,
}

// endError has the text of its cause, and also matches reason.
type endError struct{ cause, reason error }

func (e endError) Error() string   { return e.cause.Error() }
func (e endError) Unwrap() []error { return []error{e.cause, e.reason} }

func addEndReason(err error) error {
	if reason := publisherErrors[publisher.ClassifyEnd(err)]; reason != nil {
		return endError{err, reason}
	}
	if _, isTransportError := errors.AsType[*url.Error](err); isTransportError {
		return endError{err, ErrUnreachable}
	}
	return err
}

func (o *PublisherOptions) validate() error {
	if _, err := NewGateways(nil, o.Gateways...); err != nil {
		return err
	}
	if len(o.Layers) > maxLayerCount || len(o.Layers) == 0 && !o.HasAudio {
		return fmt.Errorf("got %d layers, expected 1 to %d, or none with HasAudio", len(o.Layers), maxLayerCount)
	}
	if o.OnParticipantVideo != nil && o.OnParticipantsChange == nil {
		return errors.New("OnParticipantVideo is set, expected OnParticipantsChange too")
	}
	if size := o.MaxPacketSize; size != 0 && (size < rtpmedia.MinHostPacketSize || size > rtpmedia.MaxHostPacketSize) {
		return fmt.Errorf("the packet size MaxPacketSize is %d bytes, expected %d to %d", size, rtpmedia.MinHostPacketSize, rtpmedia.MaxHostPacketSize)
	}
	return ids.ValidateShowName(o.Show)
}

func (o *PublisherOptions) listBitrateRanges() (ranges []publisher.BitrateRange, err error) {
	for index, layer := range o.Layers {
		defaultMin := layer.MaxBitrate / 2
		if index == 0 {
			defaultMin = min(defaultMin, defaultMinBitrate)
		}
		switch {
		case layer.MaxBitrate < minLayerBitrate || layer.MaxBitrate > maxLayerBitrate:
			return nil, fmt.Errorf("layer %d: MaxBitrate is %d, expected %d to %d bit/s", index, layer.MaxBitrate, minLayerBitrate, maxLayerBitrate)
		case layer.MinBitrate < 0 || layer.MinBitrate > layer.MaxBitrate:
			return nil, fmt.Errorf("layer %d: MinBitrate is %d, expected 0 to MaxBitrate", index, layer.MinBitrate)
		case index > 0 && layer.MaxBitrate < o.Layers[index-1].MaxBitrate:
			return nil, fmt.Errorf("layer %d: MaxBitrate is below that of layer %d, expected the smallest layer first", index, index-1)
		}
		ranges = append(ranges, publisher.BitrateRange{Min: cmp.Or(layer.MinBitrate, defaultMin), Max: layer.MaxBitrate})
	}
	return ranges, nil
}
