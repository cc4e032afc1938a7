package viewer

import (
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/sender"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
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
	id         ids.RelayID
	address    netip.AddrPort
	region     int
	// stream gets no frames while isCutOff is set.
	stream   *media.Stream
	isCutOff bool
	// lacksFeed makes the relay answer probes with ShowUnknown.
	lacksFeed bool
	// Each frame spends feedDelay in delayedFrames.
	feedDelay     time.Duration
	delayedFrames []*media.Frame

	isUnreachable, isFull, demandsChallenge bool
	redirectTarget                          *modelRelay
	keyring                                 *auth.Keyring
	connections                             []*modelConnection
	// refusesResumes stands for a free slot that another viewer takes between each probe and its resume.
	refusesResumes bool
	isUDPLate      bool
	declinesHedges bool
	// backboneRTT delays the relay's datagrams. The other two fields describe its region.
	backboneRTT                            time.Duration
	regionSpareCapacity, regionViewerCount uint32
	// ignoresQueries makes other relays take this one for dead.
	ignoresQueries bool
}

type modelConnection struct {
	id                    control.ConnectionID
	transaction           control.TransactionID
	window                auth.TicketWindow
	epoch                 ids.Epoch
	status                control.Status
	dtls                  *dtls13.Conn
	flight                []byte
	hello                 control.HelloAssembler
	secret                control.Key
	counter               uint32
	writer                *srtp.Sender
	reader                *srtp.Receiver
	sender                *sender.Sender
	inputTime, rewindTime time.Time
	isClosed              bool
	// freezeCount is the greatest reported total.
	freezeCount    uint32
	firstFrameTime time.Duration
}

func (c *modelConnection) deriveKey(counter uint32) control.Key {
	return control.DeriveConnectionKey(c.secret, c.window.Identity.TokenHash, counter)
}

// creditPath moves the connection to source, adds to the byte budget and rewinds the media.
func (c *modelConnection) creditPath(now time.Time, source udpio.Path, size int, continuation []byte) {
	hasMoved := c.writer.Path != source
	if hasMoved {
		c.writer.Path, c.writer.Budget = source, new(transport.AmplificationBudget)
	}
	if !c.writer.IsValidated() {
		c.writer.Budget.Grant(3*size - len(c.flight))
	}
	if c.sender != nil && (hasMoved || now.Sub(c.rewindTime) >= 300*time.Millisecond) {
		c.rewindTime = now
		c.sender.Restart(now, continuation)
	}
}

// hasLeave reads datagram with a copy of the DTLS state.
func (c *modelConnection) hasLeave(datagram []byte) bool {
	records, _ := new(*c.dtls).HandleDatagram(datagram)
	if len(records) == 0 || records[0][0] != control.RecordUpdate {
		return false
	}
	update, err := control.ParseUpdate(records[0])
	return err == nil && update.Leave
}

func computeChallenge(source udpio.Path) control.Challenge {
	return control.Challenge{1, byte(source.Remote.Port())}
}

func (r *modelRelay) describeRelay() control.Relay {
	return control.Relay{ID: r.id, Addresses: []netip.AddrPort{r.address}}
}

func (r *modelRelay) describeActivity(now time.Time) control.ShowActivity {
	switch latest := r.stream.GetLatest(media.FirstVideoTrack); {
	case r.simulation.omitsActivity, r.lacksFeed:
		return control.ShowUnknown
	case now.Sub(latest.ArrivalTime) < control.ShowIdleTimeout:
		return control.ShowActive
	case r.simulation.isBackboneFull:
		return control.ShowSuspended
	default:
		return control.ShowIdle
	}
}

func (r *modelRelay) AppendDatagram(source udpio.Path, size int) []byte {
	datagram := queuedDatagram{route: route{relay: r, source: source}, data: make([]byte, size)}
	r.simulation.outbox = append(r.simulation.outbox, datagram)
	return datagram.data
}

func (r *modelRelay) sendResponse(source udpio.Path, key *control.Key, response control.Response) {
	response.Relay, response.RegionSpareCapacity = r.id, r.regionSpareCapacity
	if r.regionViewerCount > 0 && response.DTLS != nil && response.Connection == 0 {
		response.WallTime, response.RegionViewerCount = r.simulation.Now(), r.regionViewerCount
	}
	if response.Status == control.StatusRetryAfter {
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
func (r *modelRelay) sendNotice(status control.Status) {
	for _, c := range r.connections {
		if !c.isClosed {
			r.sendResponse(c.writer.Path, new(c.deriveKey(c.counter)), control.Response{Notice: true, Status: status, Connection: c.id})
			c.isClosed = status != control.StatusRedirect
		}
	}
}

func (r *modelRelay) findConnection(matches func(*modelConnection) bool) *modelConnection {
	for _, c := range r.connections {
		if !c.isClosed && r.simulation.Now().Sub(c.inputTime) < 30*time.Second && matches(c) {
			return c
		}
	}
	return nil
}

func (r *modelRelay) pollSenders(now time.Time) (deadline time.Time) {
	for _, c := range r.connections {
		if c.sender != nil && !c.isClosed {
			c.sender.SetTCP(c.writer.Path.TCP)
			deadline = transport.PickEarlier(deadline, c.sender.Poll(now, c.writer))
		}
	}
	return deadline
}

func (r *modelRelay) handleDatagram(now time.Time, source udpio.Path, data []byte) {
	if id, ok := control.GetFeedbackConnection(data); ok {
		if c := r.findConnection(func(c *modelConnection) bool { return c.id == id && c.writer.Path == source }); c != nil {
			if packet, _, err := c.reader.OpenRTCP(data); err == nil {
				c.inputTime = now
				c.sender.HandleRTCP(now, packet)
			}
		}
		return
	}
	var request control.Request
	r.simulation.requireNoError(request.Parse(data))
	var key *control.Key
	var response *control.Response
	if request.Kind == control.KindCheck || request.Kind == control.KindRestart {
		key, response = r.handleConnectionRequest(now, source, &request, len(data))
	} else {
		key, response = r.handleAttempt(now, source, &request, len(data))
	}
	if response != nil {
		response.Transaction = request.Transaction
		r.sendResponse(source, key, *response)
	}
}

func (r *modelRelay) handleAttempt(now time.Time, source udpio.Path, request *control.Request, size int) (*control.Key, *control.Response) {
	key, psk := request.ReplyKey, control.Key{}
	window, secret, _ := r.keyring.OpenTickets(request.SealedTickets)
	if request.Kind == control.KindResume {
		key, psk = control.DeriveResumeKeys(secret, window.Identity.TokenHash, request.Epoch, r.id)
	}
	if !request.VerifyIntegrity(key) || size < control.MinJoinSize || request.Epoch < window.FirstEpoch || request.Epoch > window.LastEpoch {
		r.simulation.t.Fatalf("relay %d got an invalid request of kind %d, size %d and epoch %d", r.id, request.Kind, size, request.Epoch)
	}
	c := r.findConnection(func(c *modelConnection) bool { return c.transaction == request.Transaction })
	isJoin := request.Kind == control.KindJoin
	switch {
	case c != nil && c.dtls.IsEstablished():
		return nil, nil
	case c != nil:
	case r.isFull, r.refusesResumes && request.Kind == control.KindResume, r.declinesHedges && request.Hedge != control.HedgeNone:
		return &key, &control.Response{Status: control.StatusRetryAfter}
	case request.Condition.IsSet() && r.declinesResume(request.Condition):
		return &key, &control.Response{Status: control.StatusPathChanged}
	case request.Kind == control.KindProbe:
		newestTime, _ := r.stream.NewestCaptureOffset(media.FirstVideoTrack, media.LastVideoTrack)
		return &key, &control.Response{Activity: r.describeActivity(now), NewestVideoTime: newestTime, IsUDPLate: r.isUDPLate}
	case isJoin && r.redirectTarget != nil && request.RedirectCount == 0:
		return &key, &control.Response{Status: control.StatusRedirect, Alternates: []control.Relay{r.redirectTarget.describeRelay()}}
	case isJoin && r.demandsChallenge && request.Challenge != computeChallenge(source):
		return &key, &control.Response{Status: control.StatusChallenge, Challenge: computeChallenge(source)}
	default:
		c = r.acceptHandshake(request, psk[:])
		c.window, c.rewindTime = window, now
		if !isJoin {
			if c.status = r.simulation.redeemTicket(&window, request.Epoch); c.status == control.StatusOK {
				r.startSender(now, c, request.RTT, request.Continuation)
			}
		}
	}
	c.inputTime = now
	c.creditPath(now, source, size, request.Continuation)
	return &key, &control.Response{Status: c.status, Connection: c.id, Challenge: computeChallenge(source), DTLS: c.flight}
}

// declinesResume decides a condition at the end of its hold.
func (r *modelRelay) declinesResume(condition control.ResumeCondition) bool {
	isAlive := func(other *modelRelay) bool {
		return other.id == condition.SilentRelay && !other.isUnreachable && !other.ignoresQueries
	}
	newestTime, _ := r.stream.NewestCaptureOffset(media.FirstVideoTrack, media.LastVideoTrack)
	return slices.ContainsFunc(r.simulation.relays, isAlive) || control.IsFeedTrailing(newestTime, condition.NewestVideoTime, 0)
}

func (r *modelRelay) acceptHandshake(request *control.Request, psk []byte) *modelConnection {
	s := r.simulation
	s.handshakeCount++
	c := &modelConnection{id: control.ConnectionID(2 * s.handshakeCount), transaction: request.Transaction, epoch: request.Epoch}
	var err error
	if request.Kind == control.KindJoin {
		c.dtls, c.flight, err = dtls13.AcceptFull(request.DTLS, r.keyring.GetCertificate())
	} else {
		c.dtls, c.flight, err = dtls13.AcceptPSK(request.DTLS, psk)
	}
	s.requireNoError(err)
	secret, err := c.dtls.ExportKeyingMaterial(control.ConnectionSecretLabel, len(c.secret))
	s.requireNoError(err)
	c.secret = control.Key(secret)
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
	c.sender = sender.NewSender(now, sender.Config{
		Stream: r.stream, SSRC: uint32(c.id), RTT: rtt, Continuation: continuation,
	})
}

func (r *modelRelay) handleConnectionRequest(now time.Time, source udpio.Path, request *control.Request, size int) (*control.Key, *control.Response) {
	c := r.findConnection(func(c *modelConnection) bool { return c.id == request.Connection })
	if c == nil {
		return nil, &control.Response{Status: control.StatusUnknownConnection}
	}
	key, response := c.deriveKey(request.Counter), &control.Response{Challenge: computeChallenge(source)}
	isValidated, hasMoved := c.writer.IsValidated(), c.writer.Path != source
	switch {
	case !request.VerifyIntegrity(key):
		r.simulation.t.Fatalf("relay %d got a request of kind %d under a wrong key", r.id, request.Kind)
	case request.Counter < c.counter || (request.Kind == control.KindRestart && request.Counter == c.counter && hasMoved):
		return nil, nil
	case request.Kind == control.KindRestart:
		c.counter, c.inputTime = request.Counter, now
		c.creditPath(now, source, size, request.Continuation)
	case c.hasLeave(request.DTLS): // From any address.
		response = r.handleRecords(now, c, request.DTLS)
	case !isValidated && request.Challenge != response.Challenge:
		response.Status = control.StatusChallenge
	case isValidated && hasMoved:
		response.Status = control.StatusPathChanged
	default:
		c.counter, c.inputTime, c.writer.Path, c.writer.Budget = request.Counter, now, source, nil
		response = r.handleRecords(now, c, request.DTLS)
	}
	return &key, response
}

func (r *modelRelay) handleRecords(now time.Time, c *modelConnection, datagram []byte) *control.Response {
	s := r.simulation
	records, err := c.dtls.HandleDatagram(datagram)
	s.requireNoError(err)
	var update control.Update
	for _, record := range records {
		if record[0] == control.RecordUpdate {
			update, err = control.ParseUpdate(record)
			s.requireNoError(err)
		} else if hello, _ := c.hello.AddPart(record); hello != nil && c.sender == nil {
			if c.status = s.tokenStatuses[hello.Token]; c.status == control.StatusOK {
				c.window = auth.TicketWindow{Session: ids.SessionID{byte(c.id)}, Identity: auth.Identity{TokenHash: control.HashToken(hello.Token)}, Show: "demo"}
				r.startSender(now, c, hello.RTT, hello.Continuation)
			}
		}
	}
	c.freezeCount = max(c.freezeCount, update.FreezeCount)
	c.firstFrameTime = max(c.firstFrameTime, update.FirstFrameTime)
	s.previousRelays = append(s.previousRelays, update.PreviousRelays...)
	switch {
	case update.Leave:
		c.isClosed = true
		return nil
	case c.status != control.StatusOK:
		return &control.Response{Status: c.status}
	case c.sender == nil:
		return &control.Response{Status: control.StatusPending}
	}
	grant := control.Grant{Session: c.window.Session, Epoch: c.epoch}
	if s.hasIPv6 {
		grant.RelayAddresses = []netip.AddrPort{r.address, r.getIPv6Address()}
	}
	if tickets := &grant.Tickets; update.RequestTickets && !s.isStoreDown {
		*tickets = control.Tickets{FirstEpoch: c.epoch + 1, LastEpoch: c.epoch + modelWindowSize, Lifetime: modelTicketLifetime}
		c.window.FirstEpoch, c.window.LastEpoch = tickets.FirstEpoch, tickets.LastEpoch
		c.window.Expiry, c.window.SessionExpiry = now.Add(modelTicketLifetime), now.Add(time.Hour)
		tickets.Sealed, tickets.Secret = r.keyring.SealTickets(c.window)
	}
	return &control.Response{ShowState: s.showState, WallTime: now.Add(s.relayClockOffset), DTLS: c.dtls.AppendRecord(c.dtls.AppendAck(nil), grant.Encode())}
}
