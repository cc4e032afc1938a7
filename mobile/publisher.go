package mobile

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/liverelay/liverelay/client"
)

// The states that PublisherListener.OnStateChange reports. client.PublisherState describes them.
const (
	PublisherConnecting   = string(client.PublisherConnecting)
	PublisherLive         = string(client.PublisherLive)
	PublisherReconnecting = string(client.PublisherReconnecting)
)

// The reasons that only PublisherListener.OnStop reports.
const (
	StopReplaced        = "replaced"
	StopUnsuitableMedia = "unsuitable_media"
	StopUnreachable     = "unreachable"
	StopGuestRefused    = "guest_refused"
)

var publisherStopReasons = map[error]string{
	client.ErrReplaced: StopReplaced, client.ErrUnsuitableMedia: StopUnsuitableMedia, client.ErrUnreachable: StopUnreachable,
	client.ErrGuestRefused: StopGuestRefused,
}

// PublisherListener controls the app's encoders. It is called one call at a time and never on the main thread, and its
// methods must return within a few milliseconds.
type PublisherListener interface {
	// OnTargetBitrate receives the bits per second for one layer's encoder. 0 pauses the layer.
	OnTargetBitrate(layer, bitrate int)
	// OnKeyframeRequest asks for an IDR frame of a layer.
	OnKeyframeRequest(layer int)
	// OnStateChange receives one of the Publisher constants. message is the cause of a failed attempt, or empty.
	OnStateChange(state, message string)
	// OnStop is the last call. reason is one of the Stop constants.
	OnStop(reason, message string)
}

// PublisherOptions configures a Publisher. The fields are those of client.PublisherOptions.
type PublisherOptions struct {
	// Gateways are URLs, separated by spaces and the nearest first.
	Gateways, Show, Token string
	HasAudio, IsStandby   bool
	// TokenSource, which fetches a publisher token here, and CueListener may be null.
	TokenSource TokenSource
	CueListener CueListener
	// ParticipantListener may be null. Otherwise Publisher.ReadAudio has the sound of the other participants, and
	// ParticipantVideoSink, unless it is null, their pictures.
	ParticipantListener  GuestListener
	ParticipantVideoSink GuestVideoSink

	layers []client.Layer
}

// AddLayer adds a video rendition, the smallest first. A minBitrate of 0 selects the default of client.Layer.
func (o *PublisherOptions) AddLayer(minBitrate, maxBitrate int) {
	o.layers = append(o.layers, client.Layer{MinBitrate: minBitrate, MaxBitrate: maxBitrate})
}

// PublisherStatistics is a snapshot of client.PublisherStatistics.
type PublisherStatistics struct {
	State, Region                                       string
	SessionCount, UplinkBitrate                         int
	SentByteCount, DiscardedFrameCount, RoundTripMillis int64
}

// Publisher sends one show. Any thread may call its methods, and none blocks.
type Publisher struct {
	publisher *client.Publisher
	cancel    context.CancelFunc
}

// StartPublisher goes live in the background.
func StartPublisher(options *PublisherOptions, listener PublisherListener) (*Publisher, error) {
	if options == nil || listener == nil {
		return nil, errors.New("options and listener must not be null")
	}
	publisher, err := client.NewPublisher(convertPublisherOptions(options, listener))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		err := publisher.Run(ctx)
		reason, message := describeStop(err)
		for target, publisherReason := range publisherStopReasons {
			if errors.Is(err, target) {
				reason = publisherReason
			}
		}
		listener.OnStop(reason, message)
	}()
	return &Publisher{publisher, cancel}, nil
}

func convertPublisherOptions(options *PublisherOptions, listener PublisherListener) client.PublisherOptions {
	var previousBitrates []int
	converted := client.PublisherOptions{
		Gateways: strings.Fields(options.Gateways), Show: options.Show, Token: options.Token,
		Layers: options.layers, HasAudio: options.HasAudio, IsStandby: options.IsStandby,
		OnKeyframeRequest:    listener.OnKeyframeRequest,
		OnParticipantsChange: convertGuestListener(options.ParticipantListener),
		OnParticipantVideo:   convertGuestSink(options.ParticipantVideoSink),
		OnTargetBitrate: func(bitrates []int) {
			for layer, bitrate := range bitrates {
				if previousBitrates == nil || bitrate != previousBitrates[layer] {
					listener.OnTargetBitrate(layer, bitrate)
				}
			}
			previousBitrates = bitrates
		},
		OnStateChange: func(state client.PublisherState, err error) {
			if _, message := describeStop(err); state != client.PublisherEnded {
				listener.OnStateChange(string(state), message)
			}
		},
	}
	if source := options.TokenSource; source != nil {
		converted.RefreshToken = func(ctx context.Context) (string, error) { return callSource(ctx, source.FetchToken) }
	}
	if cueListener := options.CueListener; cueListener != nil {
		var viewerOptions client.Options
		connectShowListener(&viewerOptions, nil, cueListener)
		converted.OnCue = viewerOptions.OnCue
	}
	return converted
}

// WriteVideo sends one H.264 access unit in Annex B, as client.Publisher.WriteVideo does.
func (p *Publisher) WriteVideo(layer int, data []byte, captureTimeMicros int64) error {
	return p.publisher.WriteVideo(layer, data, time.Duration(captureTimeMicros)*time.Microsecond)
}

// WriteAudio sends one 48 kHz Opus packet, whose time is on the clock of the video.
func (p *Publisher) WriteAudio(data []byte, captureTimeMicros int64) error {
	return p.publisher.WriteAudio(data, time.Duration(captureTimeMicros)*time.Microsecond)
}

// NotifyNetworkChange reports that the default network has changed.
func (p *Publisher) NotifyNetworkChange() { p.publisher.NotifyNetworkChange() }

// Stop leaves the show. PublisherListener.OnStop follows.
func (p *Publisher) Stop() { p.cancel() }

// GetStatistics returns a snapshot.
func (p *Publisher) GetStatistics() *PublisherStatistics {
	source := p.publisher.GetStatistics()
	return &PublisherStatistics{
		State: string(source.State), Region: source.Region, SessionCount: source.SessionCount, UplinkBitrate: source.UplinkBitrate,
		SentByteCount: int64(source.SentByteCount), DiscardedFrameCount: int64(source.DiscardedFrameCount),
		RoundTripMillis: source.RTT.Milliseconds(),
	}
}
