package webrtc

import (
	"context"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

var (
	errNoCapacity = &rpc.Error{
		Status: http.StatusServiceUnavailable, Message: "the relay has no capacity for the session",
	}
	errSharedOrigin = &rpc.Error{
		Status: http.StatusServiceUnavailable, Message: "the show's host and its standby would share the relay",
	}
	errShowEnded  = &rpc.Error{Status: http.StatusGone, Message: "the show has ended"}
	errPinnedPath = &rpc.Error{
		Status: http.StatusUnprocessableEntity, Message: "a session that joined with a pass has one path: join again",
	}
	errStaleETag = &rpc.Error{
		Status: http.StatusPreconditionFailed, Message: "If-Match does not name the current ICE session",
	}
)

// RegisterHandlers adds the handlers that gateways call to the node RPC mux.
func (s *Server) RegisterHandlers(mux *http.ServeMux) {
	rpc.Handle(mux, signaling.CreateSessionPath, s.createSession)
	rpc.Handle(mux, signaling.UpdateSessionPath, s.updateSession)
	rpc.Handle(mux, signaling.DeleteSessionPath, s.deleteSession)
	rpc.Handle(mux, signaling.ReportPlaybackPath, s.reportPlayback)
	rpc.Handle(mux, signaling.WaitForCuesPath, s.waitForCues)
}

// toRPCError converts an admission status. It returns nil for StatusOK.
func toRPCError(status control.Status) error {
	switch status {
	case control.StatusOK:
		return nil
	case control.StatusRetryAfter:
		return errNoCapacity
	case control.StatusShowEnded:
		return errShowEnded
	default:
		return &rpc.Error{Status: http.StatusForbidden, Message: "access denied: " + status.String()}
	}
}

func (s *Server) createSession(
	ctx context.Context, request signaling.CreateSessionRequest,
) (signaling.SessionState, error) {
	if request.IsExclusive && s.hosts.hasSession(hostKey{request.Show, !request.Standby}) {
		return signaling.SessionState{}, errSharedOrigin
	}
	need := admission.NeedJoin
	if request.HostID != 0 {
		need = admission.NeedResume
	}
	status := s.admitSession(toSessionKind(request.Protocol), need, request.Show, &request.Identity)
	if err := toRPCError(status); err != nil {
		return signaling.SessionState{}, err
	}
	if request.Parent != "" {
		if err := s.group.Cascade.CheckGuest(request.Show, request.Parent); err != nil {
			return signaling.SessionState{}, rpc.NewError(http.StatusConflict, "%v", err)
		}
	}
	shards := s.group.Shards()
	owner := shards[s.creationCount.Add(1)%uint32(len(shards))]
	local := signaling.GenerateSessionCredentials(signaling.GenerateSessionKey())
	return shard.Call(ctx, owner, func(now time.Time) (signaling.SessionState, error) {
		if ctx.Err() != nil {
			return signaling.SessionState{}, ctx.Err()
		}
		session := s.openSession(now, owner, &request, local)
		if session == nil {
			return signaling.SessionState{}, errNoCapacity
		}
		return session.describeState(), nil
	})
}

func (s *session) describeState() signaling.SessionState {
	return signaling.SessionState{Key: s.key, HostID: s.hostID, Local: signaling.Transport{
		Credentials: s.local, Fingerprint: s.server.fingerprint, Addresses: s.server.options.MediaAddresses,
	}}
}

func (s *Server) updateSession(
	ctx context.Context, request signaling.UpdateSessionRequest,
) (signaling.SessionState, error) {
	update := func(now time.Time, session *session) (signaling.SessionState, error) {
		if session.passJoin != nil {
			return signaling.SessionState{}, errPinnedPath
		}
		if isRestart, isStale := request.CheckRestart(session.local, session.remote); isStale {
			return signaling.SessionState{}, errStaleETag
		} else if !isRestart {
			return signaling.SessionState{}, nil
		}
		session.restartICE(now, request.Credentials)
		state := session.describeState()
		state.IsRestarted = true
		return state, nil
	}
	return s.callBoundSession(ctx, request.SessionReference, update)
}

func (s *Server) deleteSession(ctx context.Context, request signaling.ReportRequest) (struct{}, error) {
	return struct{}{}, s.callWithReport(ctx, request, func(now time.Time, session *session) {
		session.CloseSilently(now, sessionlog.EndLeft)
	})
}
