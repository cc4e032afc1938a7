package runner

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/support/periodic"
)

// hostDialTimeout ends a dial or a TLS handshake, which both outlive a canceled request. It equals the timeout of a
// publisher's probe. Without it, a silent gateway would hold each attempt's descriptor for 127 s or more.
const hostDialTimeout = 5 * time.Second

// dialLimiter is emulator.Worker.DialWithinLimit.
type dialLimiter func(canceled <-chan struct{}, dial func() (net.Conn, error)) (net.Conn, error)

// newHostHTTPClient returns the client of the publishers in region. It adds the backbone's round trip to each exchange
// with a gateway of another region. Its connections need dialWithinLimit, because each publisher probes all gateways at once.
func (e *execution) newHostHTTPClient(region int, dialWithinLimit dialLimiter) *http.Client {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, hostDialTimeout)
		defer cancel()
		gatewayRegion := 1 + slices.IndexFunc(e.service.GatewayURLs, func(urls []string) bool {
			return slices.Contains(urls, "https://"+address)
		})
		return dialWithinLimit(ctx.Done(), func() (net.Conn, error) {
			if gatewayRegion == 0 || gatewayRegion == region {
				return new(net.Dialer).DialContext(ctx, network, address)
			}
			return dialWithRTT(ctx, network, address, e.service.GetBackboneRTT(region, gatewayRegion))
		})
	}
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: e.service.TLSConfig, DisableKeepAlives: true, DialContext: dial, TLSHandshakeTimeout: hostDialTimeout,
	}}
}

func dialWithRTT(ctx context.Context, network, address string, rtt time.Duration) (net.Conn, error) {
	periodic.Sleep(ctx, rtt) // DialContext returns the error of ctx.
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &distantConn{Conn: connection, rtt: rtt}, nil
}

// distantConn delays the first read after a write by rtt, which is exact for a protocol of requests and responses.
type distantConn struct {
	net.Conn
	rtt        time.Duration
	hasWritten atomic.Bool
}

func (c *distantConn) Write(data []byte) (int, error) {
	c.hasWritten.Store(true)
	return c.Conn.Write(data)
}

func (c *distantConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 && c.hasWritten.Swap(false) {
		time.Sleep(c.rtt)
	}
	return size, err
}
