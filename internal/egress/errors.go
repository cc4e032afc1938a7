package egress

import (
	"context"
	"errors"
	"net/http"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/egress/aac"
	"github.com/liverelay/liverelay/internal/egress/live"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/thumbnail"
)

var errorStatuses = map[error]int{
	recording.ErrNotFound:   http.StatusNotFound,
	recording.ErrUnknownCue: http.StatusBadRequest,
	recording.ErrEmptyRange: http.StatusBadRequest,
	live.ErrNotLive:         http.StatusNotFound,
	live.ErrNoSegment:       http.StatusNotFound,
	aac.ErrBusy:             http.StatusServiceUnavailable,
	live.ErrFull:            http.StatusServiceUnavailable,
	thumbnail.ErrNoVideo:    http.StatusNotFound,
	thumbnail.ErrBusy:       http.StatusServiceUnavailable,
}

func isNotFound(err error) bool { return errors.Is(err, recording.ErrNotFound) }

// convertError logs an error without a status, whose text may name the storage and so is not for viewers.
func (s *Server) convertError(show string, err error) *rpc.Error {
	if failure, hasStatus := errors.AsType[*rpc.Error](err); hasStatus {
		return failure
	}
	for known, status := range errorStatuses {
		if errors.Is(err, known) {
			return &rpc.Error{Status: status, Message: err.Error()}
		}
	}
	if !errors.Is(err, context.Canceled) {
		s.logLimit.Do(func() { s.options.Logger.Warn("request failed", "show", show, "error", err) })
	}
	return &rpc.Error{Status: http.StatusServiceUnavailable, Message: "the storage or ffmpeg has failed; the egress server's log has the reason"}
}

func writeError(writer http.ResponseWriter, failure *rpc.Error) {
	switch failure.Status {
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", "2")
	}
	http.Error(writer, failure.Message, failure.Status)
}
