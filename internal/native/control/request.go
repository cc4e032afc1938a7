package control

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/transport/stun"
)

// Kind selects the fields of a Request.
type Kind uint8

// The kinds of request.
const (
	KindJoin Kind = iota + 1
	KindProbe
	KindResume
	KindCheck
	KindRestart
	// KindPadding has no fields and no answer. It adds to the budget of the join with the same transaction ID.
	KindPadding
)

// Request is a message from a viewer to a relay. After parsing, its slices alias the datagram.
type Request struct {
	envelope
	Transaction TransactionID
	Kind        Kind
	DTLS        []byte    // Join, resume and check.
	Challenge   Challenge // Join and check.

	// Join and probe.
	Show          string
	ReplyKey      Key
	RedirectCount uint8
	// Hedge, in a join, says what a busy relay may leave out.
	Hedge Hedge
	// LateRelay, in a HedgeOfRequest, has the unanswered attempt. It is 0 if the viewer knows only its address.
	LateRelay ids.RelayID
	// IsConversation, in a join, announces a publisher's token. It is unverified, and only gives the join of a guest the
	// priority that a join of any other show has.
	IsConversation bool
	// Pass is a join's sealed pass, or nil. Encode signs the request with PassSecret, which Parse leaves nil.
	Pass       []byte
	PassSecret *Key

	// Resume.
	SealedTickets []byte
	Epoch         ids.Epoch
	Target        ids.RelayID
	RTT           time.Duration
	// PreviousRelays may hold earlier epochs of the session.
	PreviousRelays []ids.RelayID
	Condition      ResumeCondition

	// Check and restart.
	Connection ConnectionID
	Counter    uint32

	Continuation []byte // Resume, restart, and a join with a pass.
	// AddressProofs, in a join, resume or restart, may name the source of the request.
	AddressProofs []AddressProof
	// MaxBitrate, in a join or resume, caps the rendition until the first feedback. It is a
	// chunk.Feedback.MaxBitrate in two's complement.
	MaxBitrate uint32
}

// Encode returns the request as a datagram signed with key and padded to minimumSize.
func (r *Request) Encode(key Key, minimumSize int) []byte { return r.EncodeInto(nil, key, minimumSize) }

// EncodeInto is like Encode, and overwrites buffer if that has the capacity.
func (r *Request) EncodeInto(buffer []byte, key Key, minimumSize int) []byte {
	body := append(make([]byte, 0, 160), Version, byte(r.Kind))
	switch r.Kind {
	case KindJoin, KindProbe:
		body = appendVector(body, []byte(r.Show))
		body = append(body, r.ReplyKey[:]...)
		body = append(body, r.Challenge[:]...)
		body = append(body, r.RedirectCount)
		body = r.appendOptions(body)
	case KindResume:
		body = appendVector(body, r.SealedTickets)
		body = binary.BigEndian.AppendUint32(body, uint32(r.Epoch))
		body = binary.BigEndian.AppendUint64(body, uint64(r.Target))
		body = appendDuration(body, r.RTT)
		body = appendPreviousRelays(body, r.PreviousRelays)
		body = appendVector(body, r.Continuation)
	case KindCheck, KindRestart:
		body = binary.BigEndian.AppendUint32(body, uint32(r.Connection))
		body = binary.BigEndian.AppendUint32(body, r.Counter)
		body = append(body, r.Challenge[:]...)
		body = appendVector(body, r.Continuation)
	case KindPadding:
	}
	// Empty fields at the end have no bytes.
	hasCondition := r.Kind == KindResume && r.Condition.IsSet()
	hasMaxBitrate := r.MaxBitrate > 0 && r.startsSender() || hasCondition
	if len(r.AddressProofs) > 0 || r.Pass != nil || hasMaxBitrate {
		body = appendAddressProofs(body, r.AddressProofs)
	}
	if r.Pass != nil {
		body = appendVector(appendVector(body, r.Pass), r.Continuation)
	} else if hasMaxBitrate && r.Kind == KindJoin {
		body = appendVector(appendVector(body, nil), nil)
	}
	if hasMaxBitrate {
		body = binary.BigEndian.AppendUint32(body, r.MaxBitrate)
	}
	if hasCondition {
		body = appendResumeCondition(body, r.Condition)
	}
	message := beginMessage(buffer, stun.TypeRequest, r.Transaction, body, r.DTLS, minimumSize)
	if r.PassSecret != nil {
		message = stun.AppendPaddedAttribute(message, attributePassTag, passTagSize, computePassTag(*r.PassSecret, message))
	}
	return finishMessage(message, &key, minimumSize)
}

// Parse replaces r with the request in datagram. It does not verify integrity.
func (r *Request) Parse(datagram []byte) error {
	*r = Request{}
	body, dtls := r.parseMessage(datagram)
	body.require(r.messageType == stun.TypeRequest)
	r.Transaction, r.DTLS, r.Kind = r.transaction, dtls, Kind(body.readUint8())
	switch r.Kind {
	case KindJoin, KindProbe:
		r.Show = string(body.readVector())
		body.require(ids.ValidateShowName(r.Show) == nil)
		body.readArray(r.ReplyKey[:])
		body.readArray(r.Challenge[:])
		r.RedirectCount = body.readUint8()
		r.parseOptions(body.readVector())
	case KindResume:
		r.SealedTickets = body.readVector()
		r.Epoch = ids.Epoch(body.readUint32())
		r.Target = ids.RelayID(body.readUint64())
		r.RTT = body.readDuration()
		r.PreviousRelays = body.readPreviousRelays()
		r.Continuation = body.readVector()
	case KindCheck, KindRestart:
		r.Connection = ConnectionID(body.readUint32())
		r.Counter = body.readUint32()
		body.readArray(r.Challenge[:])
		r.Continuation = body.readVector()
	case KindPadding:
	default:
		return ErrMalformed
	}
	r.AddressProofs = body.readAddressProofs()
	if r.Kind == KindJoin && !body.input.Empty() {
		r.Pass = body.readVector()
		r.Continuation = body.readVector()
	}
	if r.startsSender() && len(body.input) >= 4 {
		r.MaxBitrate = body.readUint32()
	}
	if r.Kind == KindResume {
		r.Condition = body.readResumeCondition()
	}
	return body.getError()
}

func (r *Request) startsSender() bool { return r.Kind == KindJoin || r.Kind == KindResume }
