// Package protocol encodes the ticket store's messages, and the records that replicas exchange and log.
package protocol

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/store"
)

// A message is Version, a kind, a fixed header and any number of fixed-size items.
// Integers are big-endian, and times are Unix seconds.
const Version = 1

type Kind byte

const (
	KindCalls       Kind = iota + 1 // Client to replica. Items: call.
	KindResults                     // Header: replica index, ReplicaState. Items: call ID, Verdict.
	KindPeerRequest                 // Header: PeerRequest.
	KindPeerReply                   // Header: PeerReply. Items: Record.
)

// Encoded sizes in bytes.
const (
	PrefixSize        = 2
	CallSize          = 64
	ResultSize        = 9
	RecordSize        = 32
	StateSize         = 16 + 8*store.ReplicaCount
	ResultsHeaderSize = 1 + StateSize
	peerRequestSize   = 21
	peerReplySize     = 21 + StateSize
)

const (
	// MaxBatchSize lets replicas start on a herd's first calls while the client encodes the rest.
	MaxBatchSize = 1024 * CallSize
	// MaxPendingCalls is over twice the calls within one default deadline at 100,000 a second.
	MaxPendingCalls = 1 << 16
)

// Verdict is one replica's answer to one call.
type Verdict byte

const (
	VerdictPending Verdict = iota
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
	Session       ids.SessionID
	Epoch         ids.Epoch
	ThroughEpoch  ids.Epoch
	Generation    uint64
	SessionExpiry int64
	Expiry        int64
	Claim         uint64 // Random and nonzero for a redemption, zero for an issue.
}

// BuildIssue returns the request as a call without an ID.
func BuildIssue(r store.IssueRequest) Call {
	return Call{Session: r.Session, ThroughEpoch: r.ThroughEpoch, Expiry: r.Expiry.Unix()}
}

// BuildRedemption returns the request as a call without an ID. claim must be random.
func BuildRedemption(r store.RedeemRequest, claim uint64) Call {
	return Call{
		Session: r.Session, Epoch: r.Epoch, ThroughEpoch: r.ThroughEpoch, Generation: r.Generation,
		SessionExpiry: r.SessionExpiry.Unix(), Expiry: r.Expiry.Unix(), Claim: max(claim, 1),
	}
}

// IsRedemption reports whether the call spends a ticket.
func (c *Call) IsRedemption() bool { return c.Claim != 0 }

// AppendCall appends CallSize bytes.
func AppendCall(dst []byte, call *Call) []byte {
	dst = binary.BigEndian.AppendUint64(dst, call.ID)
	dst = append(dst, call.Session[:]...)
	dst = binary.BigEndian.AppendUint32(dst, uint32(call.Epoch))
	dst = binary.BigEndian.AppendUint32(dst, uint32(call.ThroughEpoch))
	dst = binary.BigEndian.AppendUint64(dst, call.Generation)
	dst = binary.BigEndian.AppendUint64(dst, uint64(call.SessionExpiry))
	dst = binary.BigEndian.AppendUint64(dst, uint64(call.Expiry))
	return binary.BigEndian.AppendUint64(dst, call.Claim)
}

// DecodeCall requires CallSize bytes.
func DecodeCall(data []byte) Call {
	return Call{
		ID:            binary.BigEndian.Uint64(data),
		Session:       ids.SessionID(data[8:24]),
		Epoch:         ids.Epoch(binary.BigEndian.Uint32(data[24:])),
		ThroughEpoch:  ids.Epoch(binary.BigEndian.Uint32(data[28:])),
		Generation:    binary.BigEndian.Uint64(data[32:]),
		SessionExpiry: int64(binary.BigEndian.Uint64(data[40:])),
		Expiry:        int64(binary.BigEndian.Uint64(data[48:])),
		Claim:         binary.BigEndian.Uint64(data[56:]),
	}
}

// Record is what a replica stores for one session. Records merge by the maximum of each field, so
// the log and the peers' pages can be applied in any order and any number of times.
type Record struct {
	RedeemedEpoch ids.Epoch
	IssuedEpoch   ids.Epoch
	Expiry        int64 // Unix seconds.
}

func AppendRecord(dst []byte, session ids.SessionID, record Record) []byte {
	dst = append(dst, session[:]...)
	dst = binary.BigEndian.AppendUint32(dst, uint32(record.RedeemedEpoch))
	dst = binary.BigEndian.AppendUint32(dst, uint32(record.IssuedEpoch))
	return binary.BigEndian.AppendUint64(dst, uint64(record.Expiry))
}

func DecodeRecord(data []byte) (ids.SessionID, Record) {
	return ids.SessionID(data[:16]), Record{
		RedeemedEpoch: ids.Epoch(binary.BigEndian.Uint32(data[16:])),
		IssuedEpoch:   ids.Epoch(binary.BigEndian.Uint32(data[20:])),
		Expiry:        int64(binary.BigEndian.Uint64(data[24:])),
	}
}

// ReplicaState is what a replica stores besides its records. Every field only rises.
type ReplicaState struct {
	Generation   uint64 // Zero until the first recovery on this disk is complete.
	Watermark    int64  // The latest expiry of a dropped record.
	Incarnations [store.ReplicaCount]uint64
}

func AppendState(dst []byte, state ReplicaState) []byte {
	dst = binary.BigEndian.AppendUint64(dst, state.Generation)
	dst = binary.BigEndian.AppendUint64(dst, uint64(state.Watermark))
	for _, incarnation := range state.Incarnations {
		dst = binary.BigEndian.AppendUint64(dst, incarnation)
	}
	return dst
}

func DecodeState(data []byte) ReplicaState {
	state := ReplicaState{
		Generation: binary.BigEndian.Uint64(data),
		Watermark:  int64(binary.BigEndian.Uint64(data[8:])),
	}
	for index := range state.Incarnations {
		state.Incarnations[index] = binary.BigEndian.Uint64(data[16+8*index:])
	}
	return state
}

// PeerRequest asks for a peer's state. With a nonzero incarnation it also asks the peer to record
// that incarnation for the sender, and for the page of records at cursor.
type PeerRequest struct {
	SenderIndex int
	Id          uint64
	Incarnation uint64
	Cursor      uint32
}

func EncodePeerRequest(request PeerRequest) []byte {
	message := append(StartMessage(KindPeerRequest, peerRequestSize), byte(request.SenderIndex))
	message = binary.BigEndian.AppendUint64(message, request.Id)
	message = binary.BigEndian.AppendUint64(message, request.Incarnation)
	return binary.BigEndian.AppendUint32(message, request.Cursor)
}

func DecodePeerRequest(data []byte) PeerRequest {
	return PeerRequest{
		SenderIndex: int(data[0]),
		Id:          binary.BigEndian.Uint64(data[1:]),
		Incarnation: binary.BigEndian.Uint64(data[9:]),
		Cursor:      binary.BigEndian.Uint32(data[17:]),
	}
}

type PeerReply struct {
	SenderIndex int
	RequestID   uint64
	StartID     uint64 // Random for each start of the sender.
	NextCursor  uint32 // Zero after the last page.
	State       ReplicaState
	Records     []byte
}

func EncodePeerReply(reply PeerReply) []byte {
	message := append(StartMessage(KindPeerReply, peerReplySize+len(reply.Records)), byte(reply.SenderIndex))
	message = binary.BigEndian.AppendUint64(message, reply.RequestID)
	message = binary.BigEndian.AppendUint64(message, reply.StartID)
	message = binary.BigEndian.AppendUint32(message, reply.NextCursor)
	return append(AppendState(message, reply.State), reply.Records...)
}

func DecodePeerReply(data []byte) PeerReply {
	return PeerReply{
		SenderIndex: int(data[0]),
		RequestID:   binary.BigEndian.Uint64(data[1:]),
		StartID:     binary.BigEndian.Uint64(data[9:]),
		NextCursor:  binary.BigEndian.Uint32(data[17:]),
		State:       DecodeState(data[21:]),
		Records:     data[peerReplySize:],
	}
}

func StartMessage(kind Kind, bodyCapacity int) []byte {
	return append(make([]byte, 0, PrefixSize+bodyCapacity), Version, byte(kind))
}

// ParseMessage checks the version and the size, so that the decode functions cannot fail on body.
func ParseMessage(message []byte) (kind Kind, body []byte, err error) {
	if len(message) < PrefixSize {
		return 0, nil, fmt.Errorf("store message has %d bytes, expected at least %d", len(message), PrefixSize)
	}
	if message[0] != Version {
		return 0, nil, fmt.Errorf("store message has protocol version %d, expected %d", message[0], Version)
	}
	kind, body = Kind(message[1]), message[PrefixSize:]
	hasLayout := func(headerSize, itemSize int) bool {
		return len(body) >= headerSize && (len(body)-headerSize)%itemSize == 0
	}
	switch {
	case kind == KindCalls && hasLayout(0, CallSize),
		kind == KindResults && hasLayout(ResultsHeaderSize, ResultSize),
		kind == KindPeerRequest && len(body) == peerRequestSize,
		kind == KindPeerReply && hasLayout(peerReplySize, RecordSize):
		return kind, body, nil
	}
	return 0, nil, fmt.Errorf("store message of kind %d has an invalid size of %d bytes", kind, len(message))
}

// ParseReply is ParseMessage for a message that must have expectedKind and come from replicaIndex.
func ParseReply(message []byte, expectedKind Kind, replicaIndex int) (body []byte, err error) {
	kind, body, err := ParseMessage(message)
	if err != nil {
		return nil, err
	}
	if kind != expectedKind {
		return nil, fmt.Errorf("store reply has kind %d, expected %d", kind, expectedKind)
	}
	if int(body[0]) != replicaIndex {
		return nil, fmt.Errorf("store address at index %d belongs to the replica with index %d: "+
			"every node must list the replicas in the same order", replicaIndex, body[0])
	}
	return body, nil
}

// NewRandomSource returns a cryptographically strong generator of claims and IDs, for use under a lock.
func NewRandomSource() func() uint64 {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.NewChaCha8(seed).Uint64
}
