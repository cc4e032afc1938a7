package viewer

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/virtualtime"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// The show has 2 Mbit/s at 30 frames a second.
	frameInterval   = time.Second / 30
	gopFrameCount   = 60
	keyframeSize    = 60_000
	deltaFrameSize  = 7_450
	homeRelayCount  = 4
	cleanRTT        = 50 * time.Millisecond
	firstGeneration = 1_000_000
)

var (
	cleanLink = link.Parameters{RTT: cleanRTT, DownKbps: 30_000}
	frameData = make([]byte, keyframeSize)
)

// route is one path between the viewer and a relay. source is the viewer as the relay sees it.
type route struct {
	relay  *modelRelay
	source udpio.Path
}

type queuedDatagram struct {
	route
	direction link.Direction
	data      []byte
	dueTime   time.Time
}

// simulation runs one Engine against 4 home relays and 1 relay of a second region, in virtual time. It
// fails the test whenever a packet of an old epoch reaches playout or an epoch is named twice.
type simulation struct {
	// conditions is indexed by the attempt numbers of resumes.
	conditions       map[int]control.ResumeCondition
	relayClockOffset time.Duration

	t testing.TB
	*virtualtime.Scheduler
	config Config
	engine *Engine
	relays []*modelRelay

	pipe            *link.Pipe[route]
	outbox, resumes []queuedDatagram
	// backbone holds the datagrams of distant relays, by their dueTime.
	backbone []queuedDatagram
	// ports maps each of the viewer's working links to its public port.
	ports map[uint32]uint16
	// dropDatagram, if set, discards the datagrams for which it returns true.
	dropDatagram func(queuedDatagram) bool
	isSuspended  bool
	// closeOtherTCPConnections, if set, implements udpio.TCPCloser.
	closeOtherTCPConnections func(kept udpio.Path)
	// hasIPv6 gives each relay a second address.
	hasIPv6 bool
	// allowsTicketReuse exempts the window's last epoch from being named once, if each earlier resume with it was refused.
	allowsTicketReuse bool

	frameTime time.Time
	position  media.Position

	isStoreDown    bool
	isGossipStale  bool // Relays name full relays as alternates.
	isBackboneFull bool // Relays without media answer probes with ShowSuspended.
	omitsActivity  bool // Relays answer probes with ShowUnknown.
	showState      control.ShowState
	redeemedEpochs map[ids.SessionID]ids.Epoch
	tokenStatuses  map[string]control.Status

	handshakeCount int
	previousRelays []ids.RelayID
	events         []Event
	connected      Event
	frames         []renderedFrame
}

type renderedFrame struct {
	time     time.Time
	position media.Position
}

// newDeployment seeds crypto/rand for a test, because the size of a signature changes its transmission time.
// Certificates also contain the time of their creation.
func newDeployment(tb testing.TB, now time.Time, seed uint64) (deployment *authtest.Deployment) {
	t, isTest := tb.(*testing.T)
	if !isTest {
		return authtest.New(tb)
	}
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(now))
		deployment = authtest.New(t)
		deployment.GetKeyring("region-0")
		deployment.GetKeyring("region-1")
	})
	return deployment
}

// newSimulation creates the Engine at the first call of runFor, so that a test can edit config first.
func newSimulation(t testing.TB, parameters link.Parameters, seed uint64) *simulation {
	now := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	s := &simulation{
		t: t, Scheduler: virtualtime.New(now),
		pipe: link.NewPipe[route](now, parameters, seed), ports: map[uint32]uint16{0: 1},
		frameTime:      now.Add(-3*time.Second - time.Duration(seed*617%2000)*time.Millisecond),
		redeemedEpochs: map[ids.SessionID]ids.Epoch{}, tokenStatuses: map[string]control.Status{},
	}
	deployment := newDeployment(t, now, seed)
	trust, err := NewTrust(deployment.Keyring.GetRootKeys())
	s.requireNoError(err)
	s.config = Config{
		Regions: make([][]netip.AddrPort, 2), KeepEntryOrder: true, Trust: trust, Show: "demo", Token: "token", Seed: seed,
		OnEvent: s.recordEvent,
		OnFrame: func(now time.Time, frame *media.Frame) {
			s.frames = append(s.frames, renderedFrame{now, frame.Position})
		},
		OnPacket: func(id control.ConnectionID) {
			if id != s.connected.Connection {
				s.failf("accepted a packet of connection %d, expected %d", id, s.connected.Connection)
			}
		},
	}
	for index := range homeRelayCount + 1 {
		relay := &modelRelay{
			simulation: s, id: ids.RelayID(index + 1), region: index / homeRelayCount, stream: media.NewStream(),
			address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), 443),
		}
		relay.keyring = deployment.GetKeyring(fmt.Sprint("region-", relay.region))
		s.relays = append(s.relays, relay)
		s.config.Regions[relay.region] = append(s.config.Regions[relay.region], relay.address)
	}
	return s
}

// startPlaying returns a simulation whose viewer has played from the first relay for 5 s.
func startPlaying(t testing.TB) *simulation {
	s := newSimulation(t, cleanLink, 1)
	s.runFor(5 * time.Second)
	s.events, s.frames = nil, s.frames[len(s.frames)-1:]
	return s
}

func (s *simulation) failf(format string, arguments ...any) {
	s.t.Helper()
	for _, event := range s.events[max(len(s.events)-60, 0):] {
		s.t.Logf("%s %s attempt=%d request=%d path=%v epoch=%d status=%v", event.Time.Format("04:05.000"), event.Kind,
			event.Attempt, event.Request, event.Path, event.Epoch, event.Status)
	}
	s.t.Fatalf("seed %d at %s: %s", s.config.Seed, s.Now().Format("04:05.000"), fmt.Sprintf(format, arguments...))
}

func (s *simulation) requireNoError(err error) {
	if err != nil {
		s.t.Helper()
		s.failf("%v", err)
	}
}

func (s *simulation) recordEvent(event Event) {
	if event.Kind == EventConnected {
		if event.Request == control.KindResume && event.Epoch <= s.connected.Epoch {
			s.failf("moved from epoch %d to %d", s.connected.Epoch, event.Epoch)
		}
		s.connected = event
	}
	if event.Kind == EventAttemptStarted && event.Request == control.KindResume {
		s.checkTicket(event)
	}
	s.events = append(s.events, event)
}

func (s *simulation) listEvents(kind EventKind, request control.Kind) (events []Event) {
	for _, event := range s.events {
		if event.Kind == kind && event.Request == request {
			events = append(events, event)
		}
	}
	return events
}

func (s *simulation) redeemTicket(window *auth.TicketWindow, epoch ids.Epoch) control.Status {
	if s.isStoreDown {
		return control.StatusNoQuorum
	}
	if epoch <= s.redeemedEpochs[window.Session] || s.Now().After(window.Expiry) {
		return control.StatusSpent
	}
	s.redeemedEpochs[window.Session] = epoch
	return control.StatusOK
}

func (s *simulation) findRelay(address netip.AddrPort) *modelRelay {
	return s.relays[address.Addr().As16()[15]]
}

func (s *simulation) getCurrentRelay() *modelRelay { return s.findRelay(s.connected.Path.Remote) }

func (s *simulation) AppendDatagram(path udpio.Path, size int) []byte {
	if path.Remote.Addr().Is6() && !s.hasIPv6 {
		return make([]byte, size) // The link has no IPv6.
	}
	source := udpio.Path{Remote: netip.AddrPortFrom(netip.Addr{}, s.ports[path.Link]), Link: path.Link, TCP: path.TCP}
	if path.Remote.Addr().Is6() {
		source.Local = path.Remote.Addr()
	}
	datagram := queuedDatagram{route: route{s.findRelay(path.Remote), source}, direction: link.Uplink, data: make([]byte, size)}
	s.outbox = append(s.outbox, datagram)
	return datagram.data
}

func (s *simulation) isRouteUp(r route) bool {
	port := s.ports[r.source.Link]
	return !r.relay.isUnreachable && port != 0 && port == r.source.Remote.Port()
}

func (s *simulation) runFor(duration time.Duration) {
	if s.engine == nil {
		s.engine = New(s.Now(), s.config)
	}
	endTime := s.Now().Add(duration)
	s.RunSteps(duration, func(elapsed time.Duration) time.Duration {
		s.publishFrames()
		s.deliverDatagrams()
		deadline := transport.PickEarlier(endTime, s.frameTime)
		if !s.isSuspended {
			next := s.engine.Poll(s.Now(), s)
			if isDue(s.Now(), next) {
				s.failf("Poll returned the deadline %v, which is not in the future", next)
			}
			deadline = transport.PickEarlier(deadline, next)
		}
		for _, relay := range s.relays {
			deadline = transport.PickEarlier(deadline, relay.pollSenders(s.Now()))
		}
		s.flushOutbox()
		if len(s.resumes) > 0 {
			deadline = transport.PickEarlier(deadline, s.resumes[0].dueTime)
		}
		if len(s.backbone) > 0 {
			deadline = transport.PickEarlier(deadline, s.backbone[0].dueTime)
		}
		deadline = transport.PickEarlier(deadline, s.pipe.GetNextDeliveryTime())
		return elapsed + max(deadline.Sub(s.Now()), 500*time.Microsecond)
	})
}

func (s *simulation) publishFrames() {
	for ; !s.frameTime.After(s.Now()); s.frameTime = s.frameTime.Add(frameInterval) {
		frame := &media.Frame{
			Track: media.FirstVideoTrack, Keyframe: s.position%gopFrameCount == 0, Generation: firstGeneration,
			Position: firstGeneration + s.position, CaptureTime: s.frameTime.UnixMicro(), ArrivalTime: s.frameTime, Data: frameData,
		}
		if !frame.Keyframe {
			frame.Data = frameData[:deltaFrameSize]
		}
		for _, relay := range s.relays {
			if !relay.isCutOff {
				relay.delayedFrames = append(relay.delayedFrames, frame)
			}
		}
		s.position++
	}
	for _, relay := range s.relays {
		for len(relay.delayedFrames) > 0 && s.Now().Sub(relay.delayedFrames[0].ArrivalTime) >= relay.feedDelay {
			relay.stream.Append(relay.delayedFrames[0])
			relay.delayedFrames = relay.delayedFrames[1:]
		}
	}
}

func (s *simulation) flushOutbox() {
	for _, datagram := range s.crossBackbone(s.outbox) {
		packet, err := chunk.ParsePacket(datagram.data)
		mayBeLarge := err == nil && datagram.direction == link.Downlink && (packet.Type == chunk.TypeKeepalive || chunk.IsBundleType(packet.Type))
		if size := len(datagram.data); size > udpio.LargeDatagramSize || size > udpio.MaxDatagramSize && !mayBeLarge {
			s.failf("datagram has %d bytes", len(datagram.data))
		}
		if s.isRouteUp(datagram.route) && (s.dropDatagram == nil || !s.dropDatagram(datagram)) {
			s.pipe.Send(s.Now(), datagram.direction, datagram.route, datagram.data)
		}
	}
	s.outbox = s.outbox[:0]
}

func isRequest(data []byte, kind control.Kind) bool {
	var request control.Request
	return request.Parse(data) == nil && request.Kind == kind
}

func (s *simulation) deliverDatagrams() {
	for ; len(s.resumes) > 0 && isDue(s.Now(), s.resumes[0].dueTime); s.resumes = s.resumes[1:] {
		s.resumes[0].relay.handleDatagram(s.Now(), s.resumes[0].source, s.resumes[0].data)
	}
	for packet, ok := s.pipe.Receive(s.Now()); ok; packet, ok = s.pipe.Receive(s.Now()) {
		relay, source := packet.Address.relay, packet.Address.source
		switch {
		case !s.isRouteUp(packet.Address):
		case isRequest(packet.Data, control.KindResume):
			var request control.Request
			s.requireNoError(request.Parse(packet.Data))
			dueTime := s.Now().Add(request.Condition.Hold + modelStoreDelay)
			s.resumes = append(s.resumes, queuedDatagram{route: packet.Address, data: packet.Data, dueTime: dueTime})
			slices.SortStableFunc(s.resumes, func(a, b queuedDatagram) int { return a.dueTime.Compare(b.dueTime) })
		case packet.Direction == link.Uplink:
			relay.handleDatagram(s.Now(), source, packet.Data)
		case !s.isSuspended:
			address := netip.AddrPortFrom(cmp.Or(source.Local, relay.address.Addr()), relay.address.Port())
			s.engine.HandleDatagram(s.Now(), udpio.Path{Remote: address, Link: source.Link, TCP: source.TCP}, packet.Data)
		}
	}
}

// runOffline drops all traffic for duration.
func (s *simulation) runOffline(duration time.Duration) {
	ports := s.ports
	s.ports = nil
	s.runFor(duration)
	s.ports = ports
}

// requirePlaying checks that frames still render, and how many attempts have succeeded.
func (s *simulation) requirePlaying(joinCount, resumeCount int) {
	s.t.Helper()
	statistics := s.engine.GetStatistics()
	if !s.isPlaying() || statistics.JoinCount != joinCount || statistics.ResumeCount != resumeCount {
		s.failf("playing = %v, err = %v after %d joins and %d resumes, expected %d and %d", s.isPlaying(), s.engine.Err(),
			statistics.JoinCount, statistics.ResumeCount, joinCount, resumeCount)
	}
}

func (s *simulation) isPlaying() bool {
	return len(s.frames) > 0 && s.Now().Sub(s.frames[len(s.frames)-1].time) < 500*time.Millisecond
}

// findFreezeEnd returns the end of the last gap over 200 ms between frames, or the zero time.
func (s *simulation) findFreezeEnd() (end time.Time) {
	for index, frame := range s.frames[1:] {
		if frame.time.Sub(s.frames[index].time) > 200*time.Millisecond {
			end = frame.time
		}
	}
	return end
}

// requireSeamless checks that no frame was skipped and that the picture never froze.
func (s *simulation) requireSeamless() {
	s.t.Helper()
	skipCount := int(s.frames[len(s.frames)-1].position-s.frames[0].position) + 1 - len(s.frames)
	if end := s.findFreezeEnd(); skipCount != 0 || !end.IsZero() {
		s.failf("skipped %d frames; the last freeze ended at %v", skipCount, end)
	}
}

// requireFirstPacketBy checks when media began after the latest successful attempt of a kind.
func (s *simulation) requireFirstPacketBy(request control.Kind, deadline time.Time) {
	s.t.Helper()
	if events := s.listEvents(EventFirstPacket, request); len(events) == 0 || events[len(events)-1].Time.After(deadline) {
		s.failf("expected the first packet after request kind %d by %s", request, deadline.Format("04:05.000"))
	}
}
