package bridge

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// endReasonLifetime is how long a DELETE still learns why a session has ended.
const endReasonLifetime = time.Minute

var errNoSession = rpc.NewError(http.StatusNotFound, "this ingest server has no such session for the token")

// ServeSignaling serves HTTP until ctx ends, and closes listener. A TLS listener makes it HTTPS. It passes all but WHIP
// to a gateway, so that a publisher needs no other URL.
func (w *WHIPServer) ServeSignaling(ctx context.Context, listener net.Listener) error {
	const path = "/v1/shows/{show}/whip"
	mux := http.NewServeMux()
	for pattern, handle := range map[string]gateway.ShowHandler{
		"POST " + path: func(writer http.ResponseWriter, request *http.Request) error {
			return w.handleOffer(ctx, writer, request)
		},
		"PATCH " + path + "/{session}":    w.withSession(w.handlePatch),
		"DELETE " + path + "/{session}":   w.withSession(handleDelete),
		"GET " + path + "/{session}/cues": w.withSession(handleCueRequest),
		"OPTIONS /":                       nil, // AddCommonHeaders answers it.
	} {
		mux.Handle(pattern, gateway.AddCommonHeaders(handle, ""))
	}
	if err := registerGatewayProxy(mux, w.server.options.GatewayURLs); err != nil {
		return err
	}
	server := &http.Server{
		Handler: mux, ReadTimeout: 2 * hostTimeout, ReadHeaderTimeout: hostTimeout, IdleTimeout: time.Minute, MaxHeaderBytes: 16 << 10,
		ConnState: gateway.LimitConnections(maxHandshakeCount),
		ErrorLog:  slog.NewLogLogger(w.server.options.Logger.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); ctx.Err() == nil {
		return fmt.Errorf("serve WHIP: %w", err)
	}
	return nil
}

// handleOffer starts a session that lasts at most as long as ctx. The host's admission and rank pass through in both
// directions, so they hold at any other ingest server or gateway.
func (w *WHIPServer) handleOffer(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	body, bodyErr := gateway.ReadBody(writer, request, signaling.SDPMediaType)
	token, tokenErr := gateway.GetBearerToken(request)
	isStandby, standbyErr := gateway.ParseBoolParameter(request.URL.Query(), "standby")
	if err := cmp.Or(bodyErr, tokenErr, standbyErr); err != nil {
		return err
	}
	offer, err := signaling.ParseOffer(body, signaling.WHIP)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	host := newWHIPHost(w, offer, token, cancel)
	upstream := publisher.Options{
		Token: token, Admission: request.Header.Get(signaling.AdmissionHeader),
		Reconnect: request.URL.Query().Get(signaling.ReconnectParameter), OnCueList: host.addCueList,
	}
	feed := feedID{request.PathValue("show"), isStandby}
	var accepted *signaling.Session
	if !w.startSession(host, func() error {
		defer cancel()
		return w.server.publishFeed(ctx, feed, upstream, host, func(session *signaling.Session) { accepted = session })
	}) {
		cancel()
		return convertRefusal(errDraining)
	}
	select {
	case <-request.Context().Done():
		cancel()
		return nil
	case err := <-host.verdict:
		if refusal, hasStatus := errors.AsType[*signaling.StatusError](err); hasStatus {
			setRegion(writer, refusal.Region)
		}
		if err != nil {
			return convertRefusal(err)
		}
	}
	setRegion(writer, accepted.Region)
	writer.Header().Set(signaling.AdmissionHeader, accepted.Admission)
	writer.Header().Set(signaling.ReconnectHeader, accepted.Reconnect)
	gateway.WriteAnswer(writer, request, host.key, offer, w.describeTransport(host.firstCredentials))
	return nil
}

// setRegion names the region of the gateway that has answered. Without it, a publisher takes a final refusal for that
// of a proxy, and repeats the offer at its other servers.
func setRegion(writer http.ResponseWriter, region string) {
	if region != "" {
		writer.Header().Set(signaling.RegionHeader, region)
	}
}

func convertRefusal(reason error) error {
	status := http.StatusServiceUnavailable
	if refusal, hasStatus := errors.AsType[*signaling.StatusError](reason); hasStatus {
		status = refusal.Status
	}
	_, message := classifyRefusal(reason)
	return rpc.NewError(status, "%s", message)
}

// withSession requires the token that created the session, even if that has expired since.
func (w *WHIPServer) withSession(handle func(*whipHost, http.ResponseWriter, *http.Request) error) gateway.ShowHandler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		token, err := gateway.GetBearerToken(request)
		if err != nil {
			return err
		}
		w.mutex.Lock()
		host := w.sessions[request.PathValue("session")]
		w.mutex.Unlock()
		if host == nil || subtle.ConstantTimeCompare([]byte(token), []byte(host.token)) == 0 {
			return errNoSession
		}
		return handle(host, writer, request)
	}
}

func (w *WHIPServer) handlePatch(host *whipHost, writer http.ResponseWriter, request *http.Request) error {
	return gateway.ServePatch(writer, request, func(update signaling.UpdateSessionRequest) (state signaling.SessionState, err error) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		connection := w.connections[host.key]
		if connection == nil {
			return state, errNoSession
		}
		isRestart, isStale := update.CheckRestart(connection.local, connection.remote)
		if isStale {
			return state, rpc.NewError(http.StatusPreconditionFailed, "If-Match does not name the current ICE session")
		}
		if isRestart {
			connection.local, connection.remote = signaling.GenerateSessionCredentials(host.key), update.Credentials
			connection.peer.RestartICE(time.Now(), connection.local, connection.remote)
			w.conn.Wake()
		}
		return signaling.SessionState{IsRestarted: isRestart, Local: w.describeTransport(connection.local)}, nil
	})
}

// handleDelete answers 410 if the host must not connect again, as a gateway does.
func handleDelete(host *whipHost, writer http.ResponseWriter, _ *http.Request) error {
	host.cancel()
	<-host.ended
	if refusal, hasStatus := errors.AsType[*signaling.StatusError](host.endErr); hasStatus &&
		(refusal.Status == http.StatusGone || refusal.Status == http.StatusForbidden) {
		return rpc.NewError(http.StatusGone, "%s", refusal.Message)
	}
	if errors.As(host.endErr, new(unsuitableVideoError)) {
		return rpc.NewError(http.StatusGone, "%v", host.endErr)
	}
	fmt.Fprintln(writer, "session ended") // ffmpeg logs an error without a body.
	return nil
}

func handleCueRequest(host *whipHost, writer http.ResponseWriter, request *http.Request) error {
	return gateway.ServeCues(writer, request, func(ctx context.Context, firstIndex int) (list signaling.CueList, err error) {
		list.Cues, list.NextIndex = host.cues.WaitForCues(ctx, firstIndex)
		latest := host.latestCueList.Load()
		if latest == nil {
			return list, rpc.NewError(http.StatusServiceUnavailable, "the show's origin has not answered yet")
		}
		list.Parent, list.Guests = latest.Parent, host.cues.GetGuests()
		list.TimeMillis = latest.TimeMillis + time.Since(latest.arrivalTime).Milliseconds()
		return list, nil
	})
}
