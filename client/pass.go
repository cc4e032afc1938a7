package client

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
)

// FetchPass exchanges a viewer token for a pass at the gateway at gatewayURL. The result is for Options.Pass, and is
// as secret as the token. A backend that calls it must put the viewer's address into the token's ip claim.
// If httpClient has a Transport, set its HTTP2.SendPingTimeout, so that it closes the connection to a dead gateway.
func FetchPass(ctx context.Context, httpClient *http.Client, gatewayURL, show, token string) ([]byte, error) {
	if err := ids.ValidateShowName(show); err != nil {
		return nil, err
	}
	token, err := cleanToken(token)
	if err != nil {
		return nil, err
	}
	request, err := newGatewayRequest(ctx, http.MethodPost, gatewayURL, "/v1/shows/"+show+"/passes")
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	return fetchDocument(httpClient, request, control.ParsePassDocument)
}

// history lets each Viewer of the process start from what the earlier ones have measured.
var history viewer.History

// parsePass returns Options.Pass if it is usable in one of the regions with regionNames, and nil without one.
func (o *Options) parsePass(regionNames []string) (*control.PassDocument, error) {
	if len(o.Pass) == 0 {
		return nil, nil
	}
	pass, err := control.ParsePassDocument(o.Pass)
	if err == nil && (pass.Show != o.Show || !slices.Contains(regionNames, pass.Region)) {
		return nil, fmt.Errorf("pass is for show %q in region %q, expected show %q in one of the regions %q",
			pass.Show, pass.Region, o.Show, regionNames)
	}
	return pass, err
}

// identifyNetwork tells history the local address from which the system reaches relay. It sends nothing.
func identifyNetwork(relay netip.AddrPort) {
	if conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(relay)); err == nil {
		history.SetNetwork(conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr())
		_ = conn.Close()
	}
}
