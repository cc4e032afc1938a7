package admin

import (
	"bytes"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/ids"
)

const maxRequestSize = 16 << 10 // A revocation holds at most one token of 4,096 bytes.

// Router adds authenticated JSON endpoints to the admin listener.
type Router struct {
	Mux *http.ServeMux
	// Token allows every request, and ReadToken only GET. An empty one allows nothing.
	Token, ReadToken string
	Logger           *slog.Logger
}

// Handle registers an endpoint. A nil result gives status 204; a *rpc.Error sets the status.
func (r Router) Handle(pattern string, handler func(*http.Request) (any, error)) {
	r.Mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		if err := r.authenticate(request); err != nil {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			writeResult(writer, nil, err)
			return
		}
		request.Body = http.MaxBytesReader(writer, request.Body, maxRequestSize)
		result, err := handler(request)
		if request.Method != http.MethodGet {
			r.Logger.Info("admin request", "method", request.Method, "path", request.URL.Path, "client", request.RemoteAddr, "error", err)
		}
		writeResult(writer, result, err)
	})
}

func (r Router) authenticate(request *http.Request) error {
	if r.Token == "" && r.ReadToken == "" {
		return rpc.NewError(http.StatusUnauthorized, "the admin API is disabled because admin.token_file is not set")
	}
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	matchesToken := func(expected string) bool {
		isEqual := subtle.ConstantTimeCompare([]byte(token), []byte(expected)) == 1
		return isEqual && expected != "" && strings.EqualFold(scheme, "Bearer")
	}
	switch {
	case matchesToken(r.Token):
	case !matchesToken(r.ReadToken):
		return rpc.NewError(http.StatusUnauthorized, "expected the content of admin.token_file as a bearer token")
	case request.Method != http.MethodGet:
		return rpc.NewError(http.StatusForbidden, "the token of admin.read_token_file allows only GET requests")
	}
	return nil
}

// acceptedResult gives status 202.
type acceptedResult struct{ body any }

// markOutcomeUnknown converts the error of a write that may have reached a node. It hides the status of that node's
// answer, which says nothing about the request as a whole.
func markOutcomeUnknown(err error) error {
	return rpc.NewError(http.StatusServiceUnavailable,
		"the outcome is unknown: the request may still take effect, and a retry is safe: %v", err)
}

func writeResult(writer http.ResponseWriter, result any, err error) {
	status := http.StatusOK
	if accepted, ok := result.(acceptedResult); ok {
		status, result = http.StatusAccepted, accepted.body
	}
	switch {
	case err != nil:
		apiError := &rpc.Error{Status: http.StatusServiceUnavailable, Message: err.Error()}
		errors.As(err, &apiError)
		status, result = apiError.Status, apiError
	case result == nil:
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	rpc.WriteJSON(writer, status, result)
}

func parseShowName(request *http.Request) (string, error) {
	show := request.PathValue("show")
	if err := ids.ValidateShowName(show); err != nil {
		return "", rpc.NewError(http.StatusBadRequest, "%v", err)
	}
	return show, nil
}

func decodeBody(request *http.Request, target any) error {
	body, err := io.ReadAll(request.Body)
	if err == nil && !utf8.Valid(body) {
		err = errors.New("expected UTF-8") // The decoder would replace the invalid bytes.
	}
	if err != nil {
		return rpc.NewError(http.StatusBadRequest, "invalid JSON body: %v", err)
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return rpc.NewError(http.StatusBadRequest, "invalid JSON body: %v", err)
	}
	if decoder.More() {
		return rpc.NewError(http.StatusBadRequest, "invalid JSON body: expected one object")
	}
	return nil
}
