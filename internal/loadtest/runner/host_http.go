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

// newHostHTTPClient returns the client of the publishers in region. It adds the backbone's round trip to each exchange
// with a gateway of another region.
func (e *execution) newHostHTTPClient(region int) *http.Client {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		gatewayRegion := 1 + slices.IndexFunc(e.service.GatewayURLs, func(urls []string) bool {
			return slices.Contains(urls, "https://"+address)
		})
		if gatewayRegion == 0 || gatewayRegion == region {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		return dialWithRTT(ctx, network, address, e.service.GetBackboneRTT(region, gatewayRegion))
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: e.service.TLSConfig, DisableKeepAlives: true, DialContext: dial}}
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
