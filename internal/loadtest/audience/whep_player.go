package audience

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/native/control"
	sdk "github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
	"github.com/liverelay/liverelay/internal/webrtc/whepclient"
)

// whepSilenceTimeout is how long a player waits for a datagram before it opens a new session. It does
// not apply between the handshake and the first frame, because a server may wait for a keyframe.
const whepSilenceTimeout = 2 * time.Second

// whepPlayer is a generic WHEP player: an ICE restart after a network change, and a new session after
// silence or an error.
type whepPlayer struct {
	*viewer
	requests httpRequests
	session  *sessionObserver
	// client is nil while the POST is pending.
	client          *whepclient.Client
	attemptIndex    int
	path            udpio.Path
	silenceDeadline time.Time
	hasVideo        bool
	// frames have arrived during the present call into client, which rendering may close.
	frames      []*media.Frame
	renderTime  time.Duration
	videoBuffer videoJitterBuffer
	audioBuffer audioJitterBuffer
}

// sessionObserver captures one WHEP session. Only the client's port identifies the session of a packet,
// because sessions may share an SSRC, and a server goes on sending to one that the client has left.
type sessionObserver struct {
	observer
	viewer *viewer
}

func (s *sessionObserver) CapturePacket(now time.Time, direction link.Direction, path udpio.Path, data []byte, deliveryTime time.Time) {
	s.observePacket(now, direction, path, data, deliveryTime)
	s.viewer.countPacket(now, direction, data)
}

func startWHEPPlayer(now time.Time, v *viewer) *whepPlayer {
	p := &whepPlayer{viewer: v, requests: httpRequests{viewer: v}}
	p.startSession(now)
	return p
}

func (p *whepPlayer) startSession(now time.Time) {
	p.session = &sessionObserver{observer{group: p.group, log: p.log}, p.viewer}
	p.device.StartSession(p.session)
	p.connect(now)
}

func (p *whepPlayer) connect(now time.Time) {
	p.attemptIndex = p.beginAttempt(now, record.AttemptJoin, netip.AddrPort{}, false)
	options := whepclient.Options{
		URL: p.GetWHEPURL(p.record.Region, p.ShowNames[p.show-1]), Token: p.token, Certificate: p.certificate, Wake: p.device.Wake,
		VideoOnly: !p.playback.hasAudio, OnKeys: p.handleKeys,
		OnFrame: func(_ time.Time, frame *media.Frame) { p.frames = append(p.frames, frame) },
	}
	var client *whepclient.Client
	p.requests.start(func(ctx context.Context, httpClient *http.Client) (err error) {
		options.HTTPClient = httpClient
		client, err = whepclient.Connect(ctx, options)
		return err
	}, func(now time.Time, err error) {
		attempt := &p.tap.Attempts[p.attemptIndex]
		p.recordResult(now, attempt, err)
		if p.client, p.silenceDeadline, p.tap.Error = client, now.Add(whepSilenceTimeout), ""; err != nil {
			p.tap.Error = err.Error()
			p.requests.retry(now.Add(cmp.Or(attempt.RetryAfter, httpRetryDelay)), p.connect)
		}
	})
}

func (p *whepPlayer) recordResult(now time.Time, attempt *record.Attempt, err error) {
	offset := p.getOffset(now)
	attempt.LastSendTime = offset
	refusal, isRefusal := errors.AsType[*signaling.StatusError](err)
	switch {
	case err == nil:
		recordAnswer(attempt, offset, control.StatusOK, 0)
	case isRefusal && (refusal.Status == http.StatusServiceUnavailable || refusal.Status == http.StatusTooManyRequests):
		recordAnswer(attempt, offset, control.StatusRetryAfter, refusal.RetryAfter)
	case isRefusal:
		recordAnswer(attempt, offset, control.StatusUnknownConnection, refusal.RetryAfter)
	}
}

func (p *whepPlayer) handleKeys(local, remote srtp.Keys) {
	p.session.recordKeys(sdk.KeyLog{Path: p.path, Client: local, Server: remote})
	p.tap.Attempts[p.attemptIndex].Relay = p.getNodeIndex(p.path.Remote)
	p.setRelay(p.relaysByAddress[p.path.Remote])
}

// AppendDatagram sends on the interface that the player knows. The peer itself sees only link 0.
func (p *whepPlayer) AppendDatagram(path udpio.Path, size int) []byte {
	path.Link = p.reportedAttachment.index
	return p.device.AppendDatagram(path, size)
}

func (p *whepPlayer) HandleDatagram(now time.Time, path udpio.Path, data []byte) {
	if p.client == nil {
		return
	}
	path.Link = 0
	p.path, p.silenceDeadline = path, now.Add(whepSilenceTimeout)
	p.client.HandleDatagram(now, path, data)
}

func (p *whepPlayer) Poll(now time.Time, _ udpio.Output) time.Time {
	if p.client == nil {
		return time.Time{}
	}
	deadline := p.client.Poll(now, p)
	reception := p.client.GetStatistics()
	for _, frame := range p.frames {
		p.playFrame(now, frame, reception)
	}
	p.frames = p.frames[:0]
	switch {
	case p.client == nil:
	case p.client.IsConnected() && !p.hasVideo:
		return deadline
	case p.client.Err() == nil && now.Before(p.silenceDeadline):
		return transport.PickEarlier(deadline, p.silenceDeadline)
	default:
		p.reconnect(now)
	}
	return time.Time{}
}

func (p *whepPlayer) playFrame(now time.Time, frame *media.Frame, reception rtpmedia.ReceiverStatistics) {
	if !frame.Track.IsVideo() {
		p.playAudio(now, frame)
		return
	}
	renderTime := p.videoBuffer.scheduleFrame(p.getOffset(now), frame, reception)
	p.hasVideo = true
	if isDecoded := p.decodeVideo(frame); !isDecoded {
		return
	}
	// Each picture but the first waits for its sound.
	if len(p.tap.Frames) > 0 {
		renderTime = max(renderTime, p.renderTime, p.playback.decoded.captureTime+p.audioBuffer.delay)
	}
	p.renderTime = renderTime
	p.showPicture(p.delayUntilDecoded(p.startTime.Add(renderTime), now))
}

func (p *whepPlayer) playAudio(now time.Time, frame *media.Frame) {
	captureTime, isDecoded := p.decodeAudio(frame.Data)
	if !isDecoded {
		return
	}
	pictureTime := p.videoBuffer.findPictureTime(p.getOffset(now), frame)
	if start, duration := p.audioBuffer.schedulePacket(p.getOffset(now), captureTime, pictureTime); duration > 0 {
		p.playback.scorer.PlayAudio(start, experience.AudioSpan{
			SampleCount:   int(experience.SampleRate * duration / time.Second),
			CaptureTime:   captureTime,
			MediaDuration: source.AudioPacketDuration,
		})
	}
}

func (p *whepPlayer) reconnect(now time.Time) {
	p.stop(now, true)
	p.setRelay(nil)
	p.startSession(now)
}

func (p *whepPlayer) handleNetworkChange(now time.Time) {
	client := p.client
	if !p.hasVideo {
		p.reconnect(now)
		return
	}
	p.requests.reset()
	p.silenceDeadline = now.Add(whepSilenceTimeout)
	index := p.beginAttempt(now, record.AttemptRestart, p.path.Remote, false)
	var local, remote peer.Credentials
	p.requests.start(func(ctx context.Context, _ *http.Client) (err error) {
		local, remote, err = client.SignalICERestart(ctx)
		return err
	}, func(now time.Time, err error) {
		if p.client != client {
			return // The viewer has left, and its DELETE keeps the requests open.
		}
		if p.recordResult(now, &p.tap.Attempts[index], err); err != nil {
			p.reconnect(now)
			return
		}
		client.RestartICE(now, local, remote)
	})
}

func (p *whepPlayer) stop(now time.Time, isSilent bool) {
	client := p.client
	p.client, p.hasVideo, p.videoBuffer = nil, false, videoJitterBuffer{}
	if client != nil && !isSilent {
		client.Close(now, p)
		p.requests.start(func(ctx context.Context, _ *http.Client) error { return client.Delete(ctx) }, func(time.Time, error) { p.requests.reset() })
		return
	}
	if client != nil {
		client.Close(now, nil)
	}
	p.requests.reset()
}
