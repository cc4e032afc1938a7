package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// Publisher sends one show. Its methods are safe for concurrent use, and only Run blocks.
type Publisher struct {
	options PublisherOptions
	inner   *publisher.Publisher
	// controller is nil without OnTargetBitrate.
	controller *publisher.RateController
	// layers has one entry even without video, because the first queue also takes the audio.
	layers []*layerInput
	audio  trackClock
	// getClockOrigin returns the instant of capture time 0. The first frame fixes it.
	getClockOrigin func(now time.Time, captureTime time.Duration) time.Time

	// participants also lets one callback run at a time.
	participants guestGroup
	// runContext lasts as long as Run.
	runContext context.Context

	mutex      sync.Mutex
	statistics PublisherStatistics
	// earlierByteCount belongs to the sessions before the latest.
	earlierByteCount uint64
}

// NewPublisher validates options. It does no I/O.
func NewPublisher(options PublisherOptions) (*Publisher, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if err := cleanTokenOptions(&options.Token, &options.RefreshToken); err != nil {
		return nil, err
	}
	p := &Publisher{options: options, statistics: PublisherStatistics{State: PublisherIdle}, getClockOrigin: newClockOrigin()}
	if options.OnTargetBitrate != nil && len(options.Layers) > 0 {
		ranges, err := options.listBitrateRanges()
		if err != nil {
			return nil, err
		}
		p.controller = publisher.NewRateController(ranges, func(bitrates []int) {
			p.runCallback(func() { options.OnTargetBitrate(bitrates) })
		})
	}
	p.configureParticipants()
	_, refreshToken := p.participants.tokens.newUser()
	urls := signaling.BuildPublisherURLs(options.Gateways, options.Show, options.IsStandby)
	inner := publisher.Options{
		URL: urls[0], FallbackURLs: urls[1:], Token: options.Token, RefreshToken: refreshToken,
		PacketBytes: options.MaxPacketSize, RateController: p.controller, Logger: options.Logger,
		Listen: func() (publisher.Socket, error) { return listenWithNAT64(listenUDP, lookUpHost) },
		OnLive: func() { p.changeState(PublisherLive, nil) }, OnPoll: p.updateStatistics,
		OnRetry: func(err error) { p.changeState(PublisherReconnecting, err) },
	}
	if options.OnCue != nil {
		inner.OnCue = p.fireCue
	}
	if options.OnParticipantsChange != nil {
		inner.OnCueList, inner.IsInConversation = p.applyParticipants, p.participants.isPlaying
	}
	for index := range max(len(options.Layers), 1) {
		queue := publisher.NewFrameQueue(options.HasAudio && index == 0, func() { p.requestKeyframe(index) })
		p.layers, inner.Sources = append(p.layers, &layerInput{queue: queue}), append(inner.Sources, queue)
	}
	p.inner = publisher.New(inner)
	return p, nil
}

// Run publishes until ctx ends, then tells the origin and returns nil. Viewers then wait for the publisher's return,
// until the backend ends the show. Run returns an error if the service refuses or ends the session, or was never reached.
func (p *Publisher) Run(ctx context.Context) error {
	if !p.changeState(PublisherConnecting, nil) {
		return errors.New("a Publisher runs only once")
	}
	ctx, cancel := context.WithCancel(ctx)
	p.runContext = ctx
	err := addEndReason(p.inner.Run(ctx))
	cancel()
	p.participants.stopPlayers(ctx)
	p.participants.goroutines.Wait()
	p.changeState(PublisherEnded, err)
	return err
}

// changeState is the only transition. It returns false for a second start.
func (p *Publisher) changeState(state PublisherState, cause error) bool {
	p.mutex.Lock()
	switch previous := p.statistics.State; {
	case state == PublisherConnecting && previous != PublisherIdle:
		p.mutex.Unlock()
		return false
	case state == PublisherReconnecting && previous == PublisherConnecting:
		state = previous
	case state == PublisherLive:
		p.statistics.SessionCount++
	case previous == PublisherLive:
		p.earlierByteCount = p.statistics.SentByteCount
	}
	p.statistics.State = state
	p.mutex.Unlock()
	if p.options.OnStateChange != nil {
		p.runCallback(func() { p.options.OnStateChange(state, cause) })
	}
	return true
}

func (p *Publisher) runCallback(callback func()) { p.participants.runCallback(callback) }

func (p *Publisher) requestKeyframe(layer int) {
	if p.options.OnKeyframeRequest != nil && layer < len(p.options.Layers) {
		p.runCallback(func() { p.options.OnKeyframeRequest(layer) })
	}
}

func (p *Publisher) fireCue(message cue.Message, relayTime time.Time) {
	postTime := message.GetPostTime()
	p.runCallback(func() {
		p.options.OnCue(Cue{
			ID: message.ID, Key: message.Key, Data: message.Data, PostTime: postTime,
			Age: max(relayTime.Sub(postTime), 0), PresentationTime: time.Now(),
		})
	})
}

func (p *Publisher) updateStatistics(connection *publisher.Client) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statistics := &p.statistics
	statistics.Region, statistics.RTT = connection.GetRegion(), connection.GetStatistics().RTT
	statistics.SentByteCount = p.earlierByteCount + connection.CountSentBytes()
	if p.controller != nil {
		statistics.UplinkBitrate, statistics.DiscardedFrameCount = p.controller.GetBitrate(), p.controller.DiscardedFrameCount
	}
}

// NotifyNetworkChange moves the session to a new socket on the system's default network. Call it when the operating
// system reports a change. Without the call, recovery starts only after the origin's feedback stops.
func (p *Publisher) NotifyNetworkChange() {
	p.inner.NotifyNetworkChange()
	p.participants.notifyNetworkChange()
}

// GetStatistics returns a snapshot.
func (p *Publisher) GetStatistics() PublisherStatistics {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.statistics
}
