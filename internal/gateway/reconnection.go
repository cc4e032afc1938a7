package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// maxHostID is the year 2255 in Unix microseconds. It leaves room for the ranks of later hosts.
const maxHostID = 1 << 53

// formatReconnectValue returns the value of signaling.ReconnectHeader.
func formatReconnectValue(sessionName string, hostID int64) string {
	return fmt.Sprintf("%s.%d", sessionName, hostID)
}

// admitReconnection returns the ID of a host that reconnects, or 0 for a new one. It returns status 410 if the relay of
// the host's previous session has ended that for good, because the host may have missed the notice.
func (g *gateway) admitReconnection(request *http.Request) (hostID int64, err error) {
	value := request.URL.Query().Get(signaling.ReconnectParameter)
	if value == "" {
		return 0, nil
	}
	sessionName, idText, _ := strings.Cut(value, ".")
	if hostID, err = strconv.ParseInt(idText, 10, 64); err != nil || hostID <= 0 || hostID > maxHostID {
		return 0, fmt.Errorf("parameter %s is %.80q, expected the value of the header %s",
			signaling.ReconnectParameter, value, signaling.ReconnectHeader)
	}
	relayID, key := parseSessionName(sessionName)
	relay, isMember := g.findRelay(relayID)
	if !isMember {
		return hostID, nil
	}
	// The relay may be dead. Without its answer, the next origin still refuses a host that a later one has replaced.
	ctx, cancel := context.WithTimeout(request.Context(), hedgeDelay)
	defer cancel()
	// A report without the session's token changes nothing.
	reference := signaling.SessionReference{Protocol: signaling.WHIP, Show: request.PathValue("show"), Key: key}
	_, err = callSessionRelay[struct{}](ctx, g, relay, signaling.ReportPlaybackPath, reference)
	if refusal, isRefusal := errors.AsType[*rpc.Error](err); isRefusal && refusal.Status == http.StatusGone {
		return 0, refusal
	}
	return hostID, nil
}
