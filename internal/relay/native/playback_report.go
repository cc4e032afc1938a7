package native

import (
	"maps"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
)

// closedConnection is a connection that the relay has ended for good. It sends nothing, and only awaits the viewer's
// Leave, which has the playback totals since the last routine check.
type closedConnection struct {
	*connection
	expiry time.Time
}

func toPlaybackReport(update *control.Update) sessionlog.Playback {
	return sessionlog.Playback{
		FirstFrameTime: update.FirstFrameTime, WatchTime: update.WatchTime,
		FreezeTime: update.FreezeTime, FreezeCount: update.FreezeCount,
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
