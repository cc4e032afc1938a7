package relaylink

import (
	"encoding/binary"
	"iter"

	"golang.org/x/crypto/cryptobyte"

	"github.com/liverelay/liverelay/internal/media"
)

// recordKind is the first byte of a record. A receiver skips the kinds that it does not know.
type recordKind uint8

const (
	// recordPadding extends to the end of the packet.
	recordPadding recordKind = iota
	recordClose

	// The child's records.
	recordAcknowledgement
	recordSubscribe
	recordUpdate
	recordUnsubscribe

	// The parent's records.
	recordFragment
	recordAccepted
	recordSuspended
	recordEnded
	recordLate
	recordWithdrawn
)

// recordHeaderSize covers the kind, the subscription ID and the size of the body.
const recordHeaderSize = 1 + 4 + 2

// subscriptionID is never reused on a connection.
type subscriptionID uint32

type record struct {
	kind recordKind
	id   subscriptionID
	body []byte
}

func appendRecordHeader(payload []byte, kind recordKind, id subscriptionID, bodySize int) []byte {
	payload = append(payload, byte(kind))
	payload = binary.BigEndian.AppendUint32(payload, uint32(id))
	return binary.BigEndian.AppendUint16(payload, uint16(bodySize))
}

// parseRecords yields the records of payload up to the padding or a truncated record. The bodies alias payload.
func parseRecords(payload []byte) iter.Seq[record] {
	return func(yield func(record) bool) {
		for len(payload) >= recordHeaderSize && recordKind(payload[0]) != recordPadding {
			end := recordHeaderSize + int(binary.BigEndian.Uint16(payload[5:]))
			id := subscriptionID(binary.BigEndian.Uint32(payload[1:]))
			if end > len(payload) || !yield(record{recordKind(payload[0]), id, payload[recordHeaderSize:end]}) {
				return
			}
			payload = payload[end:]
		}
	}
}

// subscribeRequest is the body of a recordSubscribe.
type subscribeRequest struct {
	viewerCount uint32
	show, token string
	// nextPositions is, for each track, the position after the child's newest frame, or 0.
	nextPositions [media.TrackCount]media.Position
}

func (r *subscribeRequest) encode() ([]byte, error) {
	builder := cryptobyte.NewFixedBuilder(make([]byte, 0, maxPayloadSize-recordHeaderSize))
	builder.AddUint32(r.viewerCount)
	builder.AddUint8LengthPrefixed(func(field *cryptobyte.Builder) { field.AddBytes([]byte(r.show)) })
	builder.AddUint16LengthPrefixed(func(field *cryptobyte.Builder) { field.AddBytes([]byte(r.token)) })
	builder.AddUint8LengthPrefixed(func(field *cryptobyte.Builder) {
		for _, position := range r.nextPositions {
			field.AddUint48(uint64(position))
		}
	})
	return builder.Bytes()
}

func parseSubscribeRequest(body cryptobyte.String) (request subscribeRequest, ok bool) {
	var show, token, positions cryptobyte.String
	ok = body.ReadUint32(&request.viewerCount) && body.ReadUint8LengthPrefixed(&show) &&
		body.ReadUint16LengthPrefixed(&token) && body.ReadUint8LengthPrefixed(&positions)
	request.show = string(show)
	request.token = string(token)
	for track := range request.nextPositions {
		positions.ReadUint48((*uint64)(&request.nextPositions[track])) // A child may know fewer tracks.
	}
	return request, ok
}

// update is the body of a recordUpdate.
type update struct {
	viewerCount uint32
	// keyframeRequests has bit 1<<track set for each track that needs a keyframe.
	keyframeRequests uint8
}

func (u update) encode() []byte {
	return append(binary.BigEndian.AppendUint32(nil, u.viewerCount), u.keyframeRequests)
}

func parseUpdate(body cryptobyte.String) (parsed update, ok bool) {
	ok = body.ReadUint32(&parsed.viewerCount) && body.ReadUint8(&parsed.keyframeRequests)
	return parsed, ok
}
