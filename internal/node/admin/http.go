package admin

import (
	"bytes"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/ids"
)

const maxRequestSize = 16 << 10 // A revocation holds at most one token of 4,096 bytes.

// backendPaths are the prefixes of what a backend may change: shows, and who may watch them.
var backendPaths = []string{"/v1/shows/", "/v1/sessions/", "/v1/revocations"}

var errEmptyBody = rpc.NewError(http.StatusBadRequest, "the body is empty, expected a JSON object")

// Router adds authenticated JSON endpoints to the admin listener.
type Router struct {
	Mux *http.ServeMux
	// Token allows every request, BackendToken GET and backendPaths, and ReadToken only GET. An empty one allows nothing.
	Token, BackendToken, ReadToken string
	Logger                         *slog.Logger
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
		level := slog.LevelInfo
		if strings.Contains(pattern, "/cues") { // A marketplace posts thousands a second.
			level = slog.LevelDebug
		}
		if request.Method != http.MethodGet {
			r.Logger.Log(request.Context(), level, "admin request", "method", request.Method, "path", request.URL.Path, "client", request.RemoteAddr, "error", err)
		}
		writeResult(writer, result, err)
	})
}

func (r Router) authenticate(request *http.Request) error {
	if r.Token == "" && r.BackendToken == "" && r.ReadToken == "" {
		return rpc.NewError(http.StatusUnauthorized, "the admin API is disabled because admin.token_file is not set")
	}
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	matchesToken := func(expected string) bool {
		isEqual := subtle.ConstantTimeCompare([]byte(token), []byte(expected)) == 1
		return isEqual && expected != "" && strings.EqualFold(scheme, "Bearer")
	}
	switch {
	case matchesToken(r.Token):
	case matchesToken(r.BackendToken):
		hasPrefix := func(prefix string) bool { return strings.HasPrefix(request.URL.Path, prefix) }
		if request.Method != http.MethodGet && !slices.ContainsFunc(backendPaths, hasPrefix) {
			return rpc.NewError(http.StatusForbidden, "the token of admin.backend_token_file changes only shows, sessions and revocations")
		}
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
	switch image, isImage := result.(jpegResult); {
	case err != nil:
		apiError := &rpc.Error{Status: http.StatusServiceUnavailable, Message: err.Error()}
		errors.As(err, &apiError)
		status, result = apiError.Status, &rpc.Error{Message: apiError.Message}
		if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
			writer.Header().Set("Retry-After", strconv.Itoa(max(1, int(math.Ceil(apiError.RetryAfter.Seconds())))))
		}
	case isImage:
		writer.Header().Set("Content-Type", "image/jpeg")
		_, _ = writer.Write(image) // The client has left.
		return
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

// parseQuery returns the parameters, each of which must be among names and have one value.
func parseQuery(request *http.Request, names ...string) (map[string]string, error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, rpc.NewError(http.StatusBadRequest, "invalid query, expected percent-encoded values: %v", err)
	}
	parameters := map[string]string{}
	for name, values := range query {
		if !slices.Contains(names, name) {
			return nil, rpc.NewError(http.StatusBadRequest, "unknown query parameter %.40q, expected one of %s", name, strings.Join(names, ", "))
		}
		if len(values) != 1 || values[0] == "" {
			return nil, rpc.NewError(http.StatusBadRequest, "%s is %.80q, expected one non-empty value", name, values)
		}
		parameters[name] = values[0]
	}
	return parameters, nil
}

func decodeBody(request *http.Request, target any) error {
	body, err := io.ReadAll(request.Body)
	if err == nil && !utf8.Valid(body) {
		err = errors.New("expected UTF-8") // The decoder would replace the invalid bytes.
	}
	if err != nil {
		return rpc.NewError(http.StatusBadRequest, "invalid JSON body: %v", err)
	}
	body = bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\uFEFF")))
	if len(body) == 0 {
		return errEmptyBody
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return rpc.NewError(http.StatusBadRequest, "invalid JSON body: %v", err)
	}
	if decoder.InputOffset() < int64(len(body)) {
		return rpc.NewError(http.StatusBadRequest, "invalid JSON body: expected one object")
	}
	return nil
}
