// Package whepclient is a light WHEP viewer for load tests against any WHEP server. It has no
// goroutine, socket or playout buffer of its own.
package whepclient

import (
	"context"
	"crypto/tls"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// Options describes a viewer.
type Options struct {
	// URL is the endpoint of any WHEP server, and Token its bearer token.
	URL, Token string
	// HTTPClient is http.DefaultClient if nil.
	HTTPClient *http.Client
	// Certificate is generated if nil. Viewers may share one.
	Certificate *tls.Certificate
	// VideoOnly offers no audio. MediaMTX refuses an offer of Opus alone for a show without audio.
	VideoOnly bool
	// Wake asks the owner to call Poll, from any goroutine.
	Wake func()
	// OnKeys, if set, receives the SRTP keys.
	OnKeys func(local, remote srtp.Keys)
	// OnFrame takes ownership of each frame as soon as it is complete and decodable. Frames have no
	// Generation or Position.
	OnFrame func(now time.Time, frame *media.Frame)
}

// Client is one WHEP connection, and a udpio.Machine. To end it, call Close and then Delete.
type Client struct {
	*peer.Peer
	session  *signaling.Session
	receiver *rtpmedia.Receiver
}

// frameCallback adapts Options.OnFrame to rtpmedia.Sink.
type frameCallback func(time.Time, *media.Frame)

func (f frameCallback) AppendFrame(frame *media.Frame)     { f(frame.ArrivalTime, frame) }
func (frameCallback) TakeKeyframeRequest(media.Track) bool { return false }

// Connect posts the offer. A refusal wraps *signaling.StatusError.
func Connect(ctx context.Context, options Options) (*Client, error) {
	offer := signaling.NewOfferParameters()
	offer.Audio.Enabled = !options.VideoOnly
	offer.Extensions.PlayoutDelay, offer.Audio.REDPayloadType = 5, 63 // As Chromium offers them.
	session, err := signaling.Connect(ctx, signaling.ClientOptions{
		Protocol: signaling.WHEP, URL: options.URL, Token: options.Token, HTTPClient: options.HTTPClient,
		Certificate: options.Certificate, Parameters: offer,
	})
	if err != nil {
		return nil, err
	}
	now, config := time.Now(), session.PeerConfig
	receiver := rtpmedia.NewReceiver(now, session.Parameters, frameCallback(options.OnFrame))
	config.Endpoint, config.Wake, config.OnKeys = receiver, options.Wake, options.OnKeys
	config.SendsSingleCopies = true
	return &Client{Peer: peer.New(now, config), session: session, receiver: receiver}, nil
}

// SignalICERestart sends the PATCH and returns the arguments for RestartICE. Any goroutine may call it.
func (c *Client) SignalICERestart(ctx context.Context) (local, remote peer.Credentials, err error) {
	return c.session.RestartICE(ctx)
}

// Delete ends the session over HTTP. Any goroutine may call it.
func (c *Client) Delete(ctx context.Context) error { return c.session.Delete(ctx) }

// GetStatistics returns the totals so far.
func (c *Client) GetStatistics() rtpmedia.ReceiverStatistics { return c.receiver.GetStatistics() }
