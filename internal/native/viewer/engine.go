// Package viewer is the SDK's protocol as a sans-I/O state machine. The public client and the load generator
// drive it. docs/protocol.md specifies the behaviour.
//
// Engine routes datagrams and deadlines to its parts: a join opens a session, a connection carries one epoch
// of it, a recovery chooses between restart, resume and join after an interruption, and the resumer redeems
// tickets. All of them send through the transactionTable. Only a part's constructor and methods assign its fields.
package viewer

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/receiver"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// Engine is one viewer. One goroutine calls all its methods, and calls Poll after any other method and
// at the deadline that Poll returned.
type Engine struct {
	config     Config
	random     rand.PCG
	playout    *receiver.Receiver
	err        error
	startTime  time.Time
	statistics Statistics
	reporter   playbackReporter
	// deadline is the result of the latest Poll.
	deadline time.Time
	// awaitsInput means that the latest Poll followed a pause of this process, so the sockets may hold unread datagrams.
	// It is never set in two consecutive polls.
	awaitsInput bool
	// replyKey signs joins and probes, and their answers.
	replyKey control.Key

	events        eventEmitter
	network       network
	directory     directory
	transactions  transactionTable
	session       session
	resumer       resumer
	proofs        addressProofs
	stalls        stallDetector
	leads         leadDetector
	keyframeHedge keyframeHedge
	survey        regionSurvey
	stateReport   stateReport

	// current is the only connection whose SRTP keys are in use, or nil.
	current *connection
	// join and recovery are nil while the viewer plays undisturbed.
	join     *join
	recovery *recovery
	// preparation is nil without Config.IsPreparation.
	preparation *preparation
}

// New returns an Engine that starts its join at the first Poll. Err reports an invalid config.
func New(now time.Time, config Config) *Engine {
	e := &Engine{config: config, startTime: now, err: config.validate()}
	e.random.Seed(config.Seed, 0)
	cryptorand.Read(e.replyKey[:])
	playoutConfig := receiver.Config{Playout: e.buildPlayoutConfig()}
	if config.IsPreparation {
		e.preparation = newPreparation(now, e)
		playoutConfig.AllTracks = true
		playoutConfig.Playout.OnFrame = e.preparation.holdKeyframe
	}
	e.playout = receiver.New(now, playoutConfig)
	e.events = eventEmitter{onEvent: config.OnEvent}
	e.directory = directory{config: &e.config, random: &e.random}
	e.transactions = transactionTable{events: &e.events, network: &e.network, playout: e.playout, startTime: now}
	e.resumer = resumer{engine: e}
	e.stalls = stallDetector{engine: e, frameTime: now}
	e.leads = leadDetector{engine: e}
	e.keyframeHedge = keyframeHedge{engine: e}
	e.survey = regionSurvey{engine: e}
	if e.err == nil {
		e.loadHistory(now)
		e.directory.recordPass(config.Pass)
		e.startJoin(now, e.loadStart())
	}
	return e
}

// Err returns why the Engine has stopped, or nil. Network failures never stop a viewer.
func (e *Engine) Err() error { return e.err }

// isPlayer is false for a preparation.
func (e *Engine) isPlayer() bool { return e.preparation == nil }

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
		isValid = e.handleControl(now, path, data)
	}
	if !isValid {
		e.countDroppedDatagram()
	}
}

func (e *Engine) handleSRTP(now time.Time, path udpio.Path, packet []byte) (isValid bool) {
	id := control.ConnectionID(binary.BigEndian.Uint32(packet[8:]))
	c := e.current
	if e.join != nil && e.join.pending != nil && e.join.pending.subject.Connection == id {
		c = e.join.pending
	}
	if c == nil || c.subject.Connection != id {
		return e.transactions.bufferEarlyPacket(path, packet)
	}
	plaintext, _, err := c.receiver.OpenRTP(packet)
	if err != nil {
		return false
	}
	if c != e.current {
		e.join.handlePacket(now)
	}
	e.acceptPacket(now, c, path, plaintext)
	return true
}

// acceptPacket passes a plaintext packet of c to the playout.
func (e *Engine) acceptPacket(now time.Time, c *connection, path udpio.Path, plaintext []byte) {
	c.recordPacket(now, path)
	if e.config.OnPacket != nil {
		e.config.OnPacket(c.subject.Connection)
	}
	silenceDeadline := e.playout.SilenceDeadline()
	e.playout.SetTCP(path.TCP)
	e.playout.HandleRTP(now, plaintext)
	// Only the packets of a relay that still receives feedback extend the deadline.
	if e.recovery != nil && path.Link == e.network.link && e.playout.SilenceDeadline().After(silenceDeadline) {
		e.recovery.recordRelayInput(now)
	}
}

// handleControl authenticates a STUN message and passes it to the part that waits for it.
func (e *Engine) handleControl(now time.Time, path udpio.Path, datagram []byte) (isValid bool) {
	response := &control.Response{}
	if err := response.Parse(datagram); err != nil {
		return false
	}
	if replace := e.config.ReplaceAlternates; replace != nil {
		response.Alternates = replace(response.Alternates)
	}
	if response.Notice {
		return e.current != nil && e.current.handleNotice(now, response)
	}
	t := e.transactions.findByID(response.Transaction)
	if t == nil { // The answer to a redundant copy.
		if e.join != nil {
			e.join.handleRedundantAnswer(now, response)
		}
		return true
	}
	isHint := response.Status == control.StatusUnknownConnection && t.connection != nil
	if !isHint && !response.VerifyIntegrity(t.key) {
		return false
	}
	silence := now.Sub(e.network.activityTime)
	if e.join != nil || e.recovery != nil {
		silence = 0 // Their requests may occupy the link without any answer.
	}
	e.network.recordActivity(now)
	e.directory.recordAnswer(t.subject.Path.Remote)
	if t.hasTimestamp() {
		// A timestamp is rounded down to a millisecond.
		elapsed := e.transactions.measureRTT(now, response.Transaction) + time.Millisecond
		if t.request.Kind == control.KindRestart {
			e.network.uplink.recordDelivery(control.PaddedRequestSize, elapsed)
		}
		e.network.uplink.recordAnswer(now, now.Add(-elapsed))
	}
	if t.measuresRTT() && t.region == e.directory.region && e.network.carriesPath(path) {
		e.network.recordRTT(e.transactions.measureRTT(now, response.Transaction), silence)
	}
	if e.recovery != nil {
		e.recovery.recordRegionAnswer(now, t, response.Status)
	}
	switch t.request.Kind {
	case control.KindJoin:
		if t.state == transactionSuperseded {
			t.holdFlight(response)
		} else {
			e.join.handleResponse(now, t, response)
		}
	case control.KindProbe:
		e.handleProbeResponse(now, t, response)
	case control.KindResume:
		e.resumer.handleResponse(now, t, response)
	case control.KindCheck:
		t.connection.handleCheckResponse(now, t, response)
	case control.KindRestart:
		e.recovery.handleRestartResponse(now, t, response)
	}
	return true
}

// Poll renders the frames and writes the datagrams that are due. It returns the next deadline, or the
// zero time once the Engine has stopped.
func (e *Engine) Poll(now time.Time, output udpio.Output) time.Time {
	if e.err != nil {
		e.sendFinalReport(now, output)
		return time.Time{}
	}
	if !e.deadline.IsZero() && now.Sub(e.deadline) >= minSuspension {
		e.playout.RecordSuspension()
	}
	e.awaitsInput = !e.awaitsInput && !e.deadline.IsZero() && now.Sub(e.deadline) >= minProcessPause
	e.pollSuperseded(now)
	var writer transport.PacketWriter
	if c := e.playingConnection(); c != nil {
		writer = c.bindSender(output)
	}
	deadline := e.playout.Poll(now, writer)
	if e.preparation != nil {
		deadline = transport.PickEarlier(deadline, e.preparation.poll(now, output))
	}
	if e.err != nil {
		return time.Time{}
	}
	if e.current != nil && e.preparation == nil {
		deadline = transport.PickEarlier(deadline, e.current.poll(now, output))
	}
	if e.isPlayer() {
		deadline = transport.PickEarlier(deadline, e.join.pollEarlyMedia(now))
		deadline = transport.PickEarlier(deadline, e.stalls.poll(now))
		deadline = transport.PickEarlier(deadline, e.leads.poll(now))
		deadline = transport.PickEarlier(deadline, e.keyframeHedge.poll(now))
		deadline = transport.PickEarlier(deadline, e.survey.poll(now))
	}
	if e.recovery != nil {
		e.recovery.closeSilentConnections(now, output)
		deadline = transport.PickEarlier(deadline, e.recovery.poll(now))
	}
	if e.join != nil {
		deadline = transport.PickEarlier(deadline, e.join.poll(now))
	}
	e.deadline = transport.PickEarlier(deadline, e.transactions.poll(now, output))
	return e.deadline
}

// adoptConnection makes c the source of media. From here on, packets of the previous connection have no
// key and are dropped (P4).
func (e *Engine) adoptConnection(now time.Time, c *connection) {
	if e.current != nil {
		e.current.leaveAsReplaced(now)
	}
	e.reporter.startConnection()
	c.markOpen()
	e.current = c
	e.directory.setRegion(c.region)
	e.directory.clearFallbackRegion()
	e.survey.schedule(now)
	e.network.setTransport(now, c.subject.Path.TCP)
	e.endRecovery(now)
	if c.hasPlayout {
		e.playout.ChangePath(now, e.network.rtt()) // Early media may have paused for the Hello, which is no silence.
	} else {
		c.startPlayout(now)
	}
}

// dropConnection leaves the Engine without a source of media.
func (e *Engine) dropConnection() { e.current = nil }

// NotifyNetworkChange makes link the Path.Link of all further requests. Media that still arrives on the
// previous link is played until the relay has moved.
func (e *Engine) NotifyNetworkChange(now time.Time, link uint32) {
	if e.err != nil {
		return
	}
	if e.join.isPlaying() {
		e.join.finish(now)
	}
	e.network.changeLink(link)
	if e.preparation != nil && e.current != nil {
		e.preparation.reconnect(now)
	}
	e.directory.clearFailedFamilies()
	e.survey.handleLinkChange(now)
	e.changePath(now, false, CauseNetworkChange)
	if e.join != nil {
		e.startJoin(now, nil)
	}
}

// SetRegions replaces Config.Regions after a DNS lookup or with a new bootstrap document. Each region
// must keep its index.
func (e *Engine) SetRegions(regions [][]netip.AddrPort) {
	e.config.Regions = regions
	if e.join != nil {
		e.join.handleNewEntries()
	}
}

// SetTrust replaces Config.Trust. A join that has failed for lack of it tries again at once.
func (e *Engine) SetTrust(now time.Time, trust *Trust) {
	e.config.Trust = trust
	if e.join != nil {
		e.join.handleNewTrust(now)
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
		e.join.handleNewToken()
	}
}

// SetMaxBitrate limits the rendition. 0 removes the limit.
func (e *Engine) SetMaxBitrate(bitsPerSecond int) { e.playout.SetMaxBitrate(bitsPerSecond) }

// RequestKeyframe asks for a keyframe of track, for example after a decoder error.
func (e *Engine) RequestKeyframe(track media.Track) { e.playout.RequestKeyframe(track) }

// Leave tells the relay to stop sending, and stops the Engine with ErrLeft.
func (e *Engine) Leave(now time.Time, output udpio.Output) { e.leaveWithError(now, output, ErrLeft) }

// RepeatLeave sends the request of an earlier Leave again on link, which is on another network.
func (e *Engine) RepeatLeave(now time.Time, link uint32, output udpio.Output) {
	if e.current != nil {
		e.network.changeLink(link)
		e.network.startPath(now, false)
		e.current.sendFinalLeave(now, output)
	}
}

func (e *Engine) leaveWithError(now time.Time, output udpio.Output, err error) {
	if e.err != nil {
		return
	}
	e.err = err
	e.playout.StopFeedback()
	e.saveHistory(now)
	if e.preparation != nil {
		e.preparation.flushLeaves(now, output)
	}
	if e.join != nil && e.join.pending != nil {
		e.transactions.transmit(now, output, e.join.pending.makeLeave())
	}
	if e.current != nil {
		e.current.sendFinalLeave(now, output)
	}
}
