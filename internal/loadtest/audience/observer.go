package audience

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
	sdk "github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	srtcpIndexSize = 4
	// cmTagSize is the size of the tag that follows the SRTCP index under AES-CM. Under AES-GCM the
	// index is last.
	cmTagSize = 10
)

// observer turns one client's packets and key log into a record.Observation.
type observer struct {
	group *group
	log   *record.Observation
	flows []observedFlow
	// latestFlow is that of the latest SRTP packet, or nil.
	latestFlow *record.Flow
	exchanges  []*exchange
	// probes are the transactions of all probes, whose replies name no connection.
	probes    map[transactionPrefix]bool
	meter     amplificationMeter
	joinMeter joinMeter
	// keyIndexes are this observer's entries in log.Keys. The sessions of a WHEP viewer share one log.
	keyIndexes []int
	// srtcpTagSize is that of the latest keys.
	srtcpTagSize int
	// onRequest is called for each copy of a join, resume or restart, and onApproval for its first StatusOK.
	onRequest, onApproval func(now time.Time, current *exchange)
	// watchSocketDrops is emulator.Device.WatchSocketDrops, or nil.
	watchSocketDrops func(udpio.Path) (hasDropped func() bool)
	// lostPackets holds, per flow, an SRTP packet that the link dropped. It is nil unless the scenario has
	// late_old_epoch_media.
	lostPackets map[*record.Flow]udpio.Datagram
}

type flowKey struct {
	remote           netip.AddrPort
	ssrc             uint32
	isRTCP, isUplink bool
}

type observedFlow struct {
	flowKey
	*record.Flow
	// awaitingExchange is an approved request whose first SRTP packet is next.
	awaitingExchange *exchange
	// content is the most that the flow has carried.
	content flowContent
}

type flowContent uint8

const (
	contentNone flowContent = iota
	contentKeepalives
	contentMedia
)

// recordPacket takes an SRTP packet. A chunk.Timing is neither media nor a sign that the relay has none.
func (f *observedFlow) recordPacket(now time.Time, packet []byte) {
	const payloadTypeMask = 0x7f
	switch {
	case packet[1]&payloadTypeMask == chunk.TypeTiming:
	case len(packet) == chunk.PacketOverhead:
		f.recordContent(now, contentKeepalives)
	default:
		f.recordContent(now, contentMedia)
	}
}

func (f *observedFlow) recordContent(now time.Time, content flowContent) {
	f.content = max(f.content, content)
	switch current := f.awaitingExchange; {
	case current == nil:
	case content == contentKeepalives:
		current.startsIdle = current.startsIdle || len(current.followUpTimes) == 0 || now.Before(current.followUpTimes[0])
	case content == contentMedia:
		current.countRoundTrips(now)
		f.awaitingExchange = nil
	}
}

// transactionPrefix is the part of a transaction ID that all copies of a request share.
type transactionPrefix [control.TransactionPrefixSize]byte

// exchange is one join, resume or restart as seen at the link.
type exchange struct {
	prefix transactionPrefix
	kind   record.AttemptKind
	// request is the first copy.
	request udpio.Datagram
	ticket  sdk.Ticket
	// connection is 0 until the request is approved.
	connection control.ConnectionID
	// replyTime is when the client gets the first reply to its latest new request. followUpTimes are when
	// the relay gets each request that the client sent after such a reply.
	replyTime     time.Time
	followUpTimes []time.Time
	// roundTripCount is 0 until the first media packet. A keepalive has no payload, and is not one.
	roundTripCount int
	// startsIdle means that a keepalive preceded both media and the first follow-up request.
	startsIdle bool
	// hasSocketDropped is nil except for a resume. hasCaptureGap is its result at the first media packet, if that
	// followed a second request.
	hasSocketDropped func() bool
	hasCaptureGap    bool
	// isDelivered means that the link has passed a copy, and hasReply that the relay has sent any reply.
	isDelivered, hasReply bool
}

var attemptKinds = map[control.Kind]record.AttemptKind{
	control.KindJoin: record.AttemptJoin, control.KindResume: record.AttemptResume, control.KindRestart: record.AttemptRestart,
}

func (o *observer) observePacket(now time.Time, direction link.Direction, path udpio.Path, data []byte, deliveryTime time.Time) {
	isUplink := direction == link.Uplink
	switch {
	case srtp.IsRTP(data):
		flow := o.getFlow(flowKey{path.Remote, binary.BigEndian.Uint32(data[8:]), false, isUplink})
		o.latestFlow = flow.Flow
		flow.AddSequenceNumber(o.group.getOffset(now), binary.BigEndian.Uint16(data[2:]))
		flow.recordPacket(now, data)
		o.joinMeter.recordMedia(now, data)
		if o.lostPackets != nil && deliveryTime.IsZero() && !path.TCP {
			o.lostPackets[flow.Flow] = udpio.Datagram{Path: path, Data: append(o.lostPackets[flow.Flow].Data[:0], data...)}
		}
	case srtp.IsRTCP(data) && len(data) >= srtcpIndexSize+o.srtcpTagSize:
		const encryptedFlag = 1 << 31
		index := binary.BigEndian.Uint32(data[len(data)-o.srtcpTagSize-srtcpIndexSize:]) &^ encryptedFlag
		o.getFlow(flowKey{path.Remote, binary.BigEndian.Uint32(data[4:]), true, isUplink}).AddIndex(o.group.getOffset(now), uint64(index))
	case isUplink && o.group.request.Parse(data) == nil:
		o.observeRequest(now, udpio.Datagram{Path: path, Data: data}, &o.group.request, deliveryTime)
		if !deliveryTime.IsZero() {
			o.joinMeter.recordRequest(&o.group.request, len(data), deliveryTime)
			o.meter.recordRequest(o.log, path, &o.group.request)
		}
	case !isUplink && o.group.response.Parse(data) == nil:
		o.observeResponse(now, path, &o.group.response, deliveryTime)
		o.joinMeter.recordResponse(&o.group.response)
		o.meter.recordChallenge(path, o.group.response.Challenge)
	}
	if !isUplink {
		o.meter.recordDownlink(path, len(data))
	} else if !deliveryTime.IsZero() {
		o.meter.recordUplink(path, len(data))
	}
}

func (o *observer) getFlow(key flowKey) *observedFlow {
	if flow := o.findFlow(key); flow != nil {
		return flow
	}
	flow := observedFlow{flowKey: key, Flow: &record.Flow{Relay: o.group.getNodeIndex(key.remote), SSRC: key.ssrc, RTCP: key.isRTCP, Uplink: key.isUplink}}
	flow.KeyIndex = o.findKeyIndex(flow.Flow)
	if !key.isUplink {
		flow.awaitingExchange = o.findExchange(func(e *exchange) bool { return uint32(e.connection) == key.ssrc })
	}
	o.flows, o.log.Flows = append(o.flows, flow), append(o.log.Flows, flow.Flow)
	return &o.flows[len(o.flows)-1]
}

func (o *observer) findFlow(key flowKey) *observedFlow {
	for index := len(o.flows) - 1; index >= 0; index-- {
		if flow := &o.flows[index]; flow.ssrc == key.ssrc && flow.flowKey == key {
			return flow
		}
	}
	return nil
}

// findKeyIndex matches an SDK flow by its connection. A WHEP flow belongs to the keys of its session.
func (o *observer) findKeyIndex(flow *record.Flow) int {
	for _, index := range slices.Backward(o.keyIndexes) {
		if key := &o.log.Keys[index]; key.Relay == flow.Relay && (key.Connection == 0 || uint32(key.Connection) == flow.SSRC&^1) {
			return index
		}
	}
	return record.UnknownKey
}

func (o *observer) findExchange(matches func(*exchange) bool) *exchange {
	return findLast(o.exchanges, matches)
}

func findLast[T any](items []*T, matches func(*T) bool) *T {
	for _, current := range slices.Backward(items) {
		if matches(current) {
			return current
		}
	}
	return nil
}

func (o *observer) findTransaction(transaction control.TransactionID) *exchange {
	return o.findExchange(func(e *exchange) bool { return e.prefix == transactionPrefix(transaction[:]) })
}

// findExchangeWithoutMedia returns the latest exchange with remote, unless it has had its first packet.
func (o *observer) findExchangeWithoutMedia(remote netip.AddrPort) *exchange {
	if current := o.findExchange(func(e *exchange) bool { return e.request.Path.Remote == remote }); current != nil && current.roundTripCount == 0 {
		return current
	}
	return nil
}

func (o *observer) observeRequest(now time.Time, datagram udpio.Datagram, request *control.Request, deliveryTime time.Time) {
	if request.Kind == control.KindProbe {
		if o.probes == nil {
			o.probes = map[transactionPrefix]bool{}
		}
		o.probes[transactionPrefix(request.Transaction[:])] = true
	}
	kind, isAttempt := attemptKinds[request.Kind]
	if !isAttempt {
		current := o.findExchangeWithoutMedia(datagram.Path.Remote)
		isFollowUp := current != nil && request.Kind == control.KindCheck && request.Connection == current.connection
		if isFollowUp && !deliveryTime.IsZero() && !current.replyTime.IsZero() && !now.Before(current.replyTime) {
			current.replyTime, current.followUpTimes = time.Time{}, append(current.followUpTimes, deliveryTime)
		}
		return
	}
	current := o.findTransaction(request.Transaction)
	if current == nil {
		datagram.Data = bytes.Clone(datagram.Data)
		current = &exchange{prefix: transactionPrefix(request.Transaction[:]), kind: kind, request: datagram}
		if kind == record.AttemptResume {
			window, secret := o.group.openTickets(request.SealedTickets)
			current.ticket = sdk.Ticket{Session: window.Session, Epoch: request.Epoch, Sealed: bytes.Clone(request.SealedTickets), Secret: secret}
			if o.watchSocketDrops != nil {
				current.hasSocketDropped = o.watchSocketDrops(datagram.Path)
			}
		}
		o.exchanges = append(o.exchanges, current)
	}
	current.isDelivered = current.isDelivered || (!datagram.Path.TCP && !deliveryTime.IsZero())
	if o.onRequest != nil {
		o.onRequest(now, current)
	}
}

// CaptureTCPDelivery implements emulator.Capturer. It leaves followUpTimes at their lower bounds, because
// a later time could only lower roundTripCount.
func (o *observer) CaptureTCPDelivery(data []byte) {
	request := &o.group.request
	if request.Parse(data) != nil {
		return
	}
	_, isAttempt := attemptKinds[request.Kind]
	if current := o.findTransaction(request.Transaction); isAttempt && current != nil {
		current.isDelivered = true
	}
}

func (o *observer) observeResponse(now time.Time, path udpio.Path, response *control.Response, deliveryTime time.Time) {
	current := o.findTransaction(response.Transaction)
	if current != nil {
		current.hasReply = true
	}
	if waiting := o.findExchangeWithoutMedia(path.Remote); waiting != nil && waiting.replyTime.IsZero() {
		count := len(waiting.followUpTimes)
		if (count == 0 && waiting == current) || (count > 0 && now.After(waiting.followUpTimes[count-1])) {
			waiting.replyTime = deliveryTime
		}
	}
	if current == nil || response.Notice || response.Status != control.StatusOK || response.Connection == current.connection {
		return
	}
	current.connection = response.Connection
	if flow := o.findFlow(flowKey{remote: path.Remote, ssrc: uint32(response.Connection)}); flow != nil {
		flow.awaitingExchange = current
		if current.kind == record.AttemptResume { // The connection is new, so its packets have overtaken the approval.
			flow.recordContent(now, flow.content)
		}
	}
	if current.kind != record.AttemptJoin {
		o.log.Approvals = append(o.log.Approvals, record.Approval{
			Time: o.group.getOffset(now), Kind: current.kind, Relay: o.group.getNodeIndex(path.Remote),
			Connection: response.Connection, Session: current.ticket.Session, Epoch: current.ticket.Epoch,
		})
	}
	if o.onApproval != nil {
		o.onApproval(now, current)
	}
}

// countRoundTrips adds one for each follow-up request that the relay had before it sent media.
func (e *exchange) countRoundTrips(mediaTime time.Time) {
	e.roundTripCount = 1 + len(slices.DeleteFunc(e.followUpTimes, mediaTime.Before))
	e.hasCaptureGap = e.roundTripCount > 1 && e.hasSocketDropped != nil && e.hasSocketDropped()
}

// openTickets returns the zero window for tickets that no region sealed.
func (a *Audience) openTickets(sealed []byte) (auth.TicketWindow, control.Key) {
	for _, keyring := range a.Keyrings {
		if window, secret, err := keyring.OpenTickets(sealed); err == nil {
			return window, secret
		}
	}
	return auth.TicketWindow{}, control.Key{}
}

func (o *observer) recordKeys(keys sdk.KeyLog) {
	o.keyIndexes = append(o.keyIndexes, len(o.log.Keys))
	o.log.Keys = append(o.log.Keys, record.KeyLog{
		Time: o.group.getOffset(time.Now()), Relay: o.group.getNodeIndex(keys.Path.Remote), Connection: keys.Connection,
		Session: keys.Session, Epoch: keys.Epoch, ClientKey: getFingerprint(keys.Client), ServerKey: getFingerprint(keys.Server),
	})
	o.srtcpTagSize = 0
	if keys.Server.Profile != srtp.ProfileAES128GCM {
		o.srtcpTagSize = cmTagSize
	}
	for _, flow := range o.flows {
		if flow.KeyIndex == record.UnknownKey {
			flow.KeyIndex = o.findKeyIndex(flow.Flow)
		}
	}
}

func getFingerprint(keys srtp.Keys) record.KeyFingerprint {
	digest := sha256.Sum256(slices.Concat(keys.Key, keys.Salt))
	return record.KeyFingerprint(digest[:])
}

func (o *observer) findConnectionKeyIndex(connection control.ConnectionID) int {
	index := len(o.log.Keys) - 1
	for index != record.UnknownKey && o.log.Keys[index].Connection != connection {
		index--
	}
	return index
}

func (o *observer) recordAcceptedPacket(now time.Time, connection control.ConnectionID) {
	keyIndex, offset := o.findConnectionKeyIndex(connection), o.group.getOffset(now)
	if count := len(o.log.Accepted); count == 0 || o.log.Accepted[count-1].KeyIndex != keyIndex {
		o.log.Accepted = append(o.log.Accepted, record.AcceptedRun{KeyIndex: keyIndex, FirstTime: offset})
	}
	accepted := &o.log.Accepted[len(o.log.Accepted)-1]
	accepted.LastTime = offset
	accepted.PacketCount++
}

// recordSessionEvent takes what only the client can see, because it travels inside DTLS.
func (o *observer) recordSessionEvent(event *sdk.Event) {
	if event.Kind == sdk.EventSession {
		o.log.Keys[o.findConnectionKeyIndex(event.Connection)].Session = event.Session
	}
	if event.Kind == sdk.EventTickets {
		window, _ := o.group.openTickets(event.SealedTickets)
		o.log.Tickets = append(o.log.Tickets, record.TicketWindow{
			Time: o.group.getOffset(event.Time), Session: window.Session, FirstEpoch: window.FirstEpoch, LastEpoch: window.LastEpoch,
			StoreGeneration: window.StoreGeneration, Expiry: window.Expiry,
		})
	}
}
