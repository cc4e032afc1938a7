package audience

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// newHTTPClient returns a client without connections, on the interface that the viewer knows. Its QUIC connections
// end with ctx.
func (v *viewer) newHTTPClient(ctx context.Context) *http.Client {
	networkInterface := v.reportedAttachment.Interface
	if !v.UsesHTTP3 {
		transport := &http.Transport{DialContext: networkInterface.DialContext, TLSClientConfig: v.TLSConfig}
		return &http.Client{Transport: transport}
	}
	dial := func(
		dialCtx context.Context, address string, tlsConfig *tls.Config, config *quic.Config,
	) (*quic.Conn, error) {
		remote, err := netip.ParseAddrPort(address)
		if err != nil {
			return nil, err
		}
		socket := networkInterface.OpenSocket(remote)
		conn, err := quic.Dial(dialCtx, socket, net.UDPAddrFromAddrPort(remote), tlsConfig, config)
		if err == nil {
			const noError = quic.ApplicationErrorCode(http3.ErrCodeNoError)
			context.AfterFunc(ctx, func() { _ = conn.CloseWithError(noError, "") })
		}
		return conn, err
	}
	return &http.Client{Transport: &http3.Transport{
		Dial:            dial,
		TLSClientConfig: v.TLSConfig,
		QUICConfig:      &quic.Config{InitialPacketSize: udpio.MaxDatagramSize, DisablePathMTUDiscovery: true},
	}}
}
