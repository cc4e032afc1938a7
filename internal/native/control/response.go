package control

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/transport/stun"
)

// Status is the outcome of a request, or the reason for a notice.
type Status uint8

// The statuses. Those from StatusUnauthorized up are final for the session's token.
const (
	StatusOK Status = iota
	StatusPending
	StatusChallenge
	StatusRedirect
	StatusRetryAfter
	StatusPathChanged
	StatusUnknownConnection
	StatusNoQuorum
	// StatusSpent also covers a ticket that has expired.
	StatusSpent
	// StatusSessionExpired ends a session at its maximum lifetime. A valid token can join again.
	StatusSessionExpired
	StatusUnauthorized
	StatusTokenExpired
	StatusRevoked
	StatusShowEnded
	// StatusSessionLimit ends a session because its subject has opened too many newer ones.
	StatusSessionLimit
	// StatusGuestLeft ends a session whose show is no longer a guest of the token's show. It may become one again.
	StatusGuestLeft
)

var statusNames = [...]string{
	"ok", "pending", "challenge", "redirect", "retry_after", "path_changed", "unknown_connection", "no_quorum",
	"spent", "session_expired", "unauthorized", "token_expired", "revoked", "show_ended", "session_limit", "guest_left",
}

// StatusCount is the number of defined statuses.
const StatusCount = len(statusNames)

func (s Status) String() string {
	if int(s) < StatusCount {
		return statusNames[s]
	}
	return fmt.Sprintf("status_%d", uint8(s))
}

// ShowActivity is what a probed relay knows about the show's media.
type ShowActivity uint8

// The values of ShowActivity.
const (
	// ShowUnknown comes from a relay that does not carry the show.
	ShowUnknown ShowActivity = iota
	// ShowIdle means that the relay carries the show, and has had no media for ShowIdleTimeout.
	ShowIdle
	ShowActive
	// ShowSuspended replaces ShowIdle while a full link above the relay keeps the show's video away.
	ShowSuspended
)

// ShowIdleTimeout separates ShowActive from ShowIdle.
const ShowIdleTimeout = time.Second

// Response is a message from a relay to a viewer. After parsing, DTLS aliases the datagram.
type Response struct {
	envelope
	Transaction TransactionID
	// Notice marks a message that answers no request.
	Notice     bool
	Status     Status
	Relay      ids.RelayID
	Connection ConnectionID
	Challenge  Challenge
	RetryAfter time.Duration
	Alternates []Relay
	// Activity and NewestVideoTime are set in the answer to a probe. The latter is a capture time, or 0 if unknown.
	Activity        ShowActivity
	NewestVideoTime time.Duration
	// IsUDPLate is set in the answer to a probe over TCP, if it may have overtaken requests that wait in the UDP socket.
	IsUDPLate bool
	// RegionSpareCapacity, in the answer to a probe, is how many more viewers the relay's region takes without degrading any.
	RegionSpareCapacity uint32
	// RegionViewerCount is in the answer to a check, behind WallTime.
	RegionViewerCount uint32
	// ShowState and WallTime are set in the answer to a check. WallTime is truncated to milliseconds.
	ShowState ShowState
	WallTime  time.Time
	DTLS      []byte
	// PaddedSize is the size to which Encode pads the datagram. Parse leaves it 0.
	PaddedSize int
}

// Encode returns the response as a datagram, signed unless key is nil. It writes at most MaxAlternates
// alternates with MaxRelayAddresses addresses each.
func (r *Response) Encode(key *Key) []byte { return r.EncodeInto(nil, key) }

// EncodeInto is like Encode, and overwrites buffer if that has the capacity.
func (r *Response) EncodeInto(buffer []byte, key *Key) []byte {
	body := append(make([]byte, 0, 96), Version, byte(r.Status))
	body = binary.BigEndian.AppendUint64(body, uint64(r.Relay))
	body = binary.BigEndian.AppendUint32(body, uint32(r.Connection))
	body = append(body, r.Challenge[:]...)
	body = appendDuration(body, r.RetryAfter)
	alternates := r.Alternates[:min(len(r.Alternates), MaxAlternates)]
	body = append(body, byte(len(alternates)))
	for _, alternate := range alternates {
		body = appendAddresses(binary.BigEndian.AppendUint64(body, uint64(alternate.ID)), alternate.Addresses)
	}
	if r.NewestVideoTime != 0 || !r.WallTime.IsZero() || r.IsUDPLate || r.RegionSpareCapacity != 0 {
		body = append(body, byte(r.Activity), byte(r.ShowState))
		body = binary.BigEndian.AppendUint64(body, uint64(r.NewestVideoTime))
		if !r.WallTime.IsZero() {
			body = binary.BigEndian.AppendUint64(body, uint64(r.WallTime.UnixMilli()))
			body = binary.BigEndian.AppendUint32(body, r.RegionViewerCount)
		} else {
			// These fields must stay under 8 bytes, or they would be read as WallTime.
			var udpLate byte
			if r.IsUDPLate {
				udpLate = 1
			}
			body = binary.BigEndian.AppendUint32(append(body, udpLate), r.RegionSpareCapacity)
		}
	} else if r.ShowState != ShowStateUnknown {
		body = append(body, byte(r.Activity), byte(r.ShowState))
	} else if r.Activity != ShowUnknown {
		body = append(body, byte(r.Activity))
	}
	messageType := uint16(stun.TypeErrorResponse)
	if r.Notice {
		messageType = stun.TypeIndication
	} else if r.Status == StatusOK {
		messageType = stun.TypeSuccessResponse
	}
	return finishMessage(beginMessage(buffer, messageType, r.Transaction, body, r.DTLS, r.PaddedSize), key, r.PaddedSize)
}

// Parse replaces r with the response in datagram. It does not verify integrity.
func (r *Response) Parse(datagram []byte) error {
	*r = Response{}
	body, dtls := r.parseMessage(datagram)
	body.require(r.messageType != stun.TypeRequest)
	r.Transaction, r.DTLS, r.Notice = r.transaction, dtls, r.messageType == stun.TypeIndication
	r.Status = Status(body.readUint8())
	r.Relay = ids.RelayID(body.readUint64())
	r.Connection = ConnectionID(body.readUint32())
	body.readArray(r.Challenge[:])
	r.RetryAfter = body.readDuration()
	for range body.readCount(MaxAlternates) {
		r.Alternates = append(r.Alternates, Relay{ID: ids.RelayID(body.readUint64()), Addresses: body.readAddresses()})
	}
	if !body.input.Empty() {
		r.Activity = ShowActivity(body.readUint8())
	}
	if !body.input.Empty() {
		r.ShowState = ShowState(body.readUint8())
	}
	if len(body.input) >= 8 {
		r.NewestVideoTime = time.Duration(body.readUint64())
	}
	if len(body.input) >= 8 {
		r.WallTime = time.UnixMilli(int64(body.readUint64()))
		if len(body.input) >= 4 {
			r.RegionViewerCount = body.readUint32()
		}
	} else if len(body.input) > 0 {
		r.IsUDPLate = body.readUint8() == 1
		if len(body.input) >= 4 {
			r.RegionSpareCapacity = body.readUint32()
		}
	}
	return body.getError()
}
