package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// maxHostID is the year 2255 in Unix microseconds. It leaves room for the ranks of later hosts.
const maxHostID = 1 << 53

// replacedTokenSuffix ends the reconnect value of a host whose token had just been replaced at its first offer.
const replacedTokenSuffix = ".r"

// tokenLookupTimeout is the longest delay of a new host's answer while no relay of the show's directory answers.
const tokenLookupTimeout = time.Second

// formatReconnectValue returns the value of signaling.ReconnectHeader.
func formatReconnectValue(sessionName string, hostID int64, hasReplacedToken bool) string {
	value := fmt.Sprintf("%s.%d", sessionName, hostID)
	if hasReplacedToken {
		value += replacedTokenSuffix
	}
	return value
}

// hasReplacedToken looks up the token of a new regular host. A reconnection keeps the result of its first offer.
func (g *gateway) hasReplacedToken(ctx context.Context, creation *signaling.CreateSessionRequest) bool {
	if creation.HostID != 0 || creation.Standby || g.IsTokenReplaced == nil {
		return creation.HadReplacedToken
	}
	// The first timeout ends a lookup that only some relays answer.
	for _, timeout := range []time.Duration{hedgeDelay, tokenLookupTimeout - hedgeDelay} {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		isReplaced, hasAnswer := g.IsTokenReplaced(ctx, creation.Show, creation.Identity)
		cancel()
		if hasAnswer {
			return isReplaced
		}
	}
	return true // A host without a result must not stop a leader.
}

// admitReconnection adds the parameter reconnect, if there is one, to creation. It returns status 410 if the relay of
// the host's previous session has ended that for good, because the host may have missed the notice.
func (g *gateway) admitReconnection(request *http.Request, creation *signaling.CreateSessionRequest) (err error) {
	value := request.URL.Query().Get(signaling.ReconnectParameter)
	if value == "" {
		return nil
	}
	sessionName, idText, _ := strings.Cut(value, ".")
	idText, creation.HadReplacedToken = strings.CutSuffix(idText, replacedTokenSuffix)
	creation.HostID, err = strconv.ParseInt(idText, 10, 64)
	if err != nil || creation.HostID <= 0 || creation.HostID > maxHostID {
		return fmt.Errorf("parameter %s is %.80q, expected the value of the header %s",
			signaling.ReconnectParameter, value, signaling.ReconnectHeader)
	}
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
	_, err = callSessionRelay[struct{}](ctx, g, relay, signaling.ReportPlaybackPath, reference)
	if refusal, isRefusal := errors.AsType[*rpc.Error](err); isRefusal && refusal.Status == http.StatusGone {
		return refusal
	}
	return nil
}
