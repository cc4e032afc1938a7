package mobile

import (
	"context"
	"errors"
	"sync"

	"github.com/liverelay/liverelay/client"
)

// The kinds of event that a Presenter adds to those of a Player. The reason is the device's error.
const (
	EventDecoderFailure = "decoder_failure"
	EventAudioFailure   = "audio_failure"
)

// PresenterListener is the part of Listener that a Presenter needs. Calls come one at a time, never on the main
// thread, and must return within a few milliseconds.
type PresenterListener interface {
	OnEvent(kind, reason string, durationMillis int64)
	OnStop(reason, message string)
}

type presenterState int

const (
	// stateIdle lasts until the first time in the foreground. The viewer does not run yet.
	stateIdle presenterState = iota
	statePrepared
	statePlaying
	statePaused
	stateStopped
)

// presenterInputs holds what the app has last reported.
type presenterInputs struct{ isForeground, isPrepared, isMuted, isStopped bool }

// viewerControl is the part of client.Viewer that the lifecycle drives.
type viewerControl interface {
	Prepare()
	Play()
	Pause()
	Resume()
	Run(ctx context.Context) error
}

// Presenter plays one show on the phone's decoder and speaker. It owns their threads, the frame queue, the audio
// clock and the lifecycle. Any thread may call its methods, but a VideoDecoder must not.
type Presenter struct {
	player *Player
	viewer viewerControl
	video  *videoOutput
	audio  *audioOutput
	cancel context.CancelFunc
	// running is closed at the end of stateIdle.
	running chan struct{}

	mutex  sync.Mutex
	inputs presenterInputs
	state  presenterState
}

// NewPresenter does no I/O until SetForeground(true). It replaces options.VideoSink. Call Stop to release it.
func NewPresenter(options *Options, speaker Speaker, listener PresenterListener) (*Presenter, error) {
	if options == nil || speaker == nil || listener == nil {
		return nil, errors.New("options, speaker and listener must not be null")
	}
	events := &serialListener{listener: listener}
	clientOptions := convertOptions(options, events)
	var presenter *Presenter
	clientOptions.OnVideo = func(frame client.VideoFrame) { presenter.video.addFrame(frame) }
	viewer, err := client.New(clientOptions)
	if err != nil {
		return nil, err
	}
	video := newVideoOutput(viewer.RequestKeyframe, events.reportAs(EventDecoderFailure))
	audio := newAudioOutput(speaker, viewer.ReadAudio, events.reportAs(EventAudioFailure))
	presenter = startPresenter(viewer, video, audio, events)
	presenter.player = &Player{viewer: viewer, cancel: presenter.Stop}
	return presenter, nil
}

func startPresenter(viewer viewerControl, video *videoOutput, audio *audioOutput, listener PresenterListener) *Presenter {
	ctx, cancel := context.WithCancel(context.Background())
	p := &Presenter{viewer: viewer, video: video, audio: audio, running: make(chan struct{}), cancel: cancel}
	go func() {
		var err error
		var devices sync.WaitGroup
		if <-p.running; ctx.Err() == nil {
			devices.Go(func() { video.run(ctx) })
			devices.Go(func() { audio.run(ctx) })
			err = viewer.Run(ctx)
		}
		p.Stop()
		devices.Wait()
		listener.OnStop(describeStop(err))
	}()
	return p
}

// applyInput is the only transition function.
func (p *Presenter) applyInput(input *bool, value bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	*input = value
	previous := p.state
	switch {
	case p.inputs.isStopped:
		p.state = stateStopped
	case !p.inputs.isForeground && previous == stateIdle:
	case !p.inputs.isForeground:
		p.state = statePaused
	case p.inputs.isPrepared:
		p.state = statePrepared
	default:
		p.state = statePlaying
	}
	p.audio.setEnabled(p.state == statePlaying && !p.inputs.isMuted)
	renewsPreparation := p.state == statePrepared && input == &p.inputs.isPrepared
	if p.state == previous && !renewsPreparation {
		return
	}
	p.video.setEnabled(p.state == statePlaying) // Before Play, which delivers the held keyframe.
	switch p.state {
	case statePrepared:
		p.viewer.Prepare()
	case statePlaying:
		p.viewer.Play()
	case statePaused:
		p.viewer.Pause()
	default:
		p.cancel()
	}
	if previous == stateIdle {
		close(p.running)
	} else if previous == statePaused && p.state != stateStopped {
		p.viewer.Resume()
	}
}

// SetForeground reports whether the user can see the app. In the background, a Presenter has no traffic, and closes
// the decoder and the speaker.
func (p *Presenter) SetForeground(isForeground bool) {
	p.applyInput(&p.inputs.isForeground, isForeground)
}

// SetPrepared selects between holding the newest keyframe, for the next show of a feed, and playing. After the event
// prepare_end, SetPrepared(true) prepares again.
func (p *Presenter) SetPrepared(isPrepared bool) { p.applyInput(&p.inputs.isPrepared, isPrepared) }

// SetMuted closes or opens the speaker. The video plays on.
func (p *Presenter) SetMuted(isMuted bool) { p.applyInput(&p.inputs.isMuted, isMuted) }

// Stop leaves the show. PresenterListener.OnStop follows when the decoder and the speaker are closed.
func (p *Presenter) Stop() { p.applyInput(&p.inputs.isStopped, true) }

// SetDecoder takes the decoder of a new surface, or null when the surface is lost. It returns when the previous
// decoder is closed. The sound continues meanwhile, and a new decoder starts with the current picture.
func (p *Presenter) SetDecoder(decoder VideoDecoder) { p.video.setDecoder(decoder) }

// GetPlayer returns the Player, for its statistics, clock, bitrate limit and network changes. Leave its Pause, Resume,
// Prepare, Play and ReadAudio to the Presenter.
func (p *Presenter) GetPlayer() *Player { return p.player }

// serialListener orders the calls from the network, video and audio goroutines.
type serialListener struct {
	mutex    sync.Mutex
	listener PresenterListener
}

func (l *serialListener) OnEvent(kind, reason string, durationMillis int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.listener.OnEvent(kind, reason, durationMillis)
}

// OnStop needs no lock, because the other goroutines have ended.
func (l *serialListener) OnStop(reason, message string) { l.listener.OnStop(reason, message) }

func (l *serialListener) reportAs(kind string) func(error) {
	return func(err error) { l.OnEvent(kind, err.Error(), 0) }
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
