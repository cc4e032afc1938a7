package relay

import (
	"bytes"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// viewerRoute connects a viewer and a relay. source is the viewer as the relay sees it: 10.0.viewer.link.
type viewerRoute struct {
	relay  *simulatedRelay
	source udpio.Path
}

// simulatedViewer is an Engine behind an access link. TCP datagrams cross the same lossy link as UDP.
type simulatedViewer struct {
	*simulation
	index  int
	engine *viewer.Engine
	pipe   *link.Pipe[viewerRoute]
	timer  wakeTimer
	outbox outbox

	// The links from firstLink to lastLink are up, all behind the NAT port.
	firstLink, lastLink     uint32
	port                    uint16
	outageEnds              [2]time.Time // By link.Direction.
	unreachableEnds         map[*simulatedRelay]time.Time
	suspendEnd, udpBlockEnd time.Time
	// replyGap is the downlink outage that the next resume starts.
	replyGap time.Duration
	// Until replayEnd, some datagrams arrive seconds late, or a second time.
	replayEnd time.Time

	relay        *simulatedRelay
	lastPosition media.Position
	frameTimes   []time.Time
	// minGeneration is above each generation that had ended when the engine started.
	minGeneration media.Generation
	// sessionExpiry is the earliest end of the session's lifetime, on a relay's wall clock.
	sessionExpiry time.Time
	// renewalTime is when a relay last closed a session at the end of its lifetime, while the viewer had a ticket.
	renewalTime time.Time
}

func (s *simulation) addViewer(parameters link.Parameters) {
	v := &simulatedViewer{
		simulation: s, index: len(s.viewers), pipe: link.NewPipe[viewerRoute](s.GetTime(), parameters, s.random.Uint64()),
		port: 1, unreachableEnds: map[*simulatedRelay]time.Time{}, relay: s.relays[0],
	}
	s.writeTrace("viewer %d link: %+v", v.index, parameters)
	v.timer = wakeTimer{simulation: s, run: v.runStep}
	s.viewers = append(s.viewers, v)
	v.startEngine()
}

func (v *simulatedViewer) startEngine() {
	s := v.simulation
	v.lastPosition = 0
	v.minGeneration = s.endedGeneration + 1
	var entries []netip.AddrPort
	for _, relay := range s.relays {
		entries = append(entries, relay.member.MediaAddresses...)
	}
	v.engine = viewer.New(s.GetTime(), viewer.Config{
		Regions: [][]netip.AddrPort{entries}, Trust: s.trust, Show: testShow, Token: s.tokens[v.index], Seed: s.random.Uint64(),
		Pass: v.drawPass(), OnFrame: v.recordFrame, OnEvent: v.recordEvent,
		OnKeys:   func(keys viewer.KeyLog) { s.audit.recordKeys(keys) },
		OnPacket: func(id control.ConnectionID) { s.audit.recordAcceptedPacket(v, id) },
	})
	if v.lastLink > 0 {
		v.engine.NotifyNetworkChange(s.GetTime(), v.lastLink) // An engine starts on link 0.
	}
	v.timer.requestRun(s.GetTime())
}

func (v *simulatedViewer) publicAddress(link uint32) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 0, byte(v.index), byte(link)})
}

// findViewer returns nil for the source of a bad input.
func (s *simulation) findViewer(source udpio.Path) *simulatedViewer {
	if address := source.Remote.Addr().As4(); address[0] == 10 {
		return s.viewers[address[2]]
	}
	return nil
}

func (v *simulatedViewer) recordFrame(now time.Time, frame *media.Frame) {
	if frame.Generation < v.minGeneration {
		v.reportViolation(errEndedShowServed, "viewer %d rendered position %d", v.index, frame.Position)
	}
	isDecodable := frame.Position == v.lastPosition+1 || frame.Keyframe && frame.Position > v.lastPosition
	if !isDecodable || !bytes.Equal(frame.Data, v.getFrameData(frame.Position)) {
		v.reportViolation(errWrongFrame, "viewer %d rendered position %d after %d", v.index, frame.Position, v.lastPosition)
	}
	if count := len(v.frameTimes); count > 0 && now.Sub(v.frameTimes[count-1]) > freezeThreshold {
		v.writeTrace("viewer %d ends a freeze of %v", v.index, now.Sub(v.frameTimes[count-1]))
	}
	v.lastPosition, v.frameTimes = frame.Position, append(v.frameTimes, now)
}

func (v *simulatedViewer) recordEvent(event viewer.Event) {
	if *isTracing {
		v.writeTrace("viewer %d %s: attempt=%d request=%d path=%v epoch=%d status=%v cause=%s",
			v.index, event.Kind, event.Attempt, event.Request, event.Path, event.Epoch, event.Status, event.Cause)
	}
	switch {
	case event.Kind == viewer.EventConnected:
		v.relay = v.findRelay(event.Path.Remote)
		if event.Request == control.KindJoin {
			v.sessionExpiry = event.StartTime.Add(v.relay.clockOffset + v.sessionLifetime).Truncate(time.Second)
		}
	case event.Kind == viewer.EventInterrupted && event.Cause == viewer.CauseClosed:
		if !event.Time.Add(v.relay.clockOffset).Before(v.sessionExpiry) && v.engine.GetStatistics().TicketCount > 0 {
			v.renewalTime = event.Time
		}
	case event.Kind == viewer.EventAttemptStarted && event.Request == control.KindResume && v.replyGap > 0 && !event.IsConditional:
		v.extendFault(&v.outageEnds[link.Downlink], v.replyGap)
		v.replyGap = 0
	}
	v.audit.recordViewerEvent(v, event)
}

func (v *simulatedViewer) isRouteUp(r viewerRoute, direction link.Direction) bool {
	return uint32(r.source.Remote.Addr().As4()[3]) >= v.firstLink && r.source.Remote.Port() == v.port &&
		v.hasPassed(v.outageEnds[direction]) && v.hasPassed(r.relay.partitionEnds[direction]) &&
		v.hasPassed(v.unreachableEnds[r.relay]) && (r.source.TCP || v.hasPassed(v.udpBlockEnd))
}

func (v *simulatedViewer) sendDownlink(r viewerRoute, data []byte) {
	v.sendPacket(link.Packet[viewerRoute]{Direction: link.Downlink, Address: r, Data: data})
	v.timer.requestRun(v.pipe.GetNextDeliveryTime())
}

func (v *simulatedViewer) sendPacket(packet link.Packet[viewerRoute]) {
	if !v.isRouteUp(packet.Address, packet.Direction) {
		return
	}
	if !v.hasPassed(v.replayEnd) && (control.IsControl(packet.Data) || v.random.IntN(4) == 0) {
		late := packet
		late.Data = bytes.Clone(packet.Data)
		delay := v.drawMilliseconds(100, 5000)
		v.lateDatagramEnd = pickLater(v.lateDatagramEnd, v.GetTime().Add(delay))
		v.ScheduleEvent(delay, func() {
			v.deliverPacket(late)
			v.timer.requestRun(v.GetTime())
		})
		if v.random.IntN(3) == 0 {
			return
		}
	}
	v.pipe.Send(v.GetTime(), packet.Direction, packet.Address, packet.Data)
}

func (v *simulatedViewer) deliverPacket(packet link.Packet[viewerRoute]) {
	relay, source := packet.Address.relay, packet.Address.source
	if packet.Direction == link.Uplink {
		relay.receiveDatagram(source, packet.Data)
	} else if v.hasPassed(v.suspendEnd) {
		path := udpio.Path{Remote: relay.member.MediaAddresses[0], Link: uint32(source.Remote.Addr().As4()[3]), TCP: source.TCP}
		v.engine.HandleDatagram(v.GetTime(), path, packet.Data)
		if v.defect == defectAcceptsOldEpochs && !control.IsControl(packet.Data) {
			v.audit.recordAcceptedPacket(v, getPacketConnection(packet.Data))
		}
	}
}

func (v *simulatedViewer) runStep() {
	now := v.GetTime()
	for packet, ok := v.pipe.Receive(now); ok; packet, ok = v.pipe.Receive(now) {
		if packet.Direction == link.Uplink || v.isRouteUp(packet.Address, link.Downlink) {
			v.deliverPacket(packet)
		}
	}
	deadline := v.suspendEnd
	if v.hasPassed(v.suspendEnd) {
		deadline = v.engine.Poll(now, &v.outbox)
	}
	for _, datagram := range v.outbox {
		address := v.publicAddress(datagram.Path.Link)
		r := viewerRoute{v.findRelay(datagram.Path.Remote), udpio.Path{Remote: netip.AddrPortFrom(address, v.port)}}
		if datagram.Path.TCP {
			r.source.TCP, r.source.Link = true, 1
		}
		v.audit.recordViewerOutput(r.relay, datagram.Data)
		v.sendPacket(link.Packet[viewerRoute]{Direction: link.Uplink, Address: r, Data: datagram.Data})
	}
	v.outbox = v.outbox[:0]
	v.timer.requestRun(transport.PickEarlier(deadline, v.pipe.GetNextDeliveryTime()))
}

// measureRecovery returns the time from start to the first frame that begins 1 s without a freeze, or 0
// if no freeze begins within 2 s. ok is false if there is no such frame.
func (v *simulatedViewer) measureRecovery(start time.Time) (recovery time.Duration, ok bool) {
	var previous time.Time
	for _, frameTime := range v.frameTimes {
		if frameTime.After(start) && frameTime.Sub(previous) > freezeThreshold {
			recovery = frameTime.Sub(start)
		}
		if elapsed := frameTime.Sub(start); elapsed >= recovery+time.Second && (recovery > 0 || elapsed >= 2*time.Second) {
			return recovery, true
		}
		previous = frameTime
	}
	return 0, false
}
