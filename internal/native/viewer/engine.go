// Package viewer is the SDK's protocol as a sans-I/O state machine: join, restart, resume and the
// choice between them. The public client, the load generator and child relays drive it.
// docs/protocol.md specifies the behaviour, and journal/sdk-recovery.md gives the reasons.
package viewer

import (
	"bytes"
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/playout"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// maxEarlyPackets bounds the SRTP that waits for a resume's server flight: the budget of 8 padded copies.
const maxEarlyPackets = 24

// Engine is one viewer. One goroutine calls all its methods, and calls Poll after any other method and
// at the deadline that Poll returned.
type Engine struct {
	config     Config
	random     rand.PCG
	playout    *playout.Receiver
	err        error
	startTime  time.Time
	statistics Statistics

	// link and useTCP select the path of new requests.
	link   uint32
	useTCP bool
	// region is the index in Config.Regions of the session's region.
	region int
	rtt    time.Duration
	// isRTTCurrent is false until rtt has a sample from the present link.
	isRTTCurrent bool
	// activityTime is the latest answer from any relay, or the start of the latest join or recovery.
	activityTime time.Time
	replyKey     control.Key
	transactions []*transaction
	attemptCount int

	session session
	// current is the only connection whose SRTP keys are in use, or nil.
	current      *connection
	earlyPackets []udpio.Datagram
	// join and recovery are nil while the viewer plays undisturbed.
	join     *joinState
	recovery *recoveryState
	cause    Cause
	// alternates are the relays that the session's relays have named, best first.
	alternates []control.Relay
	// udpProbeTime is when a viewer on TCP next tests UDP.
	udpProbeTime time.Time
}

// New returns an Engine that starts its join at the first Poll. Err reports an invalid config.
func New(now time.Time, config Config) *Engine {
	e := &Engine{config: config, startTime: now, err: config.validate()}
	e.random.Seed(config.Seed, 0)
	_, _ = cryptorand.Read(e.replyKey[:]) // crypto/rand.Read never returns an error.
	playoutConfig := playout.Config{OnFrame: e.handleFrame}
	if config.Node != nil {
		playoutConfig.AllTracks, playoutConfig.ContinueFrom = true, config.Node.Stream
	}
	e.playout = playout.NewReceiver(now, playoutConfig)
	if e.err == nil {
		e.startJoin(now, nil)
	}
	return e
}

// Err returns why the Engine has stopped, or nil. Network failures never stop a viewer.
func (e *Engine) Err() error { return e.err }

func (e *Engine) stop(err error) {
	if e.err == nil {
		e.err = err
	}
}

// HandleDatagram processes a datagram from a relay. It may modify data, and does not retain it.
func (e *Engine) HandleDatagram(now time.Time, path udpio.Path, data []byte) {
	isValid := false
	switch {
	case e.err != nil:
		return
	case srtp.IsRTP(data):
		isValid = e.handleSRTP(now, path, data)
	case control.IsControl(data):
		var response control.Response
		isValid = response.Parse(data) == nil && e.handleResponse(now, path, &response)
	}
	if !isValid {
		e.statistics.DroppedDatagramCount++
	}
}

func (e *Engine) handleSRTP(now time.Time, path udpio.Path, packet []byte) (isValid bool) {
	id := control.ConnectionID(binary.BigEndian.Uint32(packet[8:]))
	c := e.current
	if e.join != nil && e.join.pending != nil && e.join.pending.subject.Connection == id {
		c = e.join.pending
	}
	if c == nil || c.subject.Connection != id {
		return e.bufferEarlyPacket(path, packet)
	}
	plaintext, _, err := c.receiver.OpenRTP(packet)
	if err != nil {
		return false
	}
	if c != e.current {
		e.finishJoin(now)
	}
	c.inputTime = now
	if c.awaitsPacket && path.Link == c.subject.Path.Link {
		c.awaitsPacket = false
		e.emitEvent(now, EventFirstPacket, c.subject)
	}
	if e.config.OnPacket != nil {
		e.config.OnPacket(id)
	}
	silenceDeadline := e.playout.GetSilenceDeadline()
	e.playout.HandleRTP(now, plaintext)
	// Only the packets of a relay that still receives feedback extend the deadline.
	if e.recovery != nil && path.Link == e.link && e.playout.GetSilenceDeadline().After(silenceDeadline) {
		e.recovery.relayInputTime = now
	}
	return true
}

// bufferEarlyPacket keeps a packet that may belong to a resume whose server flight is late or lost.
func (e *Engine) bufferEarlyPacket(path udpio.Path, packet []byte) bool {
	if len(e.earlyPackets) == maxEarlyPackets || e.findTransaction(func(t *transaction) bool {
		return t.request.Kind == control.KindResume && t.subject.Path.Remote == path.Remote
	}) == nil {
		return false
	}
	e.earlyPackets = append(e.earlyPackets, udpio.Datagram{Path: path, Data: bytes.Clone(packet)})
	return true
}

// Poll renders the frames and writes the datagrams that are due. It returns the next deadline, or the
// zero time once the Engine has stopped.
func (e *Engine) Poll(now time.Time, output udpio.Output) time.Time {
	if e.err != nil {
		return time.Time{}
	}
	var writer transport.PacketWriter
	if c := e.current; c != nil {
		c.sender.Output, c.sender.Path = output, c.subject.Path
		writer = c.sender
	}
	deadline := e.playout.Poll(now, writer)
	if e.err != nil {
		return time.Time{}
	}
	if e.current != nil {
		deadline = transport.PickEarlier(deadline, e.pollConnection(now))
	}
	if e.recovery != nil {
		deadline = transport.PickEarlier(deadline, e.pollRecovery(now))
	}
	if e.join != nil {
		deadline = transport.PickEarlier(deadline, e.pollJoin(now))
	}
	if len(e.transactions) > 0 {
		deadline = transport.PickEarlier(deadline, e.pollTransactions(now, output))
	}
	return deadline
}

// NotifyNetworkChange makes link the Path.Link of all further requests. Media that still arrives on the
// previous link is played until the relay has moved.
func (e *Engine) NotifyNetworkChange(now time.Time, link uint32) {
	if e.err != nil {
		return
	}
	e.link = link
	e.changePath(now, false, CauseNetworkChange)
	if e.join != nil {
		e.startJoin(now, nil)
	}
}

// SetToken sets the token of later joins. The present session stays bound to the token that opened it.
func (e *Engine) SetToken(token string) {
	if token == e.config.Token {
		return
	}
	e.config.Token = token
	e.stop(e.config.validate())
	if e.join != nil {
		e.join.awaitsToken = false
	}
}

// RequestKeyframe asks for a keyframe of track, for example after a decoder error.
func (e *Engine) RequestKeyframe(track media.Track) { e.playout.RequestKeyframe(track) }

// Leave tells the relay to stop sending, and stops the Engine with ErrLeft.
func (e *Engine) Leave(now time.Time, output udpio.Output) {
	if e.err != nil {
		return
	}
	e.err = ErrLeft
	if e.join != nil && e.join.pending != nil {
		e.transmitRequest(now, output, e.makeLeave(e.join.pending))
	}
	if e.current != nil {
		e.transmitRequest(now, output, e.makeLeave(e.current))
	}
}
