// Package peer is the standard WebRTC transport of one peer: ICE, DTLS 1.2 or 1.3, and SRTP.
//
// A Peer is a sans-I/O state machine that one goroutine drives. Only its DTLS handshake runs
// elsewhere (see Pool), and that state is released a few seconds after the handshake.
package peer

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// ConnectTimeout limits the time from New to the end of the DTLS handshake.
	ConnectTimeout = 15 * time.Second
	// ConsentTimeout is how long a path stays usable without authenticated input (RFC 7675 5.1).
	ConsentTimeout = 30 * time.Second
	// handshakeLinger is how long DTLS state outlives the last DTLS datagram once the remote has
	// shown that it has the SRTP keys. A DTLS 1.3 client may still be waiting for its ACK then.
	handshakeLinger = 3 * time.Second
	// flightCopyCount is how many times each DTLS datagram is sent. A copy costs under 1 KB, and a
	// lost final flight costs the keyframe that follows it.
	flightCopyCount = 2
	// pinnedFlightCopyCount applies with Config.PinsPath, where the handshake is most of the time to the first frame.
	pinnedFlightCopyCount = 3
)

// The reasons for which a Peer ends, besides a failed DTLS handshake.
var (
	ErrClosed         = errors.New("connection closed")
	ErrClosedByRemote = errors.New("connection closed by the remote peer")
	ErrConnectTimeout = errors.New("connection timed out")
	ErrConsentExpired = fmt.Errorf("no authenticated packet from the remote peer for %v", ConsentTimeout)
)

// Config describes one connection. Wake runs on any goroutine, and the other callbacks run on the
// goroutine that drives the Peer.
type Config struct {
	// Controlling selects the controlling agent of a client. Otherwise the Peer is ICE-lite.
	Controlling   bool
	Local, Remote Credentials
	// RemoteCandidates are the paths that a controlling agent checks, best first.
	RemoteCandidates  []udpio.Path
	DTLSClient        bool
	Certificate       *tls.Certificate
	RemoteFingerprint Fingerprint
	// AvoidDuplicateFlights sends each DTLS flight once and retransmits it only after 1 s. It is off
	// because a lost flight then costs that second. Turn it on for hosts, because a late record
	// stalls ffmpeg, and we have tested few other encoders. See journal/webrtc-handshake.md.
	AvoidDuplicateFlights bool
	// RemoteIsFFmpeg applies the workarounds that ffmpeg.go lists.
	RemoteIsFFmpeg bool
	// SendsSingleCopies sends each DTLS flight once per timeout, as a browser does.
	SendsSingleCopies bool
	// KeepDTLS keeps the DTLS state, so that the remote's close_notify ends the connection at any age.
	// It is off because that state takes about 50 KB and 3 goroutines. Turn it on for hosts, which are
	// few. See journal/webrtc-handshake.md.
	KeepDTLS bool
	// KeepaliveInterval, if not zero, is the period of an empty RTCP report while Endpoint is idle.
	// It lets the remote tell a silent show from a dead path.
	KeepaliveInterval time.Duration
	// ChecksConsent makes a lite agent send checks to a silent remote, so that media pauses after 5 s instead
	// of 12 s. It is off because a host gets no media. Turn it on for viewers. See journal/webrtc-handshake.md.
	ChecksConsent bool
	// PinsPath is for a lite agent that has had no signaling, and so lacks Remote and can send no checks. It uses
	// only the path of the first check, which DTLS validates. Only SRTP and SRTCP renew consent, because a check can
	// be a replay.
	PinsPath bool
	// Endpoint is first polled when media can flow. It may be nil until SetEndpoint.
	Endpoint transport.Endpoint
	// FirstSequenceNumbers, by SSRC, replaces the random starts of the streams that this side sends.
	FirstSequenceNumbers map[uint32]uint16
	// Pool bounds public-key work. Nil selects a pool that the whole process shares.
	Pool *Pool
	// Wake asks the owner to call Poll. It must not block.
	Wake func()
	// OnKeys, if set, receives the SRTP keys before their first use.
	OnKeys func(local, remote srtp.Keys)
	// OnPath, if set, reports each change of a path's state, for routing.
	OnPath func(udpio.Path, PathState)
	// OnDrop, if set, reports a malformed or unauthenticated datagram.
	OnDrop func()
}

// Peer is one WebRTC connection. Call Poll after New, HandleDatagram and RestartICE.
type Peer struct {
	config          Config
	agent           agent
	connectDeadline time.Time
	err             error

	// handshake is nil before the first authenticated path and after the release.
	handshake         *handshake
	ffmpegFlights     ffmpegFlightFilter
	lastDTLSTime      time.Time
	remoteHasKeys     bool
	hasPolledEndpoint bool
	closeNotify       []byte
	keepaliveTime     time.Time
	// keepaliveReport is an RTCP receiver report without report blocks, from a random SSRC.
	keepaliveReport []byte
	sender          *srtp.Sender
	receiver        *srtp.Receiver
}

// New returns a Peer that has ConnectTimeout to connect.
func New(now time.Time, config Config) *Peer {
	if config.Pool == nil {
		config.Pool = getSharedPool()
	}
	if config.OnPath == nil {
		config.OnPath = func(udpio.Path, PathState) {}
	}
	if config.Endpoint == nil {
		config.Endpoint = idleEndpoint{}
	}
	if config.RemoteIsFFmpeg {
		config.KeepaliveInterval = 0
	}
	return &Peer{config: config, agent: newAgent(now, config), connectDeadline: now.Add(ConnectTimeout)}
}

// idleEndpoint sends nothing and discards its input.
type idleEndpoint struct{}

func (idleEndpoint) HandleRTP(time.Time, []byte)                      {}
func (idleEndpoint) HandleRTCP(time.Time, []byte)                     {}
func (idleEndpoint) Poll(time.Time, transport.PacketWriter) time.Time { return time.Time{} }

// SetEndpoint supplies the Endpoint that Config lacked.
func (p *Peer) SetEndpoint(endpoint transport.Endpoint) {
	p.config.Endpoint = endpoint
	p.hasPolledEndpoint = false
}

// SetCSRC adds csrc to each further RTP packet that has room for it. The Peer must have connected.
func (p *Peer) SetCSRC(csrc uint32) { p.sender.CSRC = csrc }

// Err returns why the connection ended, or nil while it is alive.
func (p *Peer) Err() error { return p.err }

// IsConnected reports whether the handshake is complete and the connection is alive.
func (p *Peer) IsConnected() bool { return p.sender != nil && p.err == nil }

// GetPath returns the path of the media, or the zero value before there is one.
func (p *Peer) GetPath() udpio.Path {
	if p.agent.mediaPair == nil {
		return udpio.Path{}
	}
	return p.agent.mediaPair.path
}

// RestartICE replaces both sides' credentials. DTLS and SRTP state is kept, and media stays on its
// path until another is nominated.
func (p *Peer) RestartICE(now time.Time, local, remote Credentials) {
	p.agent.restart(now, local, remote)
}

// RenominatePath makes a controlling agent check the path of its media now, because its own address may have changed. A
// lite agent follows without signaling.
func (p *Peer) RenominatePath(now time.Time) {
	if pair := p.agent.mediaPair; pair != nil {
		pair.scheduleCheck(now, true)
	}
}

// RestartChecks is RenominatePath for a new network, on which another candidate may be the best. Media stays on its
// path until one has answered.
func (p *Peer) RestartChecks(now time.Time) {
	p.agent.nominatedPair = nil
	p.agent.scheduleAllChecks(now)
}

// HandleDatagram processes one datagram, and may overwrite it.
func (p *Peer) HandleDatagram(now time.Time, path udpio.Path, datagram []byte) {
	if p.err == nil && !p.demultiplexDatagram(now, path, datagram) && p.config.OnDrop != nil {
		p.config.OnDrop()
	}
}

// demultiplexDatagram dispatches on the first byte (RFC 7983), and returns false for a drop.
func (p *Peer) demultiplexDatagram(now time.Time, path udpio.Path, datagram []byte) bool {
	if len(datagram) == 0 {
		return false
	}
	if IsSTUN(datagram) {
		return p.agent.handleSTUN(now, path, datagram)
	}
	pair := p.agent.findPair(path)
	if pair == nil {
		return false
	}
	if datagram[0] >= 20 && datagram[0] < 64 {
		p.agent.recordDTLS(now, pair, len(datagram))
		p.lastDTLSTime = now
		if p.config.RemoteIsFFmpeg && datagram[0] == contentTypeApplicationData {
			p.config.KeepaliveInterval = ffmpegBlockedKeepaliveInterval
		}
		p.startHandshake()
		return p.handshake == nil || p.handshake.enqueueDatagram(datagram)
	}
	if p.receiver == nil {
		return p.handshake != nil && p.handshake.holdPacket(path, datagram)
	}
	if !p.openPacket(now, datagram) {
		return false
	}
	pair.lastInputTime, p.remoteHasKeys = now, true
	return true
}

func (p *Peer) openPacket(now time.Time, datagram []byte) bool {
	if srtp.IsRTCP(datagram) {
		packet, _, err := p.receiver.OpenRTCP(datagram)
		if err == nil {
			p.config.Endpoint.HandleRTCP(now, packet)
		}
		return err == nil
	}
	packet, _, err := p.receiver.OpenRTP(datagram)
	if err == nil {
		p.config.Endpoint.HandleRTP(now, packet)
	}
	return err == nil
}

// Poll sends what is due and returns the next deadline, or the zero time once Err is not nil.
func (p *Peer) Poll(now time.Time, output udpio.Output) time.Time {
	if p.err != nil {
		return time.Time{}
	}
	p.agent.writeResponses(output)
	next := p.agent.writeChecks(now, output)
	if p.agent.handshakePair != nil {
		p.startHandshake()
	}
	if p.handshake != nil {
		next = transport.PickEarlier(next, p.pollHandshake(now, output))
	}
	deadline := p.connectDeadline
	isSendable := p.sender != nil && p.agent.mediaPair != nil
	if isSendable {
		deadline = p.agent.mediaPair.lastInputTime.Add(ConsentTimeout)
	}
	if !now.Before(deadline) {
		p.endConnection(p.describeTimeout())
	}
	if p.err != nil {
		return time.Time{}
	}
	if isSendable && p.config.ChecksConsent {
		next = transport.PickEarlier(next, p.agent.writeConsentCheck(now, output))
	}
	if isSendable && !p.IsRemoteSilent(now) {
		p.notifyObservers(now)
		p.sender.Output, p.sender.Path = output, p.agent.mediaPair.path
		next = transport.PickEarlier(next, p.pollEndpoint(now))
	}
	return transport.PickEarlier(next, deadline)
}

// notifyObservers tells the Endpoint about the path that the next poll uses.
func (p *Peer) notifyObservers(now time.Time) {
	pair := p.agent.mediaPair
	switch {
	case !p.hasPolledEndpoint:
		if observer, ok := p.config.Endpoint.(transport.RTTObserver); ok && pair.firstRTT > 0 {
			observer.SetInitialRTT(pair.firstRTT)
		}
	case p.sender.Path != pair.path:
		if observer, ok := p.config.Endpoint.(transport.PathObserver); ok {
			observer.HandlePathChange(now)
		}
	}
}

func (p *Peer) pollEndpoint(now time.Time) time.Time {
	p.hasPolledEndpoint = true
	previousCount := p.sender.PacketCount
	next := p.config.Endpoint.Poll(now, p.sender)
	if err := p.sender.Err(); err != nil {
		p.endConnection(err)
	}
	if p.config.KeepaliveInterval == 0 {
		return next
	}
	if p.sender.PacketCount == previousCount && !now.Before(p.keepaliveTime) {
		p.sender.WriteRTCP(p.keepaliveReport)
	}
	if p.sender.PacketCount != previousCount {
		p.keepaliveTime = now.Add(p.config.KeepaliveInterval)
	}
	return transport.PickEarlier(next, p.keepaliveTime)
}

func (p *Peer) describeTimeout() error {
	switch {
	case p.agent.handshakePair == nil:
		return fmt.Errorf("%w: no ICE check succeeded in %v", ErrConnectTimeout, ConnectTimeout)
	case p.sender == nil:
		return fmt.Errorf("%w: the DTLS handshake did not finish in %v", ErrConnectTimeout, ConnectTimeout)
	case p.agent.mediaPair == nil:
		return fmt.Errorf("%w: the nominated address did not answer in %v", ErrConnectTimeout, ConnectTimeout)
	default:
		return ErrConsentExpired
	}
}

func (p *Peer) startHandshake() {
	if p.handshake == nil && p.sender == nil {
		p.handshake = newHandshake(p.config)
	}
}

func (p *Peer) pollHandshake(now time.Time, output udpio.Output) time.Time {
	if p.config.RemoteIsFFmpeg && p.remoteHasKeys {
		p.releaseHandshake()
		return time.Time{}
	}
	result := p.handshake.takeResult()
	if p.config.RemoteIsFFmpeg {
		result.datagrams = p.ffmpegFlights.filterFlight(now, result.datagrams)
	} else if p.config.PinsPath {
		result.datagrams = slices.Repeat(result.datagrams, pinnedFlightCopyCount)
	} else if !p.config.AvoidDuplicateFlights && !p.config.SendsSingleCopies {
		result.datagrams = slices.Repeat(result.datagrams, flightCopyCount)
	}
	for _, datagram := range result.datagrams {
		p.agent.writeDTLS(now, output, datagram)
	}
	if result.keys != nil && result.err == nil {
		result.err = p.installKeys(now, result.keys)
	}
	if result.err != nil {
		p.endConnection(result.err)
	}
	if p.err != nil || p.sender == nil || p.config.KeepDTLS {
		return time.Time{}
	}
	releaseTime := p.lastDTLSTime.Add(ConsentTimeout)
	if p.remoteHasKeys {
		releaseTime = p.lastDTLSTime.Add(handshakeLinger)
	}
	if now.Before(releaseTime) {
		return releaseTime
	}
	p.releaseHandshake()
	return time.Time{}
}

func (p *Peer) installKeys(now time.Time, keys *sessionKeys) error {
	sender, senderErr := srtp.NewSender(keys.local)
	receiver, receiverErr := srtp.NewReceiver(keys.remote)
	if err := errors.Join(senderErr, receiverErr); err != nil {
		return err
	}
	for ssrc, sequenceNumber := range p.config.FirstSequenceNumbers {
		sender.StartStream(ssrc, sequenceNumber)
	}
	p.sender, p.receiver = sender, receiver
	p.keepaliveReport = binary.BigEndian.AppendUint32([]byte{0x80, 201, 0, 1}, rand.Uint32())
	if p.config.OnKeys != nil {
		p.config.OnKeys(keys.local, keys.remote)
	}
	p.agent.completeHandshake()
	if p.config.PinsPath {
		p.agent.mediaPair.lastInputTime = now
	}
	for _, packet := range p.handshake.heldPackets {
		p.HandleDatagram(now, packet.path, packet.data)
	}
	p.handshake.heldPackets = nil
	return nil
}

// releaseHandshake frees the DTLS state. If the handshake is complete, it keeps one encrypted
// close_notify record for Close.
func (p *Peer) releaseHandshake() {
	if p.handshake == nil {
		return
	}
	if p.sender != nil && !p.config.RemoteIsFFmpeg {
		p.closeNotify = p.handshake.sealCloseNotify()
	}
	p.handshake.cancel()
	p.handshake = nil
}

func (p *Peer) endConnection(err error) {
	if p.err == nil {
		p.err = err
		p.releaseHandshake()
		for _, pair := range p.agent.pairs {
			p.agent.onPath(pair.path, PathRemoved)
		}
	}
}

// Close ends the connection and sends close_notify, unless output is nil. The owner must call it
// before it discards a Peer whose Err is nil.
func (p *Peer) Close(_ time.Time, output udpio.Output) {
	if p.err != nil {
		return
	}
	p.endConnection(ErrClosed)
	if output != nil && p.closeNotify != nil && p.agent.mediaPair != nil {
		udpio.WriteDatagram(output, p.agent.mediaPair.path, p.closeNotify)
	}
}
