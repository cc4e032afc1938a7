package viewer

import (
	"math"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/auth"
	"github.com/liverelay/liverelay/internal/egress"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/dtls13"
	"github.com/liverelay/liverelay/internal/transport/srtp"
	"github.com/liverelay/liverelay/internal/udpio"
	"github.com/liverelay/liverelay/internal/wire"
)

const (
	modelStoreDelay     = 5 * time.Millisecond
	modelTicketLifetime = 4 * time.Minute
	modelRetryAfter     = 700 * time.Millisecond
	modelWindowSize     = 8
)

// modelRelay is the relay's side of the protocol in virtual time, on the real DTLS, SRTP, ticket and
// egress code. The tests in e2e cover the real relay.
type modelRelay struct {
	simulation *simulation
	id         wire.RelayID
	address    netip.AddrPort
	region     int

	isUnreachable, isFull, demandsChallenge bool
	redirectTarget                          *modelRelay
	keyring                                 *auth.Keyring
	connections                             []*modelConnection
}

type modelConnection struct {
	id                    wire.ConnectionID
	transaction           wire.TransactionID
	window                auth.TicketWindow
	epoch                 wire.Epoch
	status                wire.Status
	dtls                  *dtls13.Conn
	flight                []byte
	hello                 wire.HelloAssembler
	secret                wire.Key
	counter               uint32
	writer                *srtp.Sender
	reader                *srtp.Receiver
	sender                *egress.Sender
	inputTime, rewindTime time.Time
	isClosed              bool
}

func (c *modelConnection) deriveKey(counter uint32) wire.Key {
	return wire.DeriveConnectionKey(c.secret, c.window.Identity.TokenHash, counter)
}

// creditPath moves the connection to source, adds to the byte budget and rewinds the media.
func (c *modelConnection) creditPath(now time.Time, source udpio.Path, size int, continuation []byte) {
	hasMoved := c.writer.Path != source
	if hasMoved {
		c.writer.Path, c.writer.Budget = source, 0
	}
	if c.writer.Budget != math.MaxInt {
		c.writer.Budget += 3*size - len(c.flight)
	}
	if c.sender != nil && (hasMoved || now.Sub(c.rewindTime) >= 300*time.Millisecond) {
		c.rewindTime = now
		c.sender.Restart(now, continuation)
	}
}

func computeChallenge(source udpio.Path) wire.Challenge {
	return wire.Challenge{1, byte(source.Remote.Port())}
}

func (r *modelRelay) describeRelay() wire.Relay {
	return wire.Relay{ID: r.id, Addresses: []netip.AddrPort{r.address}}
}

func (r *modelRelay) AppendDatagram(source udpio.Path, size int) []byte {
	datagram := queuedDatagram{route: route{relay: r, source: source}, data: make([]byte, size)}
	r.simulation.outbox = append(r.simulation.outbox, datagram)
	return datagram.data
}

func (r *modelRelay) sendResponse(source udpio.Path, key *wire.Key, response wire.Response) {
	response.Relay = r.id
	if response.Status == wire.StatusRetryAfter {
		response.RetryAfter = modelRetryAfter
	}
	if response.Alternates == nil {
		for _, other := range r.simulation.relays {
			if other != r && other.region == r.region && (!other.isFull || r.simulation.isGossipStale) {
				response.Alternates = append(response.Alternates, other.describeRelay())
			}
		}
	}
	udpio.WriteDatagram(r, source, response.Encode(key))
}

// sendNotice closes the connections, unless status is StatusRedirect.
func (r *modelRelay) sendNotice(status wire.Status) {
	for _, c := range r.connections {
		if !c.isClosed {
			r.sendResponse(c.writer.Path, new(c.deriveKey(c.counter)), wire.Response{Notice: true, Status: status, Connection: c.id})
			c.isClosed = status != wire.StatusRedirect
		}
	}
}

func (r *modelRelay) findConnection(matches func(*modelConnection) bool) *modelConnection {
	for _, c := range r.connections {
		if !c.isClosed && r.simulation.now.Sub(c.inputTime) < 30*time.Second && matches(c) {
			return c
		}
	}
	return nil
}

func (r *modelRelay) pollSenders(now time.Time) (deadline time.Time) {
	for _, c := range r.connections {
		if c.sender != nil && !c.isClosed {
			deadline = transport.PickEarlier(deadline, c.sender.Poll(now, c.writer))
		}
	}
	return deadline
}

func (r *modelRelay) handleDatagram(now time.Time, source udpio.Path, data []byte) {
	if id, ok := wire.GetFeedbackConnection(data); ok {
		if c := r.findConnection(func(c *modelConnection) bool { return c.id == id && c.writer.Path == source }); c != nil {
			if packet, _, err := c.reader.OpenRTCP(data); err == nil {
				c.inputTime = now
				c.sender.HandleRTCP(now, packet)
			}
		}
		return
	}
	var request wire.Request
	r.simulation.requireNoError(request.Parse(data))
	var key *wire.Key
	var response *wire.Response
	if request.Kind == wire.KindCheck || request.Kind == wire.KindRestart {
		key, response = r.handleConnectionRequest(now, source, &request, len(data))
	} else {
		key, response = r.handleAttempt(now, source, &request, len(data))
	}
	if response != nil {
		response.Transaction = request.Transaction
		r.sendResponse(source, key, *response)
	}
}

func (r *modelRelay) handleAttempt(now time.Time, source udpio.Path, request *wire.Request, size int) (*wire.Key, *wire.Response) {
	key, psk := request.ReplyKey, wire.Key{}
	window, secret, _ := r.keyring.OpenTickets(request.SealedTickets)
	if request.Kind == wire.KindResume {
		key, psk = wire.DeriveResumeKeys(secret, window.Identity.TokenHash, request.Epoch, r.id)
	}
	if !request.VerifyIntegrity(key) || size < wire.MinJoinSize || request.Epoch < window.FirstEpoch || request.Epoch > window.LastEpoch {
		r.simulation.t.Fatalf("relay %d got an invalid request of kind %d, size %d and epoch %d", r.id, request.Kind, size, request.Epoch)
	}
	c := r.findConnection(func(c *modelConnection) bool { return c.transaction == request.Transaction })
	isJoin := request.Kind == wire.KindJoin
	switch {
	case c != nil && c.dtls.IsEstablished():
		return nil, nil
	case c != nil:
	case r.isFull:
		return &key, &wire.Response{Status: wire.StatusRetryAfter}
	case request.Kind == wire.KindProbe:
		return &key, &wire.Response{}
	case isJoin && r.redirectTarget != nil && request.RedirectCount == 0:
		return &key, &wire.Response{Status: wire.StatusRedirect, Alternates: []wire.Relay{r.redirectTarget.describeRelay()}}
	case isJoin && r.demandsChallenge && request.Challenge != computeChallenge(source):
		return &key, &wire.Response{Status: wire.StatusChallenge, Challenge: computeChallenge(source)}
	default:
		c = r.acceptHandshake(request, psk[:])
		c.window, c.rewindTime = window, now
		if !isJoin {
			if c.status = r.simulation.redeemTicket(&window, request.Epoch); c.status == wire.StatusOK {
				r.startSender(now, c, request.RTT, request.Continuation)
			}
		}
	}
	c.inputTime = now
	c.creditPath(now, source, size, request.Continuation)
	return &key, &wire.Response{Status: c.status, Connection: c.id, Challenge: computeChallenge(source), DTLS: c.flight}
}

func (r *modelRelay) acceptHandshake(request *wire.Request, psk []byte) *modelConnection {
	s := r.simulation
	s.handshakeCount++
	c := &modelConnection{id: wire.ConnectionID(2 * s.handshakeCount), transaction: request.Transaction, epoch: request.Epoch}
	var err error
	if request.Kind == wire.KindJoin {
		c.dtls, c.flight, err = dtls13.AcceptFull(request.DTLS, r.keyring.GetCertificate())
	} else {
		c.dtls, c.flight, err = dtls13.AcceptPSK(request.DTLS, psk)
	}
	s.requireNoError(err)
	secret, err := c.dtls.ExportKeyingMaterial(wire.ConnectionSecretLabel, len(c.secret))
	s.requireNoError(err)
	c.secret = wire.Key(secret)
	clientKeys, serverKeys, err := srtp.ExportKeys(srtp.ProfileAES128GCM, c.dtls.ExportKeyingMaterial)
	s.requireNoError(err)
	c.writer, err = srtp.NewSender(serverKeys)
	s.requireNoError(err)
	c.reader, err = srtp.NewReceiver(clientKeys)
	s.requireNoError(err)
	c.writer.Output = r
	r.connections = append(r.connections, c)
	return c
}

func (r *modelRelay) startSender(now time.Time, c *modelConnection, rtt time.Duration, continuation []byte) {
	c.sender = egress.NewSender(now, egress.Config{
		Stream: r.simulation.stream, SSRC: uint32(c.id), AllTracks: r.simulation.config.Node != nil, RTT: rtt, Continuation: continuation,
	})
}

func (r *modelRelay) handleConnectionRequest(now time.Time, source udpio.Path, request *wire.Request, size int) (*wire.Key, *wire.Response) {
	c := r.findConnection(func(c *modelConnection) bool { return c.id == request.Connection })
	if c == nil {
		return nil, &wire.Response{Status: wire.StatusUnknownConnection}
	}
	key, response := c.deriveKey(request.Counter), &wire.Response{Challenge: computeChallenge(source)}
	isValidated, hasMoved := c.writer.Budget == math.MaxInt, c.writer.Path != source
	switch {
	case !request.VerifyIntegrity(key):
		r.simulation.t.Fatalf("relay %d got a request of kind %d under a wrong key", r.id, request.Kind)
	case request.Counter < c.counter || (request.Kind == wire.KindRestart && request.Counter == c.counter && hasMoved):
		return nil, nil
	case request.Kind == wire.KindRestart:
		c.counter, c.inputTime = request.Counter, now
		c.creditPath(now, source, size, request.Continuation)
	case !isValidated && request.Challenge != response.Challenge:
		response.Status = wire.StatusChallenge
	case isValidated && hasMoved:
		response.Status = wire.StatusPathChanged
	default:
		c.counter, c.inputTime, c.writer.Path, c.writer.Budget = request.Counter, now, source, math.MaxInt
		response = r.handleRecords(now, c, request.DTLS)
	}
	return &key, response
}

func (r *modelRelay) handleRecords(now time.Time, c *modelConnection, datagram []byte) *wire.Response {
	s := r.simulation
	records, err := c.dtls.HandleDatagram(datagram)
	s.requireNoError(err)
	var update wire.Update
	for _, record := range records {
		if record[0] == wire.RecordUpdate {
			update, err = wire.ParseUpdate(record)
			s.requireNoError(err)
		} else if hello, _ := c.hello.AddPart(record); hello != nil && c.sender == nil {
			if c.status = s.tokenStatuses[hello.Token]; c.status == wire.StatusOK {
				c.window = auth.TicketWindow{Session: wire.SessionID{byte(c.id)}, Identity: auth.Identity{TokenHash: wire.HashToken(hello.Token)}, Show: "demo"}
				r.startSender(now, c, hello.RTT, hello.Continuation)
			}
		}
	}
	s.previousRelays = append(s.previousRelays, update.PreviousRelays...)
	switch {
	case update.Leave:
		c.isClosed = true
		return nil
	case c.status != wire.StatusOK:
		return &wire.Response{Status: c.status}
	case c.sender == nil:
		return &wire.Response{Status: wire.StatusPending}
	}
	grant := wire.Grant{Session: c.window.Session, Epoch: c.epoch}
	if tickets := &grant.Tickets; update.RequestTickets && !s.isStoreDown {
		*tickets = wire.Tickets{FirstEpoch: c.epoch + 1, LastEpoch: c.epoch + modelWindowSize, Lifetime: modelTicketLifetime}
		c.window.FirstEpoch, c.window.LastEpoch = tickets.FirstEpoch, tickets.LastEpoch
		c.window.Expiry, c.window.SessionExpiry = now.Add(modelTicketLifetime), now.Add(time.Hour)
		tickets.Sealed, tickets.Secret = r.keyring.SealTickets(c.window)
	}
	return &wire.Response{DTLS: c.dtls.AppendRecord(c.dtls.AppendAck(nil), grant.Encode())}
}
