package webrtc

import (
	"context"
	"crypto/subtle"
	"net/http"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

var (
	errUnknownSession = &rpc.Error{Status: http.StatusNotFound, Message: "the session does not exist or has ended"}
	errOtherToken     = &rpc.Error{
		Status: http.StatusForbidden, Message: "the bearer token is not the one that created the session",
	}
)

// callBoundSession runs function on the session's shard, if reference has the session's token (P5).
func (s *Server) callBoundSession(
	ctx context.Context, reference signaling.SessionReference,
	function func(time.Time, *session) (signaling.SessionState, error),
) (signaling.SessionState, error) {
	session := s.routes.findByKey(reference.Key)
	key, _, _ := strings.Cut(reference.Key, signaling.CheckpointSeparator)
	if reason := s.group.FindCloseReason(key).Text; reason != "" {
		err := &rpc.Error{Status: http.StatusGone, Message: "the relay ended the session: " + reason}
		return signaling.SessionState{}, err
	}
	if session == nil {
		return signaling.SessionState{}, errUnknownSession
	}
	return shard.Call(ctx, session, func(now time.Time) (signaling.SessionState, error) {
		isSameResource := session.Show == reference.Show && session.Kind == toSessionKind(reference.Protocol)
		switch {
		case session.State() == shard.StateClosed || !isSameResource:
			return signaling.SessionState{}, errUnknownSession
		case subtle.ConstantTimeCompare(session.Identity.TokenHash[:], reference.TokenHash[:]) != 1:
			return signaling.SessionState{}, errOtherToken
		default:
			return function(now, session)
		}
	})
}
