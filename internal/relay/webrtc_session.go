package relay

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	// webrtcKeepaliveInterval gives the browser player three packets within its silence timeout.
	webrtcKeepaliveInterval = 100 * time.Millisecond
	// endReasonLifetime is how long a client can ask why its session has ended.
	endReasonLifetime = time.Minute
)

// webrtcSession is a WHIP host or a WHEP viewer.
type webrtcSession struct {
	session
	// key names the session in its URL and its ufrags.
	key           string
	local, remote peer.Credentials
	transport     *peer.Peer
	hasConnected  bool
	// A host has a sink, and a viewer has a sender.
	sink   *hostSink
	sender *rtpmedia.Sender

	nextReportTime time.Time
	reportedTotals [len(webrtcCounters)]uint64
}

// openWebRTCSession returns nil if a viewer finds no slot.
func (s *shard) openWebRTCSession(now time.Time, request *signaling.CreateSessionRequest, local peer.Credentials) *webrtcSession {
	shared := s.relay.webrtc
	w := &webrtcSession{key: getSessionKey(local.Ufrag), local: local, remote: request.Remote.Credentials}
	w.initialize(s, w, getSessionKind(request.Protocol), request.Show)
	if !w.acquireSlot() {
		return nil
	}
	w.assignIdentity(request.Identity)
	config := peer.Config{
		Local: w.local, Remote: w.remote, DTLSClient: request.DTLSClient, RemoteFingerprint: request.Remote.Fingerprint,
		Certificate: shared.certificate, Pool: shared.pool, ChecksConsent: w.kind == kindWHEP,
		AvoidDuplicateFlights: w.kind == kindWHIP, KeepDTLS: w.kind == kindWHIP, KeepaliveInterval: webrtcKeepaliveInterval,
		Wake:   func() { s.postTask(w.pollIfOpen) },
		OnPath: func(path udpio.Path, state peer.PathState) { shared.routes.updatePath(w, path, state) },
		OnDrop: func() { s.countDrop(dropAuthentication) },
	}
	if w.kind == kindWHIP {
		w.sink = &hostSink{session: w, isStandby: request.Standby, offerTime: now}
		w.sink.receiver = rtpmedia.NewReceiver(now, request.Parameters, w.sink)
		config.Endpoint = w.sink.receiver
		w.open(nil)
	} else {
		feed := s.relay.options.Cascade.Acquire(request.Show)
		w.sender = rtpmedia.NewSender(now, request.Parameters, feed.Stream)
		config.Endpoint = w.sender
		w.open(feed)
	}
	w.transport = peer.New(now, config)
	shared.routes.addKey(w)
	return w
}

// generateSessionCredentials returns new ICE credentials whose ufrag starts with key.
func generateSessionCredentials(key string) peer.Credentials {
	credentials := peer.GenerateCredentials()
	credentials.Ufrag = key + credentials.Ufrag
	return credentials
}

func getSessionKind(protocol signaling.Protocol) sessionKind {
	if protocol == signaling.WHIP {
		return kindWHIP
	}
	return kindWHEP
}

func (w *webrtcSession) pollIfOpen(time.Time) {
	if !w.isClosed {
		w.requestPoll()
	}
}

// updateSlot frees the slot of a silent viewer. It returns false for one who has returned and finds none.
func (w *webrtcSession) updateSlot(now time.Time) bool {
	if w.transport.IsRemoteSilent(now) {
		w.releaseSlot()
		w.leaveAudience()
	} else if !w.holdsSlot {
		if !w.acquireSlot() {
			return false
		}
		w.joinAudience()
	}
	return true
}

func (w *webrtcSession) poll(now time.Time) time.Time {
	if w.kind == kindWHEP && !w.updateSlot(now) {
		w.close(now, control.StatusRetryAfter)
		return time.Time{}
	}
	deadline := w.transport.Poll(now, w.shard.conn)
	if !w.hasConnected && w.transport.IsConnected() {
		w.hasConnected = true
		w.shard.relay.metrics.joins[w.kind].Inc()
		w.logEvent(slog.LevelInfo, "session connected", "address", w.getPath().Remote)
	}
	if !now.Before(w.nextReportTime) {
		w.reportStatistics(now)
	}
	if w.transport.Err() != nil || w.sink.getError() != nil {
		w.close(now, control.StatusOK)
	}
	return deadline
}

// requestMove closes the session if another relay has room, because WHEP has no redirect for an
// open session. The close_notify makes a player post a new offer.
func (w *webrtcSession) requestMove(now time.Time) {
	if w.isMoving = len(w.shard.relay.pickAlternates(w.show, w.id[:])) > 0; w.isMoving {
		w.close(now, control.StatusRedirect)
	}
}

func (w *webrtcSession) release(now time.Time, status control.Status) {
	reason, level := status.String(), slog.LevelInfo
	isFinal := status >= control.StatusUnauthorized
	switch hostErr := w.sink.getError(); {
	case hostErr != nil:
		reason, level, isFinal = hostErr.Error(), slog.LevelWarn, !errors.Is(hostErr, errTemporaryTakeover)
	case w.transport.Err() != nil:
		reason = w.transport.Err().Error()
	case status == control.StatusOK:
		reason = "deleted by the client"
	}
	if isFinal {
		w.shard.relay.webrtc.endReasons.addEntry(now, w.key, reason, now.Add(endReasonLifetime))
	}
	w.logEvent(level, "session ended", "reason", reason)
	w.reportStatistics(now)
	w.transport.Close(now, w.shard.conn)
	w.shard.relay.webrtc.routes.removeKey(w)
	if w.sink != nil && w.sink.publication != nil {
		w.sink.publication.Close()
	}
}

func (w *webrtcSession) getPath() udpio.Path { return w.transport.GetPath() }

// logEvent logs a host's events at level, and a viewer's at the debug level.
func (w *webrtcSession) logEvent(level slog.Level, message, key string, value any) {
	if w.kind == kindWHEP {
		level = slog.LevelDebug
	}
	w.shard.relay.options.Logger.Log(context.Background(), level, message, "kind", w.kind.String(), "show", w.show, key, value)
}
