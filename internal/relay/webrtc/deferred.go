package webrtc

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// openDeferredSession starts the session of a deferred answer on owner, or returns nil. An answer names one
// relay process, so that process alone enforces its single use.
func (s *Server) openDeferredSession(now time.Time, owner *shard.Shard, check *peer.Check) *session {
	request := signaling.OpenDeferredRequest(s.options.Keyring, s.fingerprint, check)
	if request == nil || s.admitSession(&request.CreateSessionRequest) != control.StatusOK {
		return nil
	}
	key := extractSessionKey(request.Local.Ufrag)
	if isFirstUse := s.spentKeys.Add(s.group.GetWallTime(), key, struct{}{}, request.Expiry); !isFirstUse {
		return nil
	}
	return s.openSession(now, owner, &request.CreateSessionRequest, request.Local)
}
