// Package mobile wraps the client package in the types that gomobile binds to Java and Objective-C. Its Presenter
// also drives the phone's decoder and speaker.
package mobile

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/client"
)

const fetchTimeout = 10 * time.Second

// The reasons that Listener.OnStop reports.
const (
	StopRequested    = "requested"
	StopUnauthorized = "unauthorized"
	StopTokenExpired = "token_expired"
	StopRevoked      = "revoked"
	StopShowEnded    = "show_ended"
	StopSessionLimit = "session_limit"
	// StopUntrusted means that the bootstrap document is out of date. Fetch it again.
	StopUntrusted = "untrusted"
	StopFailed    = "failed"
)

var stopReasons = map[error]string{
	client.ErrUnauthorized: StopUnauthorized, client.ErrTokenExpired: StopTokenExpired, client.ErrRevoked: StopRevoked,
	client.ErrShowEnded: StopShowEnded, client.ErrSessionLimit: StopSessionLimit, client.ErrUntrusted: StopUntrusted,
}

// Listener receives a Player's output, one call at a time and never on the main thread. Its methods must
// return within a few milliseconds, and data is valid only during the call.
type Listener interface {
	// OnVideoFrame receives one H.264 access unit in Annex B, at its render time.
	OnVideoFrame(data []byte, captureTimeMicros int64, isKeyframe bool)
	// OnAudioFrame receives one 48 kHz Opus packet, at its render time.
	OnAudioFrame(data []byte, captureTimeMicros int64)
	// OnEvent receives the kind, reason and duration of a client.Event.
	OnEvent(kind, reason string, durationMillis int64)
	// OnStop is the last call. reason is one of the Stop constants.
	OnStop(reason, message string)
}

// TokenSource fetches a viewer token from the app's backend. It may block.
type TokenSource interface {
	FetchToken() (string, error)
}

// BootstrapSource fetches the current bootstrap document, for example with FetchBootstrap. It may block.
type BootstrapSource interface {
	FetchBootstrap() (string, error)
}

// Options configures a Player. The fields are those of client.Options, and the sources may be null.
type Options struct {
	Bootstrap, Region, Show, Token string
	Pass                           string
	TokenSource                    TokenSource
	BootstrapSource                BootstrapSource
	MaxBitrate                     int
	TargetDelayMillis              int64
	// VideoSink, unless it is null, receives the video, and the audio comes from Player.ReadAudio. The Listener
	// then receives no frames.
	VideoSink VideoSink
	// ShowListener and CueListener may be null.
	ShowListener ShowListener
	CueListener  CueListener
	// GuestListener may be null. With a VideoSink, ReadAudio has the guests' sound even then.
	GuestListener GuestListener
	// GuestVideoSink requires a VideoSink. If it is null, guests cost only their sound.
	GuestVideoSink GuestVideoSink
}

// Statistics is a snapshot of client.Statistics.
type Statistics struct {
	FirstFrameMillis, WatchMillis, FreezeMillis, RoundTripMillis int64
	VideoFrameCount, ReceivedByteCount                           int64
	FreezeCount, JoinCount, RestartCount, ResumeCount            int
	IsVideoSuspended                                             bool
	// Region is empty while there is no connection.
	Region string
	// CaptureTimeMicros is 0 before the first picture.
	CaptureTimeMicros, DelayMillis, PresentationDelayMillis int64
}

// Player plays one show. Any thread may call its methods, and none blocks.
type Player struct {
	viewer *client.Viewer
	cancel context.CancelFunc
}

// newHTTPClient keeps no connection: it would die with the phone's network, and probing it would keep the radio on.
func newHTTPClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableKeepAlives = true
	return &http.Client{Timeout: fetchTimeout, Transport: transport}
}

// FetchBootstrap downloads the bootstrap document. It blocks for up to 10 s.
func FetchBootstrap(gatewayURL string) (string, error) {
	document, err := client.FetchBootstrap(context.Background(), newHTTPClient(), gatewayURL)
	return string(document), err
}

// FetchPass exchanges a viewer token for a pass. It blocks for up to 10 s, so call it before the tap.
func FetchPass(gatewayURL, show, token string) (string, error) {
	document, err := client.FetchPass(context.Background(), newHTTPClient(), gatewayURL, show, token)
	return string(document), err
}

// StartPlayer joins a show in the background.
func StartPlayer(options *Options, listener Listener) (*Player, error) {
	viewer, err := newViewer(options, listener)
	if err != nil {
		return nil, err
	}
	return runViewer(viewer, listener), nil
}

// PreparePlayer holds a show's newest keyframe in the background, until Player.Play. client.Viewer.Prepare has
// the limits.
func PreparePlayer(options *Options, listener Listener) (*Player, error) {
	viewer, err := newViewer(options, listener)
	if err != nil {
		return nil, err
	}
	viewer.Prepare()
	return runViewer(viewer, listener), nil
}

func newViewer(options *Options, listener Listener) (*client.Viewer, error) {
	if options == nil || listener == nil {
		return nil, errors.New("options and listener must not be null")
	}
	clientOptions := convertOptions(options, listener)
	connectMedia(&clientOptions, options.VideoSink, listener)
	return client.New(clientOptions)
}

// convertOptions connects everything but the host's frames.
func convertOptions(options *Options, listener PresenterListener) client.Options {
	clientOptions := client.Options{
		Bootstrap: []byte(options.Bootstrap), Region: options.Region, Show: options.Show, Token: options.Token,
		Pass:        []byte(options.Pass),
		MaxBitrate:  options.MaxBitrate,
		TargetDelay: time.Duration(options.TargetDelayMillis) * time.Millisecond,
		OnEvent: func(event client.Event) {
			listener.OnEvent(string(event.Kind), event.Reason, event.Duration.Milliseconds())
		},
	}
	connectShowListener(&clientOptions, options.ShowListener, options.CueListener)
	clientOptions.OnGuestsChange, clientOptions.OnGuestVideo = convertGuestListener(options.GuestListener), convertGuestSink(options.GuestVideoSink)
	if source := options.TokenSource; source != nil {
		clientOptions.RefreshToken = func(ctx context.Context) (string, error) {
			return callSource(ctx, source.FetchToken)
		}
	}
	if source := options.BootstrapSource; source != nil {
		clientOptions.RefreshBootstrap = func(ctx context.Context) ([]byte, error) {
			document, err := callSource(ctx, source.FetchBootstrap)
			return []byte(document), err
		}
	}
	return clientOptions
}

func runViewer(viewer *client.Viewer, listener Listener) *Player {
	ctx, cancel := context.WithCancel(context.Background())
	go func() { listener.OnStop(describeStop(viewer.Run(ctx))) }()
	return &Player{viewer: viewer, cancel: cancel}
}

// callSource stops waiting for fetch when ctx ends, so that a source that blocks cannot withhold OnStop.
func callSource(ctx context.Context, fetch func() (string, error)) (string, error) {
	var text string
	result := make(chan error, 1)
	go func() {
		var err error
		text, err = fetch()
		result <- err
	}()
	select {
	case err := <-result:
		return text, err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func describeStop(err error) (reason, message string) {
	if err == nil {
		return StopRequested, ""
	}
	for target, reason := range stopReasons {
		if errors.Is(err, target) {
			return reason, err.Error()
		}
	}
	return StopFailed, err.Error()
}

// Stop leaves the show. Listener.OnStop follows.
func (p *Player) Stop() { p.cancel() }

// NotifyNetworkChange reports that the default network has changed.
func (p *Player) NotifyNetworkChange() { p.viewer.NotifyNetworkChange() }

// RequestKeyframe asks the host for a video keyframe.
func (p *Player) RequestKeyframe() { p.viewer.RequestKeyframe() }

// GetStatistics returns a snapshot.
func (p *Player) GetStatistics() *Statistics { return convertStatistics(p.viewer.GetStatistics()) }

func convertStatistics(source client.Statistics) *Statistics {
	return &Statistics{
		FirstFrameMillis: source.FirstFrameTime.Milliseconds(), WatchMillis: source.WatchTime.Milliseconds(),
		FreezeMillis: source.FreezeTime.Milliseconds(), RoundTripMillis: source.RTT.Milliseconds(),
		VideoFrameCount: int64(source.VideoFrameCount), ReceivedByteCount: int64(source.ReceivedByteCount),
		FreezeCount: source.FreezeCount, JoinCount: source.JoinCount, RestartCount: source.RestartCount, ResumeCount: source.ResumeCount,
		Region: source.Region, IsVideoSuspended: source.IsVideoSuspended, CaptureTimeMicros: max(source.CaptureTime.UnixMicro(), 0),
		DelayMillis: source.Delay.Milliseconds(), PresentationDelayMillis: source.PresentationDelay.Milliseconds(),
	}
}
