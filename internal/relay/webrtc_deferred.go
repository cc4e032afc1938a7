package relay

import (
	"time"

	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// openDeferredSession starts the session of a deferred answer, or returns nil. An answer names one
// relay process, so that process alone enforces its single use.
func (s *shard) openDeferredSession(now time.Time, check *peer.Check) *webrtcSession {
	relay := s.relay
	request := signaling.OpenDeferredRequest(relay.options.Keyring, relay.webrtc.fingerprint, check)
	if request == nil || relay.checkWebRTCAdmission(&request.CreateSessionRequest) != nil ||
		!relay.webrtc.spentKeys.addEntry(relay.options.GetWallTime(), getSessionKey(request.Local.Ufrag), struct{}{}, request.Expiry) {
		return nil
	}
	return s.openWebRTCSession(now, &request.CreateSessionRequest, request.Local)
}
