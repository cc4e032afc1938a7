package rpc

import (
	"errors"
	"net/http"
	"strings"
)

// All paths start with protocolPrefix. A node of an earlier release thus executes no call of this one, and the reverse.
// A later release keeps the prefix for as long as it can run beside this one.
const (
	protocolPrefix = "/nodes-2"
	// protocolHeader tells a missing handler from a server without the prefix.
	protocolHeader = "Liverelay-Protocol"
)

// ErrOtherRelease is the error of a call between nodes that cannot run together.
var ErrOtherRelease = errors.New("the nodes run incompatible releases of liverelay: " +
	"stop all nodes of the earlier release, and start them with the later one (see CHANGELOG.md)")

type prefixTransport struct{ *http.Transport }

func (t prefixTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request.URL.Path = protocolPrefix + request.URL.Path // Each request is this package's own.
	response, err := t.Transport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusNotFound && response.Header.Get(protocolHeader) != protocolPrefix {
		_ = response.Body.Close()
		return nil, ErrOtherRelease
	}
	return response, err
}

func requirePrefix(handler http.Handler) http.Handler {
	handler = http.StripPrefix(protocolPrefix, handler)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(protocolHeader, protocolPrefix)
		if strings.HasPrefix(request.URL.Path, protocolPrefix+"/") {
			handler.ServeHTTP(writer, request)
		} else {
			WriteJSON(writer, http.StatusServiceUnavailable, &Error{Message: ErrOtherRelease.Error()})
		}
	})
}
