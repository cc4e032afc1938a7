package client

import (
	"context"
	"errors"
	"net/http"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/support/hedge"
)

// Gateways fetches documents from the first working one of several gateways, so that viewers can start while a whole
// region is dead. It remembers which gateways have failed, so keep one for the life of the app or the backend. It is
// safe for concurrent use.
type Gateways struct {
	httpClient *http.Client
	servers    []*hedge.Server[string]
}

// NewGateways takes the gateways' URLs, the nearest first. httpClient is as for FetchBootstrap.
func NewGateways(httpClient *http.Client, gatewayURLs ...string) (*Gateways, error) {
	if len(gatewayURLs) == 0 {
		return nil, errors.New("got no gateway URL, expected at least one")
	}
	g := &Gateways{httpClient: httpClient}
	for _, gatewayURL := range gatewayURLs {
		if _, err := newGatewayRequest(context.Background(), http.MethodGet, gatewayURL, ""); err != nil {
			return nil, err
		}
		g.servers = append(g.servers, &hedge.Server[string]{Target: gatewayURL})
	}
	return g, nil
}

// FetchBootstrap is like the function of that name. It suits Options.RefreshBootstrap.
func (g *Gateways) FetchBootstrap(ctx context.Context) ([]byte, error) {
	return hedge.Call(ctx, g.servers, func(ctx context.Context, gatewayURL string) ([]byte, error) {
		return FetchBootstrap(ctx, g.httpClient, gatewayURL)
	})
}

// FetchPass is like the function of that name. The pass is for the region of the gateway that has answered.
func (g *Gateways) FetchPass(ctx context.Context, show, token string) ([]byte, error) {
	if err := ids.ValidateShowName(show); err != nil {
		return nil, err
	}
	return hedge.Call(ctx, g.servers, func(ctx context.Context, gatewayURL string) ([]byte, error) {
		return FetchPass(ctx, g.httpClient, gatewayURL, show, token)
	})
}
