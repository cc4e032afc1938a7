// Package publisher is a WHIP client that publishes any source.Source. Publish runs it on a socket
// and reconnects; Connect returns one connection as a sans-I/O state machine.
package publisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	defaultPacketBytes = 1200
	// defaultSilenceTimeout is 4 times libwebrtc's longest transport-cc interval, and 20 times ours.
	defaultSilenceTimeout = time.Second
	// The silence timeout is at least silenceRoundTrips.
	silenceRoundTrips = 3
	// renominationDelay is the silence, beyond a round trip, after which the publisher's address may have changed.
	renominationDelay = 150 * time.Millisecond
	// handshakeSilenceTimeout applies until DTLS completes. It allows for its 1 s retransmission timer.
	handshakeSilenceTimeout = 4 * time.Second
	// With several gateways, probes start probeLead before the silence timeout expires, but at most once per
	// minProbeInterval. The timeout expires lostGatewayLead early if the session's gateway is lost too.
	probeLead        = 700 * time.Millisecond
	lostGatewayLead  = 400 * time.Millisecond
	minProbeInterval = 10 * time.Second
	maxLayerCount    = int(media.LastVideoTrack - media.FirstVideoTrack + 1)
)

var (
	// ErrOriginSilent means that the server has stopped answering.
	ErrOriginSilent = errors.New("no packet from the server")
	// ErrInvalidOptions is wrapped by the errors that no retry can fix.
	ErrInvalidOptions = errors.New("invalid publisher options")
	// errNetworkWorks ends a connection under Options.rejectsFallback.
	errNetworkWorks = errors.New("a fallback relay has answered, so the preferred relay may be reachable again")
)

// Options describes a host.
type Options struct {
	// URL is the endpoint of any WHIP server, and Token its bearer token.
	URL, Token string
	// FallbackURLs are the same show's endpoints at other gateways, in order of preference. Each connection uses the
	// first one that answers and whose region has a relay for it.
	FallbackURLs []string
	// HTTPClient is optional. Without it, each request has a connection of its own.
	HTTPClient *http.Client
	// Sources has one entry per simulcast layer. Audio comes from the first. Each connection restarts
	// them, so only one Client at a time may be polled.
	Sources []source.Source
	// PacketBytes is the largest RTP packet before encryption. The default is 1,200.
	PacketBytes int
	// SSRC belongs to the first layer's video, and is random if 0. The next 8 values are used too.
	SSRC uint32
	// FirstSequenceNumber belongs to the first layer's video, and is random if nil.
	FirstSequenceNumber *uint16
	// RateController, if set, gives the Sources their bitrates, and bounds the video that waits for the uplink.
	RateController *RateController
	// SilenceTimeout is how long media may go without transport-cc feedback, at least. The default is 1 s.
	SilenceTimeout time.Duration
	// Wake asks the owner of a Client to call Poll, from any goroutine. Publish sets it.
	Wake func()
	// OnKeys, if set, receives the SRTP keys.
	OnKeys func(local, remote srtp.Keys)

	// Only a Publisher uses the remaining options. All may be nil.

	// OnAccepted is called whenever the server has accepted an offer.
	OnAccepted func(*signaling.Session)
	// Admission and Reconnect are those of a signaling.Session that another Publisher had for the same host.
	Admission, Reconnect string
	// OnLive is called when a connection starts to send, and OnRetry with the error before each further attempt.
	OnLive  func()
	OnRetry func(error)
	// OnPoll is called after each Poll of a connection that has started to send.
	OnPoll func(*Client)
	// OnCue receives each cue once, on a goroutine of its own, with the relay's time.
	OnCue func(message cue.Message, relayTime time.Time)
	// OnCueList receives each answer to a poll for cues, on the goroutine of OnCue.
	OnCueList func(signaling.CueList)
	// IsInConversation, unless it is nil, reports whether another participant listens. The audio is then sent twice.
	IsInConversation func() bool
	// RefreshToken replaces a token that a gateway has refused as expired.
	RefreshToken func(context.Context) (string, error)
	// Listen opens a socket on the present network.
	Listen func() (Socket, error)
	// Logger receives the connections and failures.
	Logger *slog.Logger

	// admission lets Publish reconnect after Token has expired.
	admission string
	// rejectsFallback ends a session with signaling.Session.IsFallback at its first datagram.
	rejectsFallback bool
	failover        failoverState
	// silenceDoublingCount lengthens SilenceTimeout until Client.hasHelped.
	silenceDoublingCount int
}

// Client is one WHIP connection, and a udpio.Machine. To end it, call Close and then Delete. Close with
// a nil output, without Delete, leaves the server's side half-open.
type Client struct {
	*peer.Peer
	session        *signaling.Session
	layers         *layerSet
	silenceTimeout time.Duration
	silence        silenceDetector
	// lateAnswerTime is when an answer last took over half of the timeout without its doublings.
	lateAnswerTime time.Time
	// gatewayIndex is that of the session's gateway in Options.listURLs.
	gatewayIndex int
	// probes began at probeTime, and is nil once the server has answered.
	probes    *probeRound
	probeTime time.Time
	// renominationTime is that of the latest check for a new address, and pathChangeCount counts those checks.
	renominationTime time.Time
	pathChangeCount  int
	// nextPollTime is the deadline that Poll has returned last.
	nextPollTime time.Time
	// roundTripTime is the time from createTime to the first datagram. lastSendTime is that of the latest media.
	createTime, lastSendTime time.Time
	roundTripTime            time.Duration
	err                      error
}

// Connect posts the offer. The sources start once polling has completed the handshake. A refusal wraps
// *signaling.StatusError.
func Connect(ctx context.Context, options Options) (*Client, error) {
	options.PacketBytes = cmp.Or(options.PacketBytes, defaultPacketBytes)
	if options.PacketBytes < rtpmedia.MinHostPacketSize || options.PacketBytes > rtpmedia.MaxHostPacketSize {
		return nil, fmt.Errorf("%w: packet size is %d bytes, expected %d to %d", ErrInvalidOptions, options.PacketBytes, rtpmedia.MinHostPacketSize, rtpmedia.MaxHostPacketSize)
	}
	if len(options.Sources) == 0 || len(options.Sources) > maxLayerCount {
		return nil, fmt.Errorf("%w: %d layers, expected 1 to %d", ErrInvalidOptions, len(options.Sources), maxLayerCount)
	}
	result := postOffer(ctx, options.listURLs(), options.failover, signaling.ClientOptions{
		Protocol: signaling.WHIP, Token: options.Token, Admission: options.admission,
		HTTPClient: options.HTTPClient, Parameters: buildOffer(options),
	})
	if result.err != nil {
		return nil, result.err
	}
	session := result.session
	client := &Client{session: session, gatewayIndex: result.gatewayIndex, layers: &layerSet{options: options, parameters: session.Parameters}}
	if session.Parameters.Video.TransportCC && session.Parameters.Extensions.TransportCC != 0 {
		client.silenceTimeout = cmp.Or(options.SilenceTimeout, defaultSilenceTimeout)
	}
	config := session.PeerConfig
	config.Endpoint, config.Wake, config.OnKeys = client.layers, options.Wake, options.OnKeys
	if options.FirstSequenceNumber != nil {
		config.FirstSequenceNumbers = map[uint32]uint16{session.Parameters.Video.SSRC: *options.FirstSequenceNumber}
	}
	client.createTime = time.Now()
	client.Peer = peer.New(client.createTime, config)
	return client, nil
}

func (o *Options) listURLs() []string { return append([]string{o.URL}, o.FallbackURLs...) }

func buildOffer(options Options) rtpmedia.Parameters {
	offer := signaling.NewOfferParameters()
	offer.Audio.Enabled = options.Sources[0].HasAudio()
	offer.Video.SSRC = cmp.Or(options.SSRC, offer.Video.SSRC)
	offer.Video.RTXSSRC, offer.Audio.SSRC = offer.Video.SSRC+1, offer.Video.SSRC+ssrcsPerLayer*uint32(maxLayerCount)
	offer.Audio.NACK = true
	offer.Audio.RTXPayloadType = offer.Audio.PayloadType + 1
	offer.Audio.RTXSSRC = offer.Audio.SSRC + 1
	if len(options.Sources) > 1 {
		for index := range options.Sources {
			offer.RIDs = append(offer.RIDs, strconv.Itoa(index))
		}
	}
	return offer
}

// HandleDatagram implements udpio.Machine.
func (c *Client) HandleDatagram(now time.Time, path udpio.Path, datagram []byte) {
	if c.session.IsFallback && c.layers.options.rejectsFallback {
		c.err = errNetworkWorks
		return
	}
	c.roundTripTime = cmp.Or(c.roundTripTime, now.Sub(c.createTime))
	feedbackCount := c.GetStatistics().FeedbackCount
	c.Peer.HandleDatagram(now, path, datagram)
	if !c.hasStarted() || c.GetStatistics().FeedbackCount > feedbackCount {
		c.recordAnswer(now)
	} else {
		c.silence.recordInput()
		c.silence.isTCP = path.TCP
	}
}

// Poll implements udpio.Machine.
func (c *Client) Poll(now time.Time, output udpio.Output) time.Time {
	if (c.silence.hasExpired(now, c.nextPollTime) || c.hasLostOriginAndGateway(now)) && c.Err() == nil {
		c.err = ErrOriginSilent
		c.Close(now, output)
	}
	packetCount := c.GetStatistics().PacketCount
	if dueTime := c.getRenominationTime(); !dueTime.IsZero() && !now.Before(dueTime) {
		c.RenominatePath(now)
		c.recordRenomination(now)
	}
	deadline := c.Peer.Poll(now, output)
	if c.IsConnected() && packetCount == 0 {
		c.silence.recordAnswer() // The handshake's deadline must not expire before a late start.
	}
	switch {
	case c.Err() != nil:
		return time.Time{}
	case !c.IsConnected():
		c.silence.recordSend(now, max(handshakeSilenceTimeout, c.silenceTimeout))
	case c.silenceTimeout > 0 && c.GetStatistics().PacketCount > packetCount:
		// At the start and after a pause, no feedback is in flight, so the first takes a round trip.
		c.silence.recordSend(now, c.getSilenceTimeout(now)+min(c.roundTripTime, now.Sub(c.lastSendTime)))
		c.lastSendTime = now
	}
	deadline = transport.PickEarlier(deadline, c.getRenominationTime())
	c.nextPollTime = transport.PickEarlier(transport.PickEarlier(deadline, c.silence.deadline), c.probeDuringSilence(now))
	return c.nextPollTime
}

func (c *Client) recordAnswer(now time.Time) {
	if sendTime := c.silence.firstSendTime; !sendTime.IsZero() && now.Sub(sendTime) > c.getBaseSilenceTimeout()/2 {
		c.lateAnswerTime = now
	}
	c.silence.recordAnswer()
	c.probes = nil
}

// hasHelped reports whether the session has had no late answer in the helpfulDuration before now.
func (c *Client) hasHelped(now time.Time) bool {
	return min(now.Sub(c.createTime), now.Sub(c.lateAnswerTime)) >= helpfulDuration
}

func (c *Client) getBaseSilenceTimeout() time.Duration {
	return max(c.silenceTimeout, silenceRoundTrips*c.GetStatistics().RTT)
}

func (c *Client) getSilenceTimeout(now time.Time) time.Duration {
	timeout := c.getBaseSilenceTimeout()
	if !c.hasHelped(now) {
		timeout = max(timeout, c.silenceTimeout<<c.layers.options.silenceDoublingCount)
	}
	return timeout
}

// getRenominationTime returns when the present silence needs its one check for a new address, or the zero time.
// A TCP path has no address that could change.
func (c *Client) getRenominationTime() time.Time {
	if !c.hasStarted() || c.silence.deadline.IsZero() || c.GetPath().TCP || !c.renominationTime.Before(c.silence.firstSendTime) {
		return time.Time{}
	}
	return c.silence.firstSendTime.Add(c.GetStatistics().RTT + renominationDelay)
}

func (c *Client) recordRenomination(now time.Time) {
	c.renominationTime = now
	c.pathChangeCount++
}

// NotifyNetworkChange keeps the session on a new socket. The origin gets a whole timeout to answer there.
func (c *Client) NotifyNetworkChange(now time.Time) {
	c.silence.recordAnswer()
	c.probes = nil
	c.RestartChecks(now)
	c.recordRenomination(now)
	c.layers.HandlePathChange(now)
}

// GetRegion returns the region of the session's gateway.
func (c *Client) GetRegion() string { return c.session.Region }

// CountSentBytes returns the RTP bytes of all layers.
func (c *Client) CountSentBytes() uint64 { return c.layers.sumTotals().byteCount }

// probeDuringSilence lets the next offer skip the dead gateways. It returns when to call it again, or the zero time.
func (c *Client) probeDuringSilence(now time.Time) time.Time {
	options, startTime := &c.layers.options, c.silence.deadline.Add(-probeLead)
	if len(options.FallbackURLs) == 0 || c.silence.deadline.IsZero() || now.Sub(c.probeTime) < minProbeInterval {
		return time.Time{}
	}
	if now.Before(startTime) {
		return startTime
	}
	c.probes, c.probeTime = startProbes(options.listURLs(), options.HTTPClient), now
	return time.Time{}
}

// hasLostOriginAndGateway reports the death of a zone or region: both are silent, and the publisher's network works.
func (c *Client) hasLostOriginAndGateway(now time.Time) bool {
	return c.probes != nil && !c.silence.deadline.IsZero() && !c.silence.hasInput &&
		c.silence.deadline.Sub(now) <= lostGatewayLead && c.probes.isGatewayLost(c.gatewayIndex)
}

// hasStarted reports whether the connection has sent media.
func (c *Client) hasStarted() bool { return c.GetStatistics().PacketCount > 0 }

// Err returns why the connection ended, or nil.
func (c *Client) Err() error { return cmp.Or(c.err, c.Peer.Err()) }

// Delete ends the session over HTTP. Any goroutine may call it.
func (c *Client) Delete(ctx context.Context) error { return c.session.Delete(ctx) }

// GetStatistics returns the totals of the first layer, with the audio.
func (c *Client) GetStatistics() rtpmedia.SenderStatistics {
	if len(c.layers.layers) == 0 {
		return rtpmedia.SenderStatistics{}
	}
	return c.layers.senders[0].GetStatistics()
}
