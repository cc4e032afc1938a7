package mobile

import (
	"context"
	"strings"

	"github.com/liverelay/liverelay/client"
)

// Gateways is client.Gateways. Its methods block for up to 10 s.
type Gateways struct {
	gateways *client.Gateways
}

// NewGateways takes the gateways' URLs, separated by spaces and the nearest first.
func NewGateways(gatewayURLs string) (*Gateways, error) {
	gateways, err := client.NewGateways(newHTTPClient(), strings.Fields(gatewayURLs)...)
	if err != nil {
		return nil, err
	}
	return &Gateways{gateways}, nil
}

// FetchBootstrap downloads the bootstrap document.
func (g *Gateways) FetchBootstrap() (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	document, err := g.gateways.FetchBootstrap(ctx)
	return string(document), err
}

// FetchPass exchanges a viewer token for a pass.
func (g *Gateways) FetchPass(show, token string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	document, err := g.gateways.FetchPass(ctx, show, token)
	return string(document), err
}
