package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/support/hedge"
	"github.com/liverelay/liverelay/internal/support/httpclient"
)

// maxBootstrapSize also limits the smaller documents.
const maxBootstrapSize = 1 << 20

// idleConnectionTimeout ends a connection before its first probe, because probes keep a phone's radio on.
const idleConnectionTimeout = 1500 * time.Millisecond

// getDefaultTransport returns a transport with the app's settings of http.DefaultTransport that closes dead connections.
var getDefaultTransport = sync.OnceValue(func() http.RoundTripper {
	if base, isStandard := http.DefaultTransport.(*http.Transport); isStandard {
		transport := httpclient.NewPooledTransport(base)
		transport.IdleConnTimeout = idleConnectionTimeout
		return transport
	}
	return http.DefaultTransport
})

func newGatewayRequest(ctx context.Context, method, gatewayURL, path string) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimRight(gatewayURL, "/")+path, nil)
	if err != nil || request.URL.Host == "" || request.URL.Scheme != "https" && request.URL.Scheme != "http" {
		return nil, fmt.Errorf("gateway URL is %q, expected https://HOST[:PORT] or http://HOST[:PORT]", gatewayURL)
	}
	return request, nil
}

// fetchDocument returns the body of the response to request, if parse accepts it.
func fetchDocument[T any](
	httpClient *http.Client, request *http.Request, parse func([]byte) (T, error),
) ([]byte, error) {
	if httpClient.Transport == nil {
		httpClient = new(*httpClient)
		httpClient.Transport = getDefaultTransport()
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	document, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxBootstrapSize))
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.200q", response.Status, bytes.TrimSpace(document))
		err = hedge.MarkFinalStatus(err, response.StatusCode)
	}
	if err == nil {
		_, err = parse(document)
	}
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", request.Method, request.URL, err)
	}
	return document, nil
}
