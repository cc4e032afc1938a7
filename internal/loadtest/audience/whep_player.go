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
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
	"github.com/liverelay/liverelay/internal/webrtc/whepclient"
)

const (
	// whepSilenceTimeout is how long a player waits for a datagram before it opens a new session. It does
	// not apply between the handshake and the first frame, because a server may wait for a keyframe.
	whepSilenceTimeout = 2 * time.Second
	// The playout buffer grows when a frame is late, and shrinks by playing at whepPlayoutSpeed.
	whepPlayoutSpeed = 1.02
	maxPlayoutDelay  = 500 * time.Millisecond
	videoClockRate   = 90000
	// whepAudioBuffer is how long the first audio packet waits, and the first one after an underrun. It lets a
	// video frame that is repaired within 150 ms appear in sync.
	whepAudioBuffer = 150 * time.Millisecond
)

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
	frames        []*media.Frame
	renderTime    time.Time
	lastTimestamp uint32
	// audioDelay is the time from capture to the audio device, or 0 before the first audio packet.
	audioDelay time.Duration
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
	p.attemptIndex = p.beginAttempt(now, record.AttemptJoin, netip.AddrPort{})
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
	for _, frame := range p.frames {
		p.playFrame(now, frame)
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

func (p *whepPlayer) playFrame(now time.Time, frame *media.Frame) {
	if !frame.Track.IsVideo() {
		p.playAudio(now, frame)
		return
	}
	var delay time.Duration
	if p.hasVideo {
		interval := float64(int32(frame.Timestamp-p.lastTimestamp)) / videoClockRate / whepPlayoutSpeed
		delay = p.renderTime.Sub(now) + time.Duration(interval*float64(time.Second))
	}
	p.renderTime = now.Add(max(min(delay, maxPlayoutDelay), p.renderTime.Sub(now), 0))
	p.lastTimestamp, p.hasVideo = frame.Timestamp, true
	if isDecoded := p.decodeVideo(frame); !isDecoded {
		return
	}
	// Each picture but the first waits for its sound.
	soundTime := p.startTime.Add(p.playback.decoded.captureTime + p.audioDelay)
	if len(p.tap.Frames) > 0 && soundTime.After(p.renderTime) {
		p.renderTime = soundTime
	}
	p.showPicture(p.renderTime)
}

// playAudio plays at real time. A late packet raises the delay, and one that would wait too long is dropped.
func (p *whepPlayer) playAudio(now time.Time, frame *media.Frame) {
	captureTime, isDecoded := p.decodeAudio(frame.Data)
	if !isDecoded {
		return
	}
	transitTime := p.getOffset(now) - captureTime
	if transitTime > p.audioDelay {
		p.audioDelay = transitTime + whepAudioBuffer
	} else if p.audioDelay-transitTime > maxPlayoutDelay {
		p.audioDelay -= source.AudioPacketDuration
		return
	}
	p.playback.scorer.PlayAudio(captureTime+p.audioDelay, experience.AudioSpan{
		SampleCount:   int(experience.SampleRate * source.AudioPacketDuration / time.Second),
		CaptureTime:   captureTime,
		MediaDuration: source.AudioPacketDuration,
	})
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
	index := p.beginAttempt(now, record.AttemptRestart, p.path.Remote)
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
	p.client, p.hasVideo = nil, false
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
