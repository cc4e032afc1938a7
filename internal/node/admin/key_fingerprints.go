package admin

import (
	"context"
	"net/http"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

const keyFingerprintsPath = "/v1/admin/key-fingerprints"

// RegisterKeyFingerprints serves FetchKeyFingerprints on the node RPC server.
func RegisterKeyFingerprints(mux *http.ServeMux, keyring *auth.Keyring) {
	rpc.Handle(mux, keyFingerprintsPath, func(context.Context, struct{}) (auth.SecretFingerprints, error) {
		return keyring.ComputeSecretFingerprints(), nil
	})
}

// FetchKeyFingerprints asks the node with the given node RPC address.
func FetchKeyFingerprints(ctx context.Context, client *rpc.Client, address string) (auth.SecretFingerprints, error) {
	return rpc.Call[struct{}, auth.SecretFingerprints](ctx, client, address, keyFingerprintsPath, struct{}{})
}
