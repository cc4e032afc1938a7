package client

import (
	"context"
	"net/http"

	"github.com/liverelay/liverelay/internal/native/control"
)

// FetchPass exchanges a viewer token for a pass at the gateway at gatewayURL. The result is for Options.Pass, and is
// as secret as the token. A backend that calls it must put the viewer's address into the token's ip claim.
func FetchPass(ctx context.Context, httpClient *http.Client, gatewayURL, show, token string) ([]byte, error) {
	if err := control.ValidateShowName(show); err != nil {
		return nil, err
	}
	request, err := newGatewayRequest(ctx, http.MethodPost, gatewayURL, "/v1/shows/"+show+"/passes")
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	return fetchDocument(httpClient, request, control.ParsePassDocument)
}
