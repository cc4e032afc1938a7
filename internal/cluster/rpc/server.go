// Package rpc carries JSON requests between nodes over HTTP/2 with mutual TLS.
package rpc

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"
)

// MaxMessageSize is the size limit of a request or response body, in bytes.
const MaxMessageSize = 32 << 20

// Error is a failure that the remote handler reported. Any other error of Call is a transport failure.
type Error struct {
	Status     int           `json:"-"` // HTTP status, 400 or above.
	Message    string        `json:"message"`
	RetryAfter time.Duration `json:"retry_after_ns,omitempty"`
}

// NewError returns an *Error with a formatted message.
func NewError(status int, format string, arguments ...any) error {
	return &Error{Status: status, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return fmt.Sprintf("%s (status %d)", e.Message, e.Status) }

// NewServer returns a server for handler. Start it with ServeTLS(listener, "", "").
func NewServer(tlsConfig *tls.Config, handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           requirePrefix(handler),
		TLSConfig:         tlsConfig,
		ConnState:         newConnStateHook(tlsConfig),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * idleTimeout, // The client closes first.
		// One connection carries a gateway's whole join storm without further TLS handshakes.
		HTTP2:    &http.HTTP2Config{MaxConcurrentStreams: 4096},
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
}

// Handle registers handler at path. An error that does not wrap *Error is sent with status 500.
func Handle[Request, Response any](mux *http.ServeMux, path string, handler func(context.Context, Request) (Response, error)) {
	mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, MaxMessageSize)).Decode(&request); err != nil {
			WriteJSON(writer, http.StatusBadRequest, &Error{Message: "decode request: " + err.Error()})
			return
		}
		response, err := handler(httpRequest.Context(), request)
		if rpcError, ok := errors.AsType[*Error](err); ok && rpcError.Status >= http.StatusBadRequest {
			WriteJSON(writer, rpcError.Status, rpcError)
		} else if err != nil {
			WriteJSON(writer, http.StatusInternalServerError, &Error{Message: err.Error()})
		} else {
			WriteJSON(writer, http.StatusOK, response)
		}
	})
}

// WriteJSON sends value as the response body.
func WriteJSON(writer http.ResponseWriter, status int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	// After a failure the caller receives a truncated body, which it reports.
	_ = json.NewEncoder(writer).Encode(value)
}
