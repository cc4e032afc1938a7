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

// appendOptions appends a join's options vector.
func (r *Request) appendOptions(body []byte) []byte {
	switch {
	case r.Hedge == HedgeNone:
		return appendVector(body, nil)
	case r.LateRelay == 0:
		return appendVector(body, []byte{byte(r.Hedge)})
	default:
		return appendVector(body, binary.BigEndian.AppendUint64([]byte{byte(r.Hedge)}, uint64(r.LateRelay)))
	}
}

func (r *Request) parseOptions(options []byte) {
	const relayIDSize = 8
	if len(options) > 0 {
		r.Hedge = Hedge(options[0])
	}
	if len(options) > relayIDSize && r.Hedge != HedgeNone {
		r.LateRelay = ids.RelayID(binary.BigEndian.Uint64(options[1:]))
	}
}
