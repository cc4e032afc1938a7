package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/liverelay/liverelay/internal/native/control"
)

// FetchBootstrap downloads and validates the bootstrap document of the gateway at gatewayURL.
// If httpClient has a Transport, set its HTTP2.SendPingTimeout, so that it closes the connection to a dead gateway.
func FetchBootstrap(ctx context.Context, httpClient *http.Client, gatewayURL string) ([]byte, error) {
	request, err := newGatewayRequest(ctx, http.MethodGet, gatewayURL, "/v1/bootstrap")
	if err != nil {
		return nil, err
	}
	return fetchDocument(httpClient, request, control.ParseBootstrap)
}

// orderRegions moves the region named home to the front, unless home is empty.
func orderRegions(regions []control.Region, home string) ([]control.Region, error) {
	names := listRegionNames(regions)
	index := slices.Index(names, cmp.Or(home, names[0]))
	if index < 0 {
		return nil, fmt.Errorf("region is %q, expected one of %q", home, names)
	}
	return slices.Concat(regions[index:index+1], regions[:index], regions[index+1:]), nil
}

func listRegionNames(regions []control.Region) (names []string) {
	for _, region := range regions {
		names = append(names, region.Name)
	}
	return names
}
