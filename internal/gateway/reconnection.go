package gateway

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// maxHostID is the year 2255 in Unix microseconds.
const maxHostID = 1 << 53

func appendCheckpoint(sessionName string, checkpoint revocation.Checkpoint) string {
	fields := []string{sessionName, strconv.FormatInt(checkpoint.Time, 10), hex.EncodeToString(checkpoint.TokenIDHash[:])}
	return strings.Join(fields, signaling.CheckpointSeparator)
}

// cutCheckpoint reverses appendCheckpoint. A checkpoint in an unknown format counts as absent.
func cutCheckpoint(text string) (sessionName string, checkpoint revocation.Checkpoint, found bool) {
	sessionName, text, _ = strings.Cut(text, signaling.CheckpointSeparator)
	timeText, hashText, _ := strings.Cut(text, signaling.CheckpointSeparator)
	checkpointTime, timeErr := strconv.ParseInt(timeText, 10, 64)
	hash, hashErr := hex.DecodeString(hashText)
	if timeErr != nil || hashErr != nil || len(hash) != len(checkpoint.TokenIDHash) {
		return sessionName, checkpoint, false
	}
	return sessionName, revocation.Checkpoint{Time: checkpointTime, TokenIDHash: [16]byte(hash)}, true
}

// admitReconnection adds the parameter reconnect, if there is one, to creation. It returns status 410 or 403 if the
// host's previous session has ended for good, because the host may have missed the notice.
func (g *gateway) admitReconnection(request *http.Request, creation *signaling.CreateSessionRequest) (err error) {
	value := request.URL.Query().Get(signaling.ReconnectParameter)
	if value == "" {
		return nil
	}
	sessionName, idText, _ := strings.Cut(value, ".")
	idText, _, _ = strings.Cut(idText, ".") // Another release may have added fields.
	creation.HostID, err = strconv.ParseInt(idText, 10, 64)
	if err != nil || creation.HostID <= 0 || creation.HostID > maxHostID {
		return fmt.Errorf("parameter %s is %.80q, expected the value of the header %s",
			signaling.ReconnectParameter, value, signaling.ReconnectHeader)
	}
	sessionName, checkpoint, hasCheckpoint := cutCheckpoint(sessionName)
	if err = g.checkCloseReason(request, sessionName); err != nil || !hasCheckpoint {
		return err
	}
	// A session that timed out or crashed has no close reason, and a new token passes the origin's check.
	switch kind, found := g.FindRevocationSince(checkpoint, creation.Show, creation.Identity); {
	case !found:
		return nil
	case kind == revocation.KindShow:
		return rpc.NewError(http.StatusGone, "the show has ended")
	default:
		return rpc.NewError(http.StatusForbidden, "access denied: %s", control.StatusRevoked)
	}
}

// checkCloseReason returns status 410 if the relay of sessionName has a final close reason for it.
func (g *gateway) checkCloseReason(request *http.Request, sessionName string) error {
	relayID, key := parseSessionName(sessionName)
	relay, isMember := g.findRelay(relayID)
	if !isMember {
		return nil
	}
	// The relay may be dead. Without its answer, the next origin still refuses a host that a later one has replaced.
	ctx, cancel := context.WithTimeout(request.Context(), hedgeDelay)
	defer cancel()
	// A report without the session's token changes nothing.
	reference := signaling.SessionReference{Protocol: signaling.WHIP, Show: request.PathValue("show"), Key: key}
	_, err := callSessionRelay[struct{}](ctx, g, relay, signaling.ReportPlaybackPath, reference)
	if refusal, isRefusal := errors.AsType[*rpc.Error](err); isRefusal && refusal.Status == http.StatusGone {
		return refusal
	}
	return nil
}
