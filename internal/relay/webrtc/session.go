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
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	// keepaliveInterval gives the browser player three packets within its silence timeout.
	keepaliveInterval = 100 * time.Millisecond
	// maxArrivalAge is twice udpio.LongWakeInterval.
	maxArrivalAge = 32 * time.Millisecond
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
	holdsFrames   bool
	// isBaselineOnly is true if a viewer's decoder may lack the High profile.
	isBaselineOnly bool
	// moveDeadline is when a moving session is closed, or zero.
	moveDeadline time.Time

	// passJoin is nil unless the viewer has joined with a pass. Its sender is nil until mediaStartDeadline at most.
	passJoin           *signaling.PassJoin
	mediaStartDeadline time.Time

	limits       rtpmedia.RenditionLimits // Only for WHEP.
	sender       *rtpmedia.Sender         // Only for WHEP.
	receiver     *rtpmedia.Receiver       // Only for WHIP.
	host         *ingest.Host             // Only for WHIP.
	hostWarnings *hostWarningState        // Only for WHIP.
	hostID       int64                    // Only for WHIP.
	hostKey      hostKey                  // Only for WHIP.

	nextReportTime time.Time
	reportedTotals metric.ReportedTotals
}

// newSession returns a pending session without a transport.
func (s *Server) newSession(owner *shard.Shard, kind shard.Kind, show string, local peer.Credentials) *session {
	created := &session{server: s, key: signaling.DeriveSessionKey(local.Ufrag), local: local}
	created.Initialize(owner, created, kind, show)
	return created
}

// newPeerConfig returns the fields that all sessions have in common.
func (s *session) newPeerConfig() peer.Config {
	return peer.Config{
		Local:             s.local,
		Remote:            s.remote,
		Pool:              s.server.pool,
		KeepaliveInterval: keepaliveInterval,

		Wake:   func() { s.PostTask(func(time.Time) { s.RequestPoll() }) },
		OnPath: func(path udpio.Path, state peer.PathState) { s.server.routes.updatePath(s, path, state) },
		OnDrop: func() { s.Shard().CountDrop(shard.DropAuthentication) },
	}
}

// openSession starts an admitted session on owner. It returns nil if no slot is free.
func (s *Server) openSession(
	now time.Time, owner *shard.Shard, request *signaling.CreateSessionRequest, local peer.Credentials,
) *session {
	opened := s.newSession(owner, toSessionKind(request.Protocol), request.Show, local)
	if hasSlot := opened.AcquireSlot(); !hasSlot {
		return nil
	}
	opened.AssignIdentity(request.Identity)
	opened.remote = request.Remote.Credentials
	config := opened.newPeerConfig()
	config.DTLSClient = request.DTLSClient
	config.Certificate = s.certificate
	config.RemoteFingerprint = request.Remote.Fingerprint
	if opened.Kind == shard.KindWHIP {
		config.AvoidDuplicateFlights = true
		config.RemoteIsFFmpeg = request.IsFFmpeg
		config.KeepDTLS = true
		config.Endpoint = opened.startReceiving(now, request)
	} else {
		opened.AwaitsHandshake, opened.limits, opened.isBaselineOnly = true, request.Limits, request.IsBaselineOnly
		opened.Open(s.group.Cascade.Acquire(request.Show))
		config.ChecksConsent = true
		config.Endpoint = opened.startSending(now, request.Parameters)
	}
	opened.transport = peer.New(now, config)
	s.routes.addKey(opened)
	return opened
}

func (s *session) startReceiving(now time.Time, request *signaling.CreateSessionRequest) *rtpmedia.Receiver {
	host := origin.Host{
		Identity: request.Identity, Subject: request.Subject, Settings: request.Settings, IsStandby: request.Standby,
		OfferTime: s.server.group.Cascade.NewOfferTime(), PreviousID: request.HostID, Parent: request.Parent,
	}
	s.hostID, s.hostKey = host.ID(), hostKey{s.Show, request.Standby}
	s.server.hosts.addCount(s.hostKey, 1)
	s.Expiry = time.Time{} // The session lifetime applies to viewers.
	s.host = ingest.NewHost(ingest.Options{
		Cascade: s.server.group.Cascade,
		Show:    s.Show,
		Host:    host,
	})
	s.receiver = rtpmedia.NewHostReceiver(now, request.Parameters, s.host)
	s.hostWarnings = &hostWarningState{}
	s.Open(nil)
	return s.receiver
}

func (s *session) startSending(now time.Time, parameters rtpmedia.Parameters) *rtpmedia.Sender {
	s.sender = rtpmedia.NewSender(now, parameters, s.Feed().Stream)
	s.sender.SetReportStartTime(s.server.group.Cascade.GetRegionTime())
	s.sender.SetRenditionLimits(s.limits)
	s.sender.SetBaselineOnly(s.isBaselineOnly)
	s.sender.SetConversation(s.Identity.Link.IsConversation())
	return s.sender
}

func (s *session) setLimits(limits rtpmedia.RenditionLimits) {
	if s.limits = limits; s.sender != nil {
		s.sender.SetRenditionLimits(limits)
	}
}

func (s *session) restartICE(now time.Time, remote peer.Credentials) {
	s.local = signaling.GenerateSessionCredentials(s.key)
	s.remote = remote
	s.transport.RestartICE(now, s.local, s.remote)
	s.RequestPoll()
	s.RecordRestart()
}

func (s *session) handleDatagram(now time.Time, datagram *udpio.Datagram) {
	s.PrefetchForFeedback()
	if s.Kind == shard.KindWHIP && s.hasConnected {
		// A host's congestion control sees the arrival times. The limit keeps a backlog from looking like its silence.
		now = now.Add(-min(now.Sub(datagram.GetReceiveTime(now)), maxArrivalAge))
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
	if hasCapacity := s.updateSlot(now); !hasCapacity {
		s.Close(now, control.StatusRetryAfter)
		return time.Time{}
	}
	if isClosed := s.finishDueMove(now); isClosed {
		return time.Time{}
	}
	deadline := s.pollTransport(now)
	s.startBatch(now)
	switch {
	case s.State() == shard.StateClosed:
		return time.Time{}
	case s.passJoin != nil && s.sender == nil:
		deadline = transport.PickEarlier(deadline, s.pollPassJoin(now))
	case !s.hasConnected && s.transport.IsConnected():
		s.recordConnection()
	}
	if s.sender != nil && s.sender.NeedsPreciseTimers() {
		s.RequestPreciseWake(now, deadline)
	}
	if s.transport.Err() != nil || s.hostErr() != nil {
		s.CloseSilently(now, toEndReason(s.transport.Err()))
	} else if !now.Before(s.nextReportTime) {
		s.reportStatistics(now)
		s.sampleRendition()
	}
	return deadline
}

// pollTransport may close the session.
func (s *session) pollTransport(now time.Time) time.Time {
	if !s.BeginRead(now) {
		return time.Time{}
	}
	defer s.EndRead()
	return s.transport.Poll(now, s.Shard().Conn())
}

func (s *session) recordConnection() {
	s.hasConnected = true
	s.FinishHandshake()
	s.server.group.Metrics.Joins[s.Kind].Inc()
	s.logEvent(slog.LevelInfo, "session connected", "address", s.Path().Remote)
}

// hostErr returns why a host must be disconnected. It is nil for a viewer.
func (s *session) hostErr() error {
	if s.Kind != shard.KindWHIP {
		return nil
	}
	return cmp.Or(s.host.Err(), s.receiver.Err())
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
	s.awaitFinalReport(now)
	if isFinal {
		s.server.group.RecordCloseReason(now, s.key, shard.CloseReason{Status: status, Text: reason})
	}
	s.logEvent(level, "session ended", "reason", reason)
	s.reportStatistics(now)
	s.transport.Close(now, s.Shard().Conn())
	if s.passJoin != nil {
		s.releasePassJoin(now)
	}
	s.server.routes.removeKey(s)
	if s.Kind == shard.KindWHIP {
		s.host.Close()
		s.server.hosts.addCount(s.hostKey, -1)
	}
}

func (s *session) Path() udpio.Path { return s.transport.GetPath() }

func (s *session) AddPollState(set *prefetch.WorkingSet) {
	if s.sender != nil {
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
