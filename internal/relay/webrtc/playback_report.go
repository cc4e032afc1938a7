package webrtc

import (
	"context"
	"crypto/subtle"
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/relay/sessionlog"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// closedViewer is a WHEP session whose last report may still come. That report is in the player's DELETE, which
// follows either side's close_notify.
type closedViewer struct {
	logEntry  *sessionlog.Entry
	tokenHash [32]byte
}

// callWithReport is callBoundSession for a request that may have a report, which also counts if the session has just
// ended.
func (s *Server) callWithReport(
	ctx context.Context, request signaling.ReportRequest, function func(time.Time, *session),
) error {
	report := sessionlog.Playback{
		FirstFrameTime: time.Duration(request.Report.FirstFrameMillis) * time.Millisecond,
		WatchTime:      time.Duration(request.Report.WatchMillis) * time.Millisecond,
		FreezeTime:     time.Duration(request.Report.StallMillis) * time.Millisecond,
		Delay:          time.Duration(request.Report.DelayMillis) * time.Millisecond,
		FreezeCount:    request.Report.StallCount,
	}
	recordAndCall := func(now time.Time, session *session) (signaling.SessionState, error) {
		session.RecordPlayback(report)
		session.recordPlayerAge(time.Duration(request.Report.AgeMillis) * time.Millisecond)
		if limits := request.Report.Limits; limits != nil {
			session.setLimits(*limits)
		}
		function(now, session)
		return signaling.SessionState{}, nil
	}
	_, err := s.callBoundSession(ctx, request.SessionReference, recordAndCall)
	closed := s.closedViewers.Lookup(request.Key)
	if closed.logEntry != nil && subtle.ConstantTimeCompare(closed.tokenHash[:], request.TokenHash[:]) == 1 {
		s.group.SessionLog.MergeFinalReport(closed.logEntry, report)
	}
	return err
}

func (s *session) recordPlayerAge(age time.Duration) {
	if age > 0 {
		s.RecordPriorAge(age - s.server.group.GetWallTime().Sub(s.StartTime))
	}
}

func (s *Server) reportPlayback(ctx context.Context, request signaling.ReportRequest) (rtpmedia.Bitrates, error) {
	var bitrates rtpmedia.Bitrates
	err := s.callWithReport(ctx, request, func(_ time.Time, session *session) {
		if session.sender != nil {
			bitrates = session.sender.MeasureBitrates()
		}
	})
	if err != nil { // The function may still be running.
		return rtpmedia.Bitrates{}, err
	}
	return bitrates, nil
}

func (s *session) awaitFinalReport(now time.Time) {
	if entry := s.LogEntry(); entry != nil {
		closed := closedViewer{entry, s.Identity.TokenHash}
		s.server.closedViewers.Add(now, s.key, closed, now.Add(sessionlog.FinalReportTimeout))
	}
}

// MeasureDelivery implements shard.MeasuredPeer.
func (s *session) MeasureDelivery() sessionlog.Delivery {
	if s.sender == nil {
		return sessionlog.Delivery{}
	}
	statistics := s.sender.GetStatistics()
	return sessionlog.Delivery{
		SentPacketCount: statistics.PacketCount,
		LostPacketCount: statistics.ReportedLossCount,
		RTT:             statistics.RTT,
		LinkBitrate:     statistics.Bitrate,
	}
}

// GetInputTime implements shard.MeasuredPeer.
func (s *session) GetInputTime() time.Time { return s.transport.GetInputTime() }

func (s *session) sampleRendition() {
	if s.sender != nil && s.State() == shard.StateActive {
		s.Activity.Renditions.AddSample(s.Feed().Stream, s.sender.VideoTrack())
	}
}

func toEndReason(transportErr error) sessionlog.EndReason {
	switch {
	case errors.Is(transportErr, peer.ErrClosedByRemote):
		return sessionlog.EndLeft
	case errors.Is(transportErr, peer.ErrConnectTimeout), errors.Is(transportErr, peer.ErrConsentExpired):
		return sessionlog.EndTimeout
	default:
		return sessionlog.EndTransportError
	}
}
