package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/liverelay/liverelay/internal/native/control"
)

const maxBootstrapSize = 1 << 20

// FetchBootstrap downloads and validates the bootstrap document of the gateway at gatewayURL.
func FetchBootstrap(ctx context.Context, httpClient *http.Client, gatewayURL string) ([]byte, error) {
	url := strings.TrimRight(gatewayURL, "/") + "/v1/bootstrap"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil || request.URL.Host == "" {
		return nil, fmt.Errorf("gateway URL is %q, expected https://HOST[:PORT] or http://HOST[:PORT]", gatewayURL)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	document, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxBootstrapSize))
	if err == nil {
		_, err = control.ParseBootstrap(document)
	}
	if err != nil {
		return nil, fmt.Errorf("GET %s: %w", url, err)
	}
	return document, nil
}

// orderRegions moves the region named home to the front.
func orderRegions(regions []control.Region, home string) ([]control.Region, error) {
	var names []string
	for index, region := range regions {
		if home == "" || region.Name == home {
			return slices.Concat(regions[index:index+1], regions[:index], regions[index+1:]), nil
		}
		names = append(names, region.Name)
	}
	return nil, fmt.Errorf("region is %q, expected one of %q", home, names)
}
