package gateway

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"strconv"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// maxRetryAfterSeconds bounds the Retry-After of a 503, which is uniform from 1 to spread the retries.
const maxRetryAfterSeconds = 3

var (
	// Deployed browser players match "has room" in this message.
	errRegionFull  = newUnavailableError("no relay of this region has room for the session")
	errNoRelay     = newUnavailableError("no relay of this region answers")
	errRelaySilent = newUnavailableError("the session's relay does not answer")
)

func newUnavailableError(message string) error {
	return rpc.NewError(http.StatusServiceUnavailable, "%s", message)
}

// writeError writes err as plain text. An error without a status describes bad input.
func writeError(writer http.ResponseWriter, err error) {
	failure, hasStatus := errors.AsType[*rpc.Error](err)
	if !hasStatus {
		failure = &rpc.Error{Status: http.StatusBadRequest, Message: err.Error()}
		if _, isUnsupported := errors.AsType[signaling.UnsupportedError](err); isUnsupported {
			failure.Status = http.StatusUnprocessableEntity
		}
	}
	switch failure.Status {
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", strconv.Itoa(1+rand.N(maxRetryAfterSeconds)))
	}
	http.Error(writer, failure.Message, failure.Status)
}

// isClientError reports whether a relay has rejected the request itself, so that no other would accept it.
func isClientError(err error) bool {
	failure, hasStatus := errors.AsType[*rpc.Error](err)
	return hasStatus && failure.Status < http.StatusInternalServerError
}
