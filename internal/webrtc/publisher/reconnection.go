package publisher

import (
	"errors"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// maxAvoidedCount is one less than the number of origins that a gateway tries.
const maxAvoidedCount = 3

// reconnection is what the next offer tells a liverelay gateway about the host's earlier sessions.
type reconnection struct {
	// value is the signaling.ReconnectHeader of the latest session that sent media.
	value string
	// avoidedNames are the sessions that have failed since the last stable one, latest first.
	avoidedNames []string
	// hasRejectedFallback is true from errNetworkWorks until the next stable session.
	hasRejectedFallback bool
}

// shouldRejectFallback reports whether avoidedNames, for which a gateway offers the standby's relay, may result from the
// host's own outage.
func (r *reconnection) shouldRejectFallback() bool {
	return len(r.avoidedNames) > 1 && !r.hasRejectedFallback
}

// recordSession notes a closed connection. hasFailed is true if its origin was silent or unreachable.
func (r *reconnection) recordSession(client *Client, isStable, hasFailed bool) {
	if errors.Is(client.err, errNetworkWorks) {
		r.avoidedNames, r.hasRejectedFallback = r.avoidedNames[:1], true
		return
	}
	if client.hasStarted() {
		r.value = client.session.Reconnect
	}
	if isStable && client.hasStarted() {
		r.avoidedNames, r.hasRejectedFallback = nil, false
	}
	// Other WHIP servers issue no admission.
	if sessionURL, err := url.Parse(client.session.URL); err == nil && hasFailed && client.session.Admission != "" {
		r.avoidedNames = slices.Insert(r.avoidedNames, 0, path.Base(sessionURL.Path))
		r.avoidedNames = r.avoidedNames[:min(len(r.avoidedNames), maxAvoidedCount)]
	}
}

// buildURL adds the parameters of the next offer to endpointURL.
func (r *reconnection) buildURL(endpointURL string) string {
	parameters := url.Values{"avoid": r.avoidedNames}
	if r.value != "" {
		parameters.Set(signaling.ReconnectParameter, r.value)
	}
	switch query := parameters.Encode(); {
	case query == "":
		return endpointURL
	case strings.Contains(endpointURL, "?"):
		return endpointURL + "&" + query
	default:
		return endpointURL + "?" + query
	}
}
