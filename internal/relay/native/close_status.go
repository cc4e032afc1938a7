package native

import (
	"strconv"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// endedConnection is what the relay needs to repeat a final notice, with integrity, to a viewer who has missed it.
type endedConnection struct {
	binding   tokenBinding
	tokenHash [32]byte
	status    control.Status
}

func formatConnectionKey(id control.ConnectionID) string { return strconv.FormatUint(uint64(id), 16) }

func (s *Server) recordCloseStatus(now time.Time, c *connection, status control.Status) {
	ended := endedConnection{c.binding, c.session.Identity.TokenHash, status}
	s.endedConnections.Add(now, formatConnectionKey(c.path.connectionID), ended, now.Add(s.options.TicketLifetime))
}

// findCloseStatus returns the answer to a check or restart of a connection that the relay does not have, and the
// answer's key, which is nil for StatusUnknownConnection.
func (s *Server) findCloseStatus(request inboundRequest) (control.Status, *control.Key) {
	if ended := s.endedConnections.Lookup(formatConnectionKey(request.Connection)); ended.status != control.StatusOK {
		if key, isAuthentic := ended.binding.verifyRequest(request, ended.tokenHash); isAuthentic {
			return ended.status, &key
		}
	}
	return control.StatusUnknownConnection, nil
}
