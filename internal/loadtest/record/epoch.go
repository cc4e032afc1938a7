package record

import "github.com/liverelay/liverelay/internal/ids"

// FindEpoch returns the session and epoch of a downlink flow: from its keys, or else from the
// approval of a resume whose reply the client never received.
func (o *Observation) FindEpoch(flow *Flow) (session ids.SessionID, epoch ids.Epoch, isKnown bool) {
	if flow.KeyIndex != UnknownKey {
		if key := o.Keys[flow.KeyIndex]; key.Session != (ids.SessionID{}) {
			return key.Session, key.Epoch, true
		}
	}
	for _, approval := range o.Approvals {
		if approval.Kind == AttemptResume && approval.Relay == flow.Relay && uint32(approval.Connection) == flow.SSRC {
			return approval.Session, approval.Epoch, true
		}
	}
	return ids.SessionID{}, 0, false
}
