package control

import (
	"encoding/binary"

	"github.com/liverelay/liverelay/internal/ids"
)

// Hedge says which work of the same viewer a join repeats. A relay without idle time refuses a hedge.
type Hedge uint8

// The values of Hedge.
const (
	HedgeNone Hedge = iota
	// HedgeOfRequest has the pass, as does an unanswered attempt at another relay.
	HedgeOfRequest
	// HedgeOfKeyframe comes from a viewer whose first keyframe has stalled at another relay.
	HedgeOfKeyframe
)

// conversationFlag shares the first byte of the options with the Hedge.
const conversationFlag = 0x80

// appendOptions appends a join's options vector.
func (r *Request) appendOptions(body []byte) []byte {
	first := byte(r.Hedge)
	if r.IsConversation {
		first |= conversationFlag
	}
	switch {
	case first == 0:
		return appendVector(body, nil)
	case r.Hedge == HedgeNone || r.LateRelay == 0:
		return appendVector(body, []byte{first})
	default:
		return appendVector(body, binary.BigEndian.AppendUint64([]byte{first}, uint64(r.LateRelay)))
	}
}

func (r *Request) parseOptions(options []byte) {
	const relayIDSize = 8
	if len(options) > 0 {
		r.Hedge, r.IsConversation = Hedge(options[0]&^conversationFlag), options[0]&conversationFlag != 0
	}
	if len(options) > relayIDSize && r.Hedge != HedgeNone {
		r.LateRelay = ids.RelayID(binary.BigEndian.Uint64(options[1:]))
	}
}
