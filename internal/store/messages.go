package store

import (
	"encoding/binary"
	"fmt"

	"github.com/liverelay/liverelay/internal/native/control"
)

// A message is protocolVersion, a kind, a fixed header and any number of fixed-size items.
// Integers are big-endian, and times are Unix seconds.
const protocolVersion = 1

type messageKind byte

const (
	kindCalls       messageKind = iota + 1 // Client to replica. Items: call.
	kindResults                            // Header: replica index, replicaState. Items: call ID, Verdict.
	kindPeerRequest                        // Header: peerRequest.
	kindPeerReply                          // Header: peerReply. Items: Record.
)

// Encoded sizes in bytes.
const (
	prefixSize        = 2
	CallSize          = 64
	resultSize        = 9
	recordSize        = 32
	stateSize         = 16 + 8*ReplicaCount
	resultsHeaderSize = 1 + stateSize
	peerRequestSize   = 21
	peerReplySize     = 21 + stateSize
)

var byteOrder = binary.BigEndian

// Verdict is one replica's answer to one call.
type Verdict byte

const (
	verdictPending Verdict = iota
	// VerdictGranted means that the call is durable. For a redemption, the replica also confirms
	// that the ticket was issued.
	VerdictGranted
	// VerdictUnconfirmed grants a redemption of a ticket whose issue the replica missed.
	VerdictUnconfirmed
	// VerdictSpent refuses a redemption.
	VerdictSpent
	// VerdictUnavailable comes from a replica that is recovering or at its session limit.
	VerdictUnavailable
)

// IsGrant reports whether the replica stored the call.
func (v Verdict) IsGrant() bool { return v == VerdictGranted || v == VerdictUnconfirmed }

// Call is an issue or a redemption, as replicas receive it.
type Call struct {
	ID            uint64 // Unique within one client.
	Session       control.SessionID
	Epoch         control.Epoch
	ThroughEpoch  control.Epoch
	Generation    uint64
	SessionExpiry int64
	Expiry        int64
	Claim         uint64 // Random and nonzero for a redemption, zero for an issue.
}

// BuildCall returns the request as a call without an ID.
func (r IssueRequest) BuildCall() Call {
	return Call{Session: r.Session, ThroughEpoch: r.ThroughEpoch, Expiry: r.Expiry.Unix()}
}

// BuildCall returns the request as a call without an ID. claim must be random.
func (r RedeemRequest) BuildCall(claim uint64) Call {
	return Call{
		Session: r.Session, Epoch: r.Epoch, ThroughEpoch: r.ThroughEpoch, Generation: r.Generation,
		SessionExpiry: r.SessionExpiry.Unix(), Expiry: r.Expiry.Unix(), Claim: max(claim, 1),
	}
}

// IsRedemption reports whether the call spends a ticket.
func (c *Call) IsRedemption() bool { return c.Claim != 0 }

// AppendCall appends CallSize bytes.
func AppendCall(dst []byte, call *Call) []byte {
	dst = byteOrder.AppendUint64(dst, call.ID)
	dst = append(dst, call.Session[:]...)
	dst = byteOrder.AppendUint32(dst, uint32(call.Epoch))
	dst = byteOrder.AppendUint32(dst, uint32(call.ThroughEpoch))
	dst = byteOrder.AppendUint64(dst, call.Generation)
	dst = byteOrder.AppendUint64(dst, uint64(call.SessionExpiry))
	dst = byteOrder.AppendUint64(dst, uint64(call.Expiry))
	return byteOrder.AppendUint64(dst, call.Claim)
}

// DecodeCall requires CallSize bytes.
func DecodeCall(data []byte) Call {
	return Call{
		ID:            byteOrder.Uint64(data),
		Session:       control.SessionID(data[8:24]),
		Epoch:         control.Epoch(byteOrder.Uint32(data[24:])),
		ThroughEpoch:  control.Epoch(byteOrder.Uint32(data[28:])),
		Generation:    byteOrder.Uint64(data[32:]),
		SessionExpiry: int64(byteOrder.Uint64(data[40:])),
		Expiry:        int64(byteOrder.Uint64(data[48:])),
		Claim:         byteOrder.Uint64(data[56:]),
	}
}

func appendRecord(dst []byte, session control.SessionID, record Record) []byte {
	dst = append(dst, session[:]...)
	dst = byteOrder.AppendUint32(dst, uint32(record.RedeemedEpoch))
	dst = byteOrder.AppendUint32(dst, uint32(record.IssuedEpoch))
	return byteOrder.AppendUint64(dst, uint64(record.Expiry))
}

func decodeRecord(data []byte) (control.SessionID, Record) {
	return control.SessionID(data[:16]), Record{
		RedeemedEpoch: control.Epoch(byteOrder.Uint32(data[16:])),
		IssuedEpoch:   control.Epoch(byteOrder.Uint32(data[20:])),
		Expiry:        int64(byteOrder.Uint64(data[24:])),
	}
}

// replicaState is what a replica stores besides its records. Every field only rises.
type replicaState struct {
	generation   uint64 // Zero until the first recovery on this disk is complete.
	watermark    int64  // The latest expiry of a dropped record.
	incarnations [ReplicaCount]uint64
}

func appendState(dst []byte, state replicaState) []byte {
	dst = byteOrder.AppendUint64(dst, state.generation)
	dst = byteOrder.AppendUint64(dst, uint64(state.watermark))
	for _, incarnation := range state.incarnations {
		dst = byteOrder.AppendUint64(dst, incarnation)
	}
	return dst
}

func decodeState(data []byte) replicaState {
	state := replicaState{generation: byteOrder.Uint64(data), watermark: int64(byteOrder.Uint64(data[8:]))}
	for index := range state.incarnations {
		state.incarnations[index] = byteOrder.Uint64(data[16+8*index:])
	}
	return state
}

// peerRequest asks for a peer's state. With a nonzero incarnation it also asks the peer to record
// that incarnation for the sender, and for the page of records at cursor.
type peerRequest struct {
	senderIndex int
	id          uint64
	incarnation uint64
	cursor      uint32
}

func encodePeerRequest(request peerRequest) []byte {
	message := append(startMessage(kindPeerRequest, peerRequestSize), byte(request.senderIndex))
	message = byteOrder.AppendUint64(message, request.id)
	message = byteOrder.AppendUint64(message, request.incarnation)
	return byteOrder.AppendUint32(message, request.cursor)
}

func decodePeerRequest(data []byte) peerRequest {
	return peerRequest{
		senderIndex: int(data[0]),
		id:          byteOrder.Uint64(data[1:]),
		incarnation: byteOrder.Uint64(data[9:]),
		cursor:      byteOrder.Uint32(data[17:]),
	}
}

type peerReply struct {
	senderIndex int
	requestID   uint64
	startID     uint64 // Random for each start of the sender.
	nextCursor  uint32 // Zero after the last page.
	state       replicaState
	records     []byte
}

func encodePeerReply(reply peerReply) []byte {
	message := append(startMessage(kindPeerReply, peerReplySize+len(reply.records)), byte(reply.senderIndex))
	message = byteOrder.AppendUint64(message, reply.requestID)
	message = byteOrder.AppendUint64(message, reply.startID)
	message = byteOrder.AppendUint32(message, reply.nextCursor)
	return append(appendState(message, reply.state), reply.records...)
}

func decodePeerReply(data []byte) peerReply {
	return peerReply{
		senderIndex: int(data[0]),
		requestID:   byteOrder.Uint64(data[1:]),
		startID:     byteOrder.Uint64(data[9:]),
		nextCursor:  byteOrder.Uint32(data[17:]),
		state:       decodeState(data[21:]),
		records:     data[peerReplySize:],
	}
}

func startMessage(kind messageKind, bodyCapacity int) []byte {
	return append(make([]byte, 0, prefixSize+bodyCapacity), protocolVersion, byte(kind))
}

// parseMessage checks the version and the size, so that the decode functions cannot fail on body.
func parseMessage(message []byte) (kind messageKind, body []byte, err error) {
	if len(message) < prefixSize {
		return 0, nil, fmt.Errorf("store message has %d bytes, expected at least %d", len(message), prefixSize)
	}
	if message[0] != protocolVersion {
		return 0, nil, fmt.Errorf("store message has protocol version %d, expected %d", message[0], protocolVersion)
	}
	kind, body = messageKind(message[1]), message[prefixSize:]
	hasLayout := func(headerSize, itemSize int) bool {
		return len(body) >= headerSize && (len(body)-headerSize)%itemSize == 0
	}
	switch {
	case kind == kindCalls && hasLayout(0, CallSize),
		kind == kindResults && hasLayout(resultsHeaderSize, resultSize),
		kind == kindPeerRequest && len(body) == peerRequestSize,
		kind == kindPeerReply && hasLayout(peerReplySize, recordSize):
		return kind, body, nil
	}
	return 0, nil, fmt.Errorf("store message of kind %d has an invalid size of %d bytes", kind, len(message))
}

// parseReply is parseMessage for a message that must have expectedKind and come from replicaIndex.
func parseReply(message []byte, expectedKind messageKind, replicaIndex int) (body []byte, err error) {
	kind, body, err := parseMessage(message)
	if err != nil {
		return nil, err
	}
	if kind != expectedKind {
		return nil, fmt.Errorf("store reply has kind %d, expected %d", kind, expectedKind)
	}
	if int(body[0]) != replicaIndex {
		return nil, fmt.Errorf("store address at index %d belongs to the replica with index %d: every node must list the replicas in the same order", replicaIndex, body[0])
	}
	return body, nil
}
