package relay

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// maxQueuedStepsPerWorker is about maxJoinQueueDelay of DTLS handshake steps.
const maxQueuedStepsPerWorker = 256

var (
	errNoRoom         = &rpc.Error{Status: http.StatusServiceUnavailable, Message: "the relay has no room for the session"}
	errUnknownSession = &rpc.Error{Status: http.StatusNotFound, Message: "the session does not exist or has ended"}
	errOtherToken     = &rpc.Error{Status: http.StatusForbidden, Message: "the bearer token is not the one that created the session"}
	errStaleETag      = &rpc.Error{Status: http.StatusPreconditionFailed, Message: "If-Match does not name the current ICE session"}
)

// webrtcState is what a relay's WHIP and WHEP sessions share.
type webrtcState struct {
	certificate *tls.Certificate
	fingerprint peer.Fingerprint
	pool        *peer.Pool
	workerCount int
	routes      webrtcRoutes
	counters    [len(webrtcCounters)]prometheus.Counter
	// spentKeys holds the deferred answers that have started a session.
	spentKeys expiringTable[struct{}]
	// endReasons holds the sessions whose client should not connect again. close_notify has no room for a reason.
	endReasons expiringTable[string]
	// creationCount assigns sessions to shards in turn.
	creationCount atomic.Uint32
}

// initializeWebRTC generates this process's certificate and announces its fingerprint.
func (r *Relay) initializeWebRTC(shardCount int) error {
	certificate, err := peer.GenerateCertificate()
	if err != nil {
		return err
	}
	// Handshakes get at most half of the cores, so that playing viewers come first.
	workerCount := max(1, shardCount/2)
	r.webrtc = &webrtcState{
		certificate: certificate, fingerprint: peer.GetFingerprint(certificate), pool: peer.NewPool(workerCount), workerCount: workerCount,
		counters: registerWebRTCCounters(r.options.Registerer),
		routes:   webrtcRoutes{byKey: map[string]*webrtcSession{}, byPath: map[udpio.Path]pathRoute{}},
	}
	r.options.Members.UpdateSelf(func(self *membership.Member) { self.Fingerprint = string(r.webrtc.fingerprint) })
	return nil
}

// RegisterHandlers adds the handlers that gateways call to the node RPC mux.
func (r *Relay) RegisterHandlers(mux *http.ServeMux) {
	rpc.Handle(mux, signaling.CreateSessionPath, r.createWebRTCSession)
	rpc.Handle(mux, signaling.UpdateSessionPath, r.updateWebRTCSession)
	rpc.Handle(mux, signaling.DeleteSessionPath, r.deleteWebRTCSession)
}

// checkWebRTCAdmission refuses before any public-key work.
func (r *Relay) checkWebRTCAdmission(request *signaling.CreateSessionRequest) error {
	// hasRoom comes first, because an access status from before CanCheckAccess must admit nobody.
	hasRoom := r.hasViewerRoom(request.Show) && r.webrtc.pool.GetQueueLength() < maxQueuedStepsPerWorker*r.webrtc.workerCount
	if request.Protocol == signaling.WHIP {
		hasRoom = r.isAdmitting() && r.sessionCounts[kindWHIP].Load() < int64(r.options.MaxHostCount) && r.options.Cascade.HasRoomForShow(request.Show)
	}
	switch status := r.options.GetAccessStatus(request.Identity, request.Show); status {
	case control.StatusOK:
	case control.StatusShowEnded:
		return &rpc.Error{Status: http.StatusGone, Message: "the show has ended"}
	default:
		return &rpc.Error{Status: http.StatusForbidden, Message: "access denied: " + status.String()}
	}
	if !hasRoom {
		return errNoRoom
	}
	return nil
}

// webrtcResult is a handler's result, as a shard returns it.
type webrtcResult struct {
	state signaling.SessionState
	err   error
}

func callWebRTCShard(ctx context.Context, shard *shard, function func(time.Time) webrtcResult) (signaling.SessionState, error) {
	result, err := callShard(ctx, shard, function)
	if err != nil {
		return result.state, err
	}
	return result.state, result.err
}

func (r *Relay) createWebRTCSession(ctx context.Context, request signaling.CreateSessionRequest) (signaling.SessionState, error) {
	if err := r.checkWebRTCAdmission(&request); err != nil {
		return signaling.SessionState{}, err
	}
	shard := r.shards[r.webrtc.creationCount.Add(1)%uint32(len(r.shards))]
	local := generateSessionCredentials(signaling.GenerateSessionKey())
	return callWebRTCShard(ctx, shard, func(now time.Time) webrtcResult {
		if ctx.Err() != nil {
			return webrtcResult{err: ctx.Err()}
		}
		if session := shard.openWebRTCSession(now, &request, local); session != nil {
			return webrtcResult{state: session.getState()}
		}
		return webrtcResult{err: errNoRoom}
	})
}

func (w *webrtcSession) getState() signaling.SessionState {
	relay := w.shard.relay
	return signaling.SessionState{Key: w.key, Local: signaling.Transport{Credentials: w.local, Fingerprint: relay.webrtc.fingerprint, Addresses: relay.self.MediaAddresses}}
}

// callWebRTCSession runs function on the session's shard, if reference has the session's token (P5).
func (r *Relay) callWebRTCSession(ctx context.Context, reference signaling.SessionReference, function func(time.Time, *webrtcSession) webrtcResult) (signaling.SessionState, error) {
	session := r.webrtc.routes.findByKey(reference.Key)
	if reason := r.webrtc.endReasons.getValue(reference.Key); reason != "" {
		return signaling.SessionState{}, &rpc.Error{Status: http.StatusGone, Message: "the relay ended the session: " + reason}
	}
	if session == nil {
		return signaling.SessionState{}, errUnknownSession
	}
	return callWebRTCShard(ctx, session.shard, func(now time.Time) webrtcResult {
		switch {
		case session.isClosed || session.show != reference.Show || session.kind != getSessionKind(reference.Protocol):
			return webrtcResult{err: errUnknownSession}
		case subtle.ConstantTimeCompare(session.identity.TokenHash[:], reference.TokenHash[:]) != 1:
			return webrtcResult{err: errOtherToken}
		default:
			return function(now, session)
		}
	})
}

func (r *Relay) updateWebRTCSession(ctx context.Context, request signaling.UpdateSessionRequest) (signaling.SessionState, error) {
	return r.callWebRTCSession(ctx, request.SessionReference, func(now time.Time, session *webrtcSession) (result webrtcResult) {
		if request.ETag != "" && request.ETag != signaling.FormatETag(session.local) {
			return webrtcResult{err: errStaleETag}
		}
		if request.Credentials == (peer.Credentials{}) || request.Credentials == session.remote {
			return result
		}
		session.local, session.remote = generateSessionCredentials(session.key), request.Credentials
		session.transport.RestartICE(now, session.local, session.remote)
		session.requestPoll()
		r.metrics.restarts.Inc()
		result.state = session.getState()
		result.state.IsRestarted = true
		return result
	})
}

func (r *Relay) deleteWebRTCSession(ctx context.Context, reference signaling.SessionReference) (struct{}, error) {
	_, err := r.callWebRTCSession(ctx, reference, func(now time.Time, session *webrtcSession) webrtcResult {
		session.close(now, control.StatusOK)
		return webrtcResult{}
	})
	return struct{}{}, err
}
