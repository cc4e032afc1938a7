package webrtc

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/ingest"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/support/metric"
	"github.com/liverelay/liverelay/internal/support/prefetch"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	// keepaliveInterval gives the browser player three packets within its silence timeout.
	keepaliveInterval = 100 * time.Millisecond
	// endReasonLifetime is how long a client can ask why its session has ended.
	endReasonLifetime = time.Minute
)

// session is a WHIP host or a WHEP viewer. It implements shard.Peer.
type session struct {
	shard.Session
	server *Server
	// key names the session in its URL and its ufrags.
	key           string
	local, remote peer.Credentials
	transport     *peer.Peer
	hasConnected  bool

	sender       *rtpmedia.Sender   // Only for WHEP.
	receiver     *rtpmedia.Receiver // Only for WHIP.
	host         *ingest.Host       // Only for WHIP.
	hostWarnings *hostWarningState  // Only for WHIP.

	nextReportTime time.Time
	reportedTotals metric.ReportedTotals
}

// openSession starts an admitted session on owner. It returns nil if no slot is free.
func (s *Server) openSession(
	now time.Time, owner *shard.Shard, request *signaling.CreateSessionRequest, local peer.Credentials,
) *session {
	opened := &session{server: s, key: extractSessionKey(local.Ufrag), local: local, remote: request.Remote.Credentials}
	opened.Initialize(owner, opened, toSessionKind(request.Protocol), request.Show)
	if hasSlot := opened.AcquireSlot(); !hasSlot {
		return nil
	}
	opened.AssignIdentity(request.Identity)
	isHost := opened.Kind == shard.KindWHIP
	config := peer.Config{
		Local:                 opened.local,
		Remote:                opened.remote,
		DTLSClient:            request.DTLSClient,
		RemoteFingerprint:     request.Remote.Fingerprint,
		Certificate:           s.certificate,
		Pool:                  s.pool,
		ChecksConsent:         !isHost,
		AvoidDuplicateFlights: isHost,
		RemoteIsFFmpeg:        request.IsFFmpeg,
		KeepDTLS:              isHost,
		KeepaliveInterval:     keepaliveInterval,

		Wake:   func() { owner.PostTask(func(time.Time) { opened.RequestPoll() }) },
		OnPath: func(path udpio.Path, state peer.PathState) { s.routes.updatePath(opened, path, state) },
		OnDrop: func() { owner.CountDrop(shard.DropAuthentication) },
	}
	if isHost {
		config.Endpoint = opened.startReceiving(now, request)
	} else {
		config.Endpoint = opened.startSending(now, request)
	}
	opened.transport = peer.New(now, config)
	s.routes.addKey(opened)
	return opened
}

func (s *session) startReceiving(now time.Time, request *signaling.CreateSessionRequest) *rtpmedia.Receiver {
	s.host = ingest.NewHost(ingest.Options{
		Cascade:  s.server.group.Cascade,
		Show:     s.Show,
		Host:     origin.Host{Identity: request.Identity, IsStandby: request.Standby, OfferTime: now},
		PostTask: s.Shard().PostTask,
	})
	s.receiver = rtpmedia.NewReceiver(now, request.Parameters, s.host)
	s.hostWarnings = &hostWarningState{}
	s.Open(nil)
	return s.receiver
}

func (s *session) startSending(now time.Time, request *signaling.CreateSessionRequest) *rtpmedia.Sender {
	feed := s.server.group.Cascade.Acquire(s.Show)
	s.sender = rtpmedia.NewSender(now, request.Parameters, feed.Stream)
	s.Open(feed)
	return s.sender
}

// generateSessionCredentials returns new ICE credentials whose ufrag starts with key.
func generateSessionCredentials(key string) peer.Credentials {
	credentials := peer.GenerateCredentials()
	credentials.Ufrag = key + credentials.Ufrag
	return credentials
}

func (s *session) restartICE(now time.Time, remote peer.Credentials) {
	s.local = generateSessionCredentials(s.key)
	s.remote = remote
	s.transport.RestartICE(now, s.local, s.remote)
	s.RequestPoll()
	s.server.group.Metrics.Restarts.Inc()
}

func (s *session) handleDatagram(now time.Time, datagram *udpio.Datagram) {
	s.PrefetchForFeedback()
	if !s.hasConnected || s.Kind == shard.KindWHIP {
		s.Shard().ShortenWakeInterval(now)
	}
	s.transport.HandleDatagram(now, datagram.Path, datagram.Data)
	s.RequestPoll()
}

// updateSlot frees the slot of a silent viewer. It returns false for one who has returned and finds none.
func (s *session) updateSlot(now time.Time) bool {
	switch {
	case s.Kind == shard.KindWHIP:
	case s.transport.IsRemoteSilent(now):
		s.MarkSilent()
	case s.State() == shard.StateSilent:
		return s.Reactivate()
	}
	return true
}

func (s *session) Poll(now time.Time) time.Time {
	if hasRoom := s.updateSlot(now); !hasRoom {
		s.Close(now, control.StatusRetryAfter)
		return time.Time{}
	}
	deadline := s.transport.Poll(now, s.Shard().Conn())
	if !s.hasConnected && s.transport.IsConnected() {
		s.hasConnected = true
		s.server.group.Metrics.Joins[s.Kind].Inc()
		s.logEvent(slog.LevelInfo, "session connected", "address", s.Path().Remote)
	}
	if s.transport.Err() != nil || s.hostErr() != nil {
		s.Close(now, control.StatusOK)
	} else if !now.Before(s.nextReportTime) {
		s.reportStatistics(now)
	}
	return deadline
}

// hostErr returns why a host must be disconnected. It is nil for a viewer.
func (s *session) hostErr() error {
	if s.Kind != shard.KindWHIP {
		return nil
	}
	return cmp.Or(s.host.Err(), s.receiver.Err())
}

// RequestMove closes the session if another relay has room, because WHEP has no redirect for an
// open session. The close_notify makes a player post a new offer.
func (s *session) RequestMove(now time.Time) {
	s.IsMoving = len(s.server.group.Admission.PickAlternates(s.Show, s.ID[:])) > 0
	if s.IsMoving {
		s.Close(now, control.StatusRedirect)
	}
}

func (s *session) Release(now time.Time, status control.Status) {
	reason := status.String()
	level := slog.LevelInfo
	isFinal := status >= control.StatusUnauthorized
	switch hostErr := s.hostErr(); {
	case hostErr != nil:
		reason = hostErr.Error()
		level = slog.LevelWarn
		isFinal = !errors.Is(hostErr, ingest.ErrShouldReconnect)
	case s.transport.Err() != nil:
		reason = s.transport.Err().Error()
		s.countTransportFailure()
	case status == control.StatusOK:
		reason = "deleted by the client"
	}
	if isFinal {
		s.server.endReasons.Add(now, s.key, reason, now.Add(endReasonLifetime))
	}
	s.logEvent(level, "session ended", "reason", reason)
	s.reportStatistics(now)
	s.transport.Close(now, s.Shard().Conn())
	s.server.routes.removeKey(s)
	if s.Kind == shard.KindWHIP {
		s.host.Close()
	}
}

func (s *session) Path() udpio.Path { return s.transport.GetPath() }

func (s *session) AddPollState(set *prefetch.WorkingSet) {
	if s.Kind == shard.KindWHEP {
		set.Add(s)
		s.transport.AddPollState(set)
		s.sender.AddPollState(set)
	}
}

func (s *session) AddFeedbackState(set *prefetch.WorkingSet) { s.transport.AddFeedbackState(set) }

// logEvent logs a host's events at level, and a viewer's at the debug level.
func (s *session) logEvent(level slog.Level, message, key string, value any) {
	if s.Kind == shard.KindWHEP {
		level = slog.LevelDebug
	}
	s.server.group.Logger.Log(context.Background(), level, message, "kind", s.Kind.String(), "show", s.Show, key, value)
}
