package audience

import (
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/loadtest/forge"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	sdk "github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// senderLifetime is how long a bad request's address records what arrives.
	senderLifetime = 3 * time.Second
	// ownerCheckDelay exceeds the store's deadline, so that a redemption by the bad request comes first.
	ownerCheckDelay = 400 * time.Millisecond
)

// badSender is the device that sends one request of a case. It is an emulator.Client.
type badSender struct {
	observer
	result *record.BadRequest
	// engine is set for a full handshake.
	engine *sdk.Engine
}

// openSender returns a sender on a new address in region 1, and the output of its device.
func (g *group) openSender(now time.Time, current *badCase, result *record.BadRequest) (*badSender, udpio.Output) {
	sender := &badSender{observer: observer{group: g, log: &current.result.Observation, onApproval: current.onApproval}, result: result}
	device := g.worker.NewDevice(sender)
	device.AddInterface(now, link.Parameters{}, 0, netip.Addr{})
	device.RequestPoll()
	g.worker.Schedule(now.Add(senderLifetime), func(time.Time) { device.Close() })
	return sender, device
}

func (g *group) sendBadRequest(now time.Time, current *badCase, result *record.BadRequest, kind record.AttemptKind, remote netip.AddrPort, datagram []byte) {
	result.Attempt = g.newAttempt(now, kind, remote)
	result.Session, result.Epoch = current.result.Session, current.result.Epoch
	_, output := g.openSender(now, current, result)
	udpio.WriteDatagram(output, udpio.Path{Remote: remote}, datagram)
}

func (s *badSender) HandleDatagram(now time.Time, path udpio.Path, data []byte) {
	if srtp.IsRTP(data) {
		s.result.MediaPacketCount++
	}
	// The integrity of a response is not checked: an approval under any key is an approval.
	if response := &s.group.response; s.engine != nil {
		s.engine.HandleDatagram(now, path, data)
	} else if response.Parse(data) == nil && !response.Notice && s.result.Outcome != record.Admitted {
		s.result.Connection = response.Connection
		recordAnswer(&s.result.Attempt, s.group.getOffset(now), response.Status, response.RetryAfter)
	}
}

func (s *badSender) Poll(now time.Time, output udpio.Output) time.Time {
	if s.engine == nil {
		return time.Time{}
	}
	return s.engine.Poll(now, output)
}

func (s *badSender) CapturePacket(now time.Time, direction link.Direction, path udpio.Path, data []byte, deliveryTime time.Time) {
	s.observePacket(now, direction, path, data, deliveryTime)
}

func (s *badSender) GetRoute(direction link.Direction, path udpio.Path) link.Route {
	return s.group.getRelayRoute(1, direction, s.group.relaysByAddress[path.Remote])
}

// runSkewed calls send for each relay, skew_ms apart.
func (g *group) runSkewed(now time.Time, current *badCase, relays []*Relay, send func(now time.Time, relay *Relay, result *record.BadRequest)) {
	current.result.Requests = make([]record.BadRequest, len(relays))
	for index, relay := range relays {
		g.worker.Schedule(now, func(now time.Time) { send(now, relay, &current.result.Requests[index]) })
		now = now.Add(current.SkewMs.DrawMilliseconds(current.random))
	}
}

func (g *group) sendResumes(now time.Time, current *badCase, ticket sdk.Ticket, token string, relays []*Relay) {
	g.runSkewed(now, current, relays, func(now time.Time, relay *Relay, result *record.BadRequest) {
		g.sendBadRequest(now, current, result, record.AttemptResume, relay.Address, forge.BuildResume(ticket, relay.ID, token).Datagram)
	})
}

func (p *sdkPlayer) redeemConcurrently(now time.Time, current *badCase, relays []*Relay) {
	ticket, _ := p.engine.TakeTicket()
	p.beginCase(now, current, p.record.ID, ticket)
	p.sendResumes(now, current, ticket, p.token, relays)
}

func (p *sdkPlayer) joinConcurrently(now time.Time, current *badCase, relays []*Relay) {
	state, _ := p.engine.ExportSession()
	p.beginCase(now, current, p.record.ID, sdk.Ticket{Session: state.Session, Epoch: state.Epoch})
	g, show, token := p.group, p.ShowNames[p.show-1], p.token
	g.runSkewed(now, current, relays, func(now time.Time, relay *Relay, result *record.BadRequest) {
		result.Attempt = g.newAttempt(now, record.AttemptJoin, relay.Address)
		sender, output := g.openSender(now, current, result)
		sender.engine = sdk.New(now, sdk.Config{
			Regions: [][]netip.AddrPort{{relay.Address}}, SkipPlacement: true, Trust: g.trust, Show: show, Token: token,
			OnFrame: func(time.Time, *media.Frame) {}, OnKeys: sender.recordKeys,
			OnPacket: func(connection control.ConnectionID) { sender.recordAcceptedPacket(time.Now(), connection) },
			OnEvent: func(event sdk.Event) {
				sender.recordSessionEvent(&event)
				if event.Request == control.KindJoin {
					g.applyEvent(&result.Attempt, &event)
				}
			},
		})
		g.worker.Schedule(now.Add(senderLifetime/2), func(now time.Time) { sender.engine.Leave(now, output) })
	})
}

// sendInvalidRequest sends a resume or a restart, in turn, that is damaged or has the wrong token or none.
func (p *sdkPlayer) sendInvalidRequest(now time.Time, current *badCase) {
	token := p.token
	switch current.Kind {
	case scenario.WrongSessionToken:
		token = p.signViewerToken(p.show)
	case scenario.MissingSessionToken:
		token = ""
	}
	state, _ := p.engine.ExportSession()
	ticket := sdk.Ticket{Session: state.Session, Epoch: state.Epoch}
	kind, remote, datagram := record.AttemptRestart, state.Path.Remote, forge.BuildRestart(state, token).Datagram
	if current.number%2 == 0 {
		relay := p.pickRelays(1, 1, current.random)[0]
		ticket, _ = p.engine.TakeTicket()
		kind, remote, datagram = record.AttemptResume, relay.Address, forge.BuildResume(ticket, relay.ID, token).Datagram
		p.scheduleOwnerCheck(now, current, ticket, relay)
	}
	if random := current.random; current.Kind == scenario.DamagedRequest {
		if index := random.IntN(len(datagram)); random.IntN(2) == 0 {
			datagram = datagram[:index]
		} else {
			datagram[index] ^= 1 << random.IntN(8)
		}
	}
	p.beginCase(now, current, p.record.ID, ticket)
	current.result.Requests = make([]record.BadRequest, 1)
	p.sendBadRequest(now, current, &current.result.Requests[0], kind, remote, datagram)
}

// scheduleOwnerCheck discards the check if the owner has meanwhile sent a resume of a higher epoch,
// which spends this ticket too.
func (p *sdkPlayer) scheduleOwnerCheck(now time.Time, current *badCase, ticket sdk.Ticket, relay *Relay) {
	g, tap, token, check := p.group, p.ownTap, p.token, &record.BadRequest{}
	g.worker.Schedule(now.Add(ownerCheckDelay), func(now time.Time) {
		g.sendBadRequest(now, current, check, record.AttemptResume, relay.Address, forge.BuildResume(ticket, relay.ID, token).Datagram)
	})
	g.worker.Schedule(now.Add(senderLifetime), func(time.Time) {
		if check.Outcome != record.Unanswered && !slices.ContainsFunc(tap.Attempts, func(attempt record.Attempt) bool {
			return attempt.Session == ticket.Session && attempt.Epoch > ticket.Epoch && attempt.StartTime < check.AnswerTime
		}) {
			current.result.OwnerCheck = check
		}
	})
}
