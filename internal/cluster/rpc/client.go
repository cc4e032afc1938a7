package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/support/netdelay"
)

const (
	// DefaultTimeout applies to a call whose context has no deadline.
	DefaultTimeout = 10 * time.Second
	connectTimeout = 3 * time.Second
	idleTimeout    = 90 * time.Second
	// A connection to a silently failed peer is closed after pingInterval plus connectTimeout.
	pingInterval = 2 * time.Second
	// maxPingTimeout exceeds that time in the latest network.
	maxPingTimeout = time.Minute
)

// Client holds one connection per peer. It is safe for concurrent use.
type Client struct {
	transport, streamTransport http.RoundTripper
	delay                      *netdelay.Meter
}

// NewClient returns a client that authenticates with tlsConfig.
func NewClient(tlsConfig *tls.Config) *Client {
	client := &Client{}
	makeDialer := func(protocol string, idleTimeout time.Duration) func(context.Context, string, string) (net.Conn, error) {
		tlsConfig := tlsConfig.Clone()
		tlsConfig.NextProtos = []string{protocol}
		return func(ctx context.Context, _, address string) (net.Conn, error) {
			return client.dialWatchedConn(ctx, address, tlsConfig, idleTimeout)
		}
	}
	// HTTP/2 has no upgrade.
	client.streamTransport = prefixTransport{&http.Transport{DialTLSContext: makeDialer("http/1.1", 0), IdleConnTimeout: connectTimeout}}
	client.transport = prefixTransport{&http.Transport{
		DialTLSContext:    makeDialer("h2", pingInterval+connectTimeout),
		IdleConnTimeout:   idleTimeout,
		ForceAttemptHTTP2: true,
		// Without a limit, each call that starts before the first handshake ends dials as well.
		MaxConnsPerHost: 4,
		HTTP2:           &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: maxPingTimeout},
	}}
	return client
}

// SetDelayMeter makes the timeouts of connections and streams follow delay. It must precede all other calls.
func (c *Client) SetDelayMeter(delay *netdelay.Meter) { c.delay = delay }

// GetDelayMeter returns the argument of SetDelayMeter, or nil.
func (c *Client) GetDelayMeter() *netdelay.Meter { return c.delay }

// NewClientWithTransport returns a client on a simulated network. It authenticates nobody.
func NewClientWithTransport(transport http.RoundTripper) *Client {
	return &Client{transport: transport, streamTransport: transport}
}

// Close closes the connections that carry no call.
func (c *Client) Close() { (&http.Client{Transport: c.transport}).CloseIdleConnections() }

// Call sends request to the handler at path on the node at address (host:port).
func Call[Request, Response any](ctx context.Context, client *Client, address, path string, request Request) (Response, error) {
	var response Response
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, DefaultTimeout)
		defer cancel()
	}
	body, err := json.Marshal(request)
	if err != nil {
		return response, fmt.Errorf("encode request for %s: %w", path, err)
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, bytes.NewReader(body))
	if err != nil {
		return response, err
	}
	httpResponse, err := client.transport.RoundTrip(httpRequest)
	if err != nil {
		return response, fmt.Errorf("call %s%s: %w", address, path, err)
	}
	defer httpResponse.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(httpResponse.Body, MaxMessageSize))
	if httpResponse.StatusCode != http.StatusOK {
		rpcError := &Error{Status: httpResponse.StatusCode}
		if decoder.Decode(rpcError) != nil {
			rpcError.Message = fmt.Sprintf("%s%s: %s", address, path, http.StatusText(rpcError.Status))
		}
		return response, rpcError
	}
	if err := decoder.Decode(&response); err != nil {
		return response, fmt.Errorf("decode response of %s%s: %w", address, path, err)
	}
	return response, nil
}
