package admin

import (
	"context"
	"errors"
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

// FetchKeyFingerprints returns nil and no error for a node whose version does not report them.
func FetchKeyFingerprints(ctx context.Context, client *rpc.Client, address string) (*auth.SecretFingerprints, error) {
	fingerprints, err := rpc.Call[struct{}, *auth.SecretFingerprints](ctx, client, address, keyFingerprintsPath, struct{}{})
	if rpcError, ok := errors.AsType[*rpc.Error](err); ok && rpcError.Status == http.StatusNotFound {
		return nil, nil
	}
	return fingerprints, err
}
