package control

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
func (h Hedge) appendOptions(body []byte) []byte {
	if h == HedgeNone {
		return appendVector(body, nil)
	}
	return appendVector(body, []byte{byte(h)})
}

func parseHedge(options []byte) Hedge {
	if len(options) == 0 {
		return HedgeNone
	}
	return Hedge(options[0])
}
