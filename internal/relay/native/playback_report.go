package native

import (
	"maps"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
)

// closedConnection is a connection that the relay has ended for good. It sends nothing, and only awaits the viewer's
// Leave, which has the playback totals since the last routine check.
type closedConnection struct {
	*connection
	expiry time.Time
}

// maxRejoinedPlayback covers the time since a viewer's last acknowledged report, and an outage, before a join.
const maxRejoinedPlayback = time.Minute

// limitEarlierPlayback returns how much playback from before its connection the viewer can have to report.
func (s *session) limitEarlierPlayback(encodedContinuation []byte) time.Duration {
	group := s.server.group
	if s.Epoch > 0 {
		sessionAge := group.SessionLifetime - s.Expiry.Sub(group.GetWallTime())
		return maxRejoinedPlayback + min(max(sessionAge, 0), s.server.options.TicketLifetime)
	}
	if continuation, _ := chunk.ParseContinuation(encodedContinuation); continuation.HasProgress() {
		return maxRejoinedPlayback
	}
	return 0
}

func toPlaybackReport(update *control.Update) sessionlog.Playback {
	return sessionlog.Playback{
		FirstFrameTime: update.FirstFrameTime, WatchTime: update.WatchTime,
		FreezeTime: update.FreezeTime, FreezeCount: update.FreezeCount, Delay: update.Delay,
	}
}

// minCorrectionInterval limits the messages that one connection causes. It is below the interval of routine checks.
const minCorrectionInterval = 4 * time.Second

func (c *connection) forwardCorrections(now time.Time, corrections []control.PlaybackCorrection) {
	if len(corrections) == 0 || now.Sub(c.correctionTime) < minCorrectionInterval {
		return
	}
	c.correctionTime = now
	for _, correction := range corrections {
		c.handler.server.options.Members.SendMessage(correction.Relay, membership.KindPlaybackCorrection, correction.Append(nil))
	}
}

func (s *Server) handleCorrection(message []byte) {
	if correction, err := control.ParsePlaybackCorrection(message); err == nil {
		s.group.SessionLog.CorrectPlayback(time.Now(), correction.Session, correction.Epoch, sessionlog.Playback{
			WatchTime: correction.WatchTime, FreezeTime: correction.FreezeTime, FreezeCount: correction.FreezeCount,
		})
	}
}

func (h *Handler) awaitFinalReport(now time.Time, c *connection) {
	h.closedConnections[c.path.connectionID] = closedConnection{c, now.Add(sessionlog.FinalReportTimeout)}
}

// readFinalReport does nothing unless request has an Update under the DTLS keys of a closed connection.
func (h *Handler) readFinalReport(request inboundRequest) {
	closed, isAwaited := h.closedConnections[request.Connection]
	if !isAwaited {
		return
	}
	records, _ := closed.dtls.HandleDatagram(request.DTLS) // Only authentic records are returned.
	for _, record := range records {
		if update, err := control.ParseUpdate(record); err == nil {
			h.server.group.SessionLog.MergeFinalReport(closed.session.LogEntry(), toPlaybackReport(&update))
		}
	}
}

func (h *Handler) expireClosedConnections(now time.Time) {
	maps.DeleteFunc(h.closedConnections, func(_ control.ConnectionID, closed closedConnection) bool {
		return !now.Before(closed.expiry)
	})
}
