package bridge

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/ingest"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// keepaliveInterval equals that of a relay, by which publishers tell a dead server.
const keepaliveInterval = 100 * time.Millisecond

var (
	opusStream     = &stream{codec: "Opus", container: containerMatroska, isUnbuffered: true}
	errWHIPBacklog = fmt.Errorf("%d frames of the host wait for ffmpeg", inputQueueLength)
)

// unsuitableVideoError wraps an error of rtpmedia.Receiver, which a reconnection would repeat.
type unsuitableVideoError struct{ error }

type receivedCueList struct {
	signaling.CueList
	arrivalTime time.Time
}

// whipHost is the hostConnection of one WHIP session.
type whipHost struct {
	server           *WHIPServer
	offer            *signaling.Offer
	key, token       string
	firstCredentials peer.Credentials
	cancel           context.CancelFunc
	// verdict gets nil when the host is accepted, or else the reason.
	verdict    chan error
	isAccepted bool
	// ended is closed after endErr is set.
	ended  chan struct{}
	endErr error

	cues          ingest.CueLog
	latestCueList atomic.Pointer[receivedCueList]
}

func newWHIPHost(server *WHIPServer, offer *signaling.Offer, token string, cancel context.CancelFunc) *whipHost {
	key := signaling.GenerateSessionKey()
	return &whipHost{
		server: server, offer: offer, key: key, token: token, firstCredentials: signaling.GenerateSessionCredentials(key),
		cancel: cancel, verdict: make(chan error, 1), ended: make(chan struct{}),
	}
}

func (h *whipHost) addCueList(list signaling.CueList) {
	h.latestCueList.Store(&receivedCueList{list, time.Now()})
	h.cues.AddList(list.Cues, list.Guests)
}

func (h *whipHost) refuse(reason error) { h.verdict <- reason }

func (h *whipHost) readMedia(ctx context.Context, onPacket func(packet) error, _ func(error)) error {
	defer h.server.conn.Wake() // The socket's goroutine closes the peer.
	connection := &whipConnection{local: h.firstCredentials, remote: h.offer.Remote.Credentials, packets: make(chan packet, inputQueueLength)}
	connection.ctx, connection.stop = context.WithCancelCause(ctx)
	defer connection.stop(nil)
	now := time.Now()
	connection.receiver = rtpmedia.NewHostReceiver(now, h.offer.Parameters, connection)
	connection.peer = peer.New(now, peer.Config{
		Local: connection.local, Remote: connection.remote, Endpoint: connection.receiver, Wake: h.server.conn.Wake,
		DTLSClient: h.offer.DTLSClient, Certificate: h.server.certificate, RemoteFingerprint: h.offer.Remote.Fingerprint,
		AvoidDuplicateFlights: true, RemoteIsFFmpeg: h.offer.IsFFmpeg, KeepDTLS: true, KeepaliveInterval: keepaliveInterval,
	})
	h.server.mutex.Lock()
	h.server.connections[h.key] = connection
	h.server.mutex.Unlock()
	h.server.conn.Wake()
	h.isAccepted = true
	h.verdict <- nil
	for {
		select {
		case <-connection.ctx.Done():
			return context.Cause(connection.ctx)
		case next := <-connection.packets:
			if err := onPacket(next); err != nil {
				return err
			}
		}
	}
}

// whipConnection is the part of a session that runs on the socket's goroutine. It is an rtpmedia.Sink.
type whipConnection struct {
	ctx           context.Context
	stop          context.CancelCauseFunc
	local, remote peer.Credentials
	peer          *peer.Peer
	receiver      *rtpmedia.Receiver
	layers        layerSelector
	packets       chan packet
}

func (c *whipConnection) checkFailure() {
	if err := c.receiver.Err(); err != nil {
		c.stop(unsuitableVideoError{err})
	} else if err := c.peer.Err(); errors.Is(err, peer.ErrClosedByRemote) {
		c.stop(nil)
	} else if err != nil {
		c.stop(err)
	}
}

func (c *whipConnection) AppendFrame(frame *media.Frame) {
	captureTime := time.Duration(frame.CaptureTime) * time.Microsecond
	next := packet{stream: opusStream, dts: captureTime, pts: captureTime, data: frame.Data}
	if frame.Track.IsVideo() {
		next.stream = h264Stream
		longSide := 0
		if frame.Keyframe {
			if err := catchPanic(func() error { longSide = next.parsePictureFormat().getLongSide(); return nil }); err != nil {
				c.stop(err)
			}
		}
		if !c.layers.selectFrame(frame.Track, captureTime, longSide) {
			return
		}
	}
	select {
	case c.packets <- next:
	default:
		c.stop(errWHIPBacklog)
	}
}

func (c *whipConnection) TakeKeyframeRequest(track media.Track) bool {
	return c.layers.needsKeyframe(track)
}
