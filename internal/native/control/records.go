package control

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

// The first byte of each DTLS application record.
const (
	RecordHello byte = iota + 1
	RecordUpdate
	RecordGrant
	// RecordPrepare is a Hello that asks for a prepared connection.
	RecordPrepare
)

const (
	// helloPartSize leaves room in one datagram for STUN, Finished and the record overhead.
	helloPartSize = 1000
	maxHelloParts = 5
)

// Hello completes a join.
type Hello struct {
	// Token is the session token.
	Token string
	// RTT is the viewer's measurement of the first round trip, or 0.
	RTT time.Duration
	// Continuation is empty unless the viewer has played the show in an earlier session.
	Continuation []byte
	// IsPreparation selects RecordPrepare.
	IsPreparation bool
}

// EncodeParts returns the records that carry h, each of which fits in one check.
func (h *Hello) EncodeParts() [][]byte {
	content := append(appendVector(appendDuration(nil, h.RTT), h.Continuation), h.Token...)
	parts := slices.Collect(slices.Chunk(content, helloPartSize))
	recordType := RecordHello
	if h.IsPreparation {
		recordType = RecordPrepare
	}
	for index, part := range parts {
		parts[index] = append([]byte{recordType, byte(index), byte(len(parts))}, part...)
	}
	return parts
}

// HelloAssembler collects the parts of a Hello in any order.
type HelloAssembler struct{ parts [][]byte }

// AddPart returns the Hello whenever all its parts have been added, and otherwise nil.
func (a *HelloAssembler) AddPart(record []byte) (*Hello, error) {
	header := fieldReader{input: record}
	recordType := header.readUint8()
	header.require(recordType == RecordHello || recordType == RecordPrepare)
	index, count := int(header.readUint8()), header.readCount(maxHelloParts)
	header.require(index < count && !header.input.Empty() && (a.parts == nil || len(a.parts) == count))
	if header.failed {
		return nil, ErrMalformed
	}
	if a.parts == nil {
		a.parts = make([][]byte, count)
	}
	a.parts[index] = bytes.Clone(header.input)
	if slices.ContainsFunc(a.parts, func(part []byte) bool { return part == nil }) {
		return nil, nil
	}
	content := fieldReader{input: bytes.Join(a.parts, nil)}
	hello := &Hello{RTT: content.readDuration(), Continuation: content.readVector()}
	if content.failed {
		return nil, ErrMalformed
	}
	hello.Token = string(content.input)
	hello.IsPreparation = recordType == RecordPrepare
	return hello, nil
}

// Update is what a viewer tells its relay in a check.
type Update struct {
	RequestTickets bool
	// NextEpoch is above every epoch that the viewer has tried, or 0.
	NextEpoch ids.Epoch
	// Leave closes this connection. The session's tickets stay valid.
	Leave bool
	// IsReplaced marks the Leave of a viewer who continues on another connection.
	IsReplaced bool
	// PreviousRelays may still hold earlier epochs of the session.
	PreviousRelays []ids.RelayID
	// FirstFrameTime is the time from tap to first frame, if that frame came on this connection.
	FirstFrameTime time.Duration
	// WatchTime and FreezeTime are totals since this connection began, so that a repeat counts once.
	WatchTime, FreezeTime time.Duration
	// FreezeCount is a total too.
	FreezeCount uint32
	// PriorAge is the time from the viewer's first session to this one. It is omitted if it is 0 and last.
	PriorAge time.Duration
	// Corrections has at most MaxCorrectionCount elements. It is omitted if it is empty and last.
	Corrections []PlaybackCorrection
	// Delay is the present time from capture to the screen. It is omitted if it is 0, which means unknown.
	Delay time.Duration
}

const (
	flagRequestTickets = 1 << iota
	flagLeave
	flagReplaced
)

// Encode returns the record that carries u. It writes at most MaxPreviousRelays relays.
func (u *Update) Encode() []byte {
	var flags byte
	if u.RequestTickets {
		flags |= flagRequestTickets
	}
	if u.Leave {
		flags |= flagLeave
	}
	if u.IsReplaced {
		flags |= flagReplaced
	}
	record := binary.BigEndian.AppendUint32(append(make([]byte, 0, 32), RecordUpdate, flags), uint32(u.NextEpoch))
	record = appendPreviousRelays(record, u.PreviousRelays)
	record = appendDuration(appendDuration(appendDuration(record, u.FirstFrameTime), u.WatchTime), u.FreezeTime)
	record = binary.BigEndian.AppendUint32(record, u.FreezeCount)
	if u.PriorAge > 0 || len(u.Corrections) > 0 || u.Delay > 0 {
		record = appendDuration(record, u.PriorAge)
	}
	if len(u.Corrections) > 0 || u.Delay > 0 {
		record = append(record, byte(len(u.Corrections)))
		for _, correction := range u.Corrections {
			record = correction.Append(record)
		}
	}
	if u.Delay > 0 {
		record = appendDuration(record, u.Delay)
	}
	return record
}

// ParseUpdate parses a record of type RecordUpdate. With an error, the Update is zero, so no flag takes effect.
func ParseUpdate(record []byte) (Update, error) {
	fields := fieldReader{input: record}
	fields.require(fields.readUint8() == RecordUpdate)
	flags := fields.readUint8()
	update := Update{RequestTickets: flags&flagRequestTickets != 0, Leave: flags&flagLeave != 0}
	update.IsReplaced = flags&flagReplaced != 0
	update.NextEpoch, update.PreviousRelays = ids.Epoch(fields.readUint32()), fields.readPreviousRelays()
	update.FirstFrameTime = fields.readDuration()
	update.WatchTime, update.FreezeTime = fields.readDuration(), fields.readDuration()
	update.FreezeCount = fields.readUint32()
	if !fields.input.Empty() {
		update.PriorAge = fields.readDuration()
	}
	if !fields.input.Empty() {
		for range fields.readCount(MaxCorrectionCount) {
			update.Corrections = append(update.Corrections, fields.readCorrection())
		}
	}
	if !fields.input.Empty() {
		update.Delay = fields.readDuration()
	}
	if err := fields.getError(); err != nil {
		return Update{}, err
	}
	return update, nil
}

// Tickets is a window of tickets: one for each epoch from FirstEpoch to LastEpoch.
type Tickets struct {
	// Sealed is opaque to the viewer, and empty if there are no tickets.
	Sealed                []byte
	Secret                Key
	FirstEpoch, LastEpoch ids.Epoch
	// Lifetime counts from receipt, so that the viewer needs no wall clock.
	Lifetime time.Duration
}

// Grant is what a relay tells an admitted viewer in answer to a check.
type Grant struct {
	Session ids.SessionID
	Epoch   ids.Epoch
	Tickets Tickets
	// AddressProof names the address that the check came from.
	AddressProof AddressProof
	// RelayAddresses are those of the granting relay, if it has more than one.
	RelayAddresses []netip.AddrPort
}

// Encode returns the record that carries g.
func (g *Grant) Encode() []byte {
	record := append(append(make([]byte, 0, 88+len(g.Tickets.Sealed)), RecordGrant), g.Session[:]...)
	record = appendVector(binary.BigEndian.AppendUint32(record, uint32(g.Epoch)), g.Tickets.Sealed)
	if len(g.Tickets.Sealed) > 0 {
		record = append(record, g.Tickets.Secret[:]...)
		record = binary.BigEndian.AppendUint32(record, uint32(g.Tickets.FirstEpoch))
		record = binary.BigEndian.AppendUint32(record, uint32(g.Tickets.LastEpoch))
		record = appendDuration(record, g.Tickets.Lifetime)
	}
	record = append(record, g.AddressProof[:]...)
	if len(g.RelayAddresses) > 0 {
		record = appendAddresses(record, g.RelayAddresses)
	}
	return record
}

// ParseGrant parses a record of type RecordGrant. The result does not alias record.
func ParseGrant(record []byte) (Grant, error) {
	var grant Grant
	fields := fieldReader{input: record}
	fields.require(fields.readUint8() == RecordGrant)
	fields.readArray(grant.Session[:])
	grant.Epoch = ids.Epoch(fields.readUint32())
	grant.Tickets.Sealed = bytes.Clone(fields.readVector())
	if grant.Tickets.Sealed != nil {
		fields.readArray(grant.Tickets.Secret[:])
		grant.Tickets.FirstEpoch, grant.Tickets.LastEpoch = ids.Epoch(fields.readUint32()), ids.Epoch(fields.readUint32())
		grant.Tickets.Lifetime = fields.readDuration()
	}
	fields.readArray(grant.AddressProof[:])
	if !fields.input.Empty() {
		grant.RelayAddresses = fields.readAddresses()
	}
	return grant, fields.getError()
}
