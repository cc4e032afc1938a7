package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/egress/storage"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/support/periodic"
	"github.com/liverelay/liverelay/internal/webhook"
)

// Polling also notices the symbolic link swap by which Kubernetes updates a mounted Secret.
const keyReloadInterval = time.Second

// Credentials holds the key material that a node's configuration names.
type Credentials struct {
	Keyring    *auth.Keyring
	Verifier   *auth.TokenVerifier // nil on a store.
	AdminToken string              // Empty if the admin API is disabled.

	backendToken, readToken string
	webhookSecrets          webhook.Secrets
	gatewayCertificate      atomic.Pointer[certificateChain] // nil except on a gateway or an egress server with TLS.
	certificateFiles        certificateFiles
	s3Key                   storage.S3Key
}

// LoadCredentials reads and checks every key file that the role needs.
func LoadCredentials(role config.Role, configuration *config.Config, logger *slog.Logger) (_ *Credentials, err error) {
	var credentials Credentials
	if credentials.Keyring, err = auth.LoadKeyring(configuration.Node.KeyFile); err != nil {
		return nil, fmt.Errorf("node.key_file: %w", err)
	}
	if region := credentials.Keyring.GetRegion(); region != configuration.Node.Region {
		return nil, fmt.Errorf("node.key_file belongs to region %q, but node.region is %q", region, configuration.Node.Region)
	}
	keysByToken := map[string]string{}
	for _, file := range []struct {
		key, path string
		token     *string
	}{
		{"admin.token_file", configuration.Admin.TokenFile, &credentials.AdminToken},
		{"admin.backend_token_file", configuration.Admin.BackendTokenFile, &credentials.backendToken},
		{"admin.read_token_file", configuration.Admin.ReadTokenFile, &credentials.readToken},
	} {
		if file.path == "" {
			continue
		}
		if *file.token, err = auth.LoadAdminToken(file.path); err != nil {
			return nil, fmt.Errorf("%s: %w", file.key, err)
		}
		if otherKey, isUsed := keysByToken[*file.token]; isUsed {
			return nil, fmt.Errorf("%s has the token of %s, expected another", file.key, otherKey)
		}
		keysByToken[*file.token] = file.key
	}
	if path := configuration.Gateway.WebhookSecretFile; role == config.RoleGateway && path != "" {
		if credentials.webhookSecrets, err = webhook.LoadSecrets(path); err != nil {
			return nil, fmt.Errorf("gateway.webhook_secret_file: %w", err)
		}
	}
	if role != config.RoleStore {
		if credentials.Verifier, err = loadVerifier(configuration.Tokens, logger); err != nil {
			return nil, err
		}
	}
	if role == config.RoleGateway && !configuration.Gateway.PlainHTTP {
		if err := credentials.loadGatewayCertificate(configuration.Gateway); err != nil {
			return nil, err
		}
	}
	if role == config.RoleEgress {
		if err := credentials.loadEgressCredentials(configuration.Egress); err != nil {
			return nil, err
		}
	}
	return &credentials, nil
}

func loadVerifier(tokens config.Tokens, logger *slog.Logger) (_ *auth.TokenVerifier, err error) {
	options := auth.VerifierOptions{JWKSURL: tokens.JWKSURL, Issuer: tokens.Issuer, Audience: tokens.Audience, Logger: logger}
	if tokens.PublicKeyFile != "" {
		if options.PublicKeys, err = auth.LoadTokenPublicKeys(tokens.PublicKeyFile); err != nil {
			return nil, fmt.Errorf("tokens.public_key_file: %w", err)
		}
	}
	return auth.NewTokenVerifier(options)
}

func (n *node) startKeyTasks() {
	if n.Verifier != nil {
		n.startLoop(n.Verifier.Run)
	}
	failures := promauto.With(n.metrics).NewCounter(prometheus.CounterOpts{
		Name: "liverelay_key_reload_failures_total", Help: "Failed attempts to reload the key files.",
	})
	n.startLoop(func(ctx context.Context) {
		var previousErr error
		periodic.Run(ctx, keyReloadInterval, func() {
			err := n.reloadKeys()
			if err != nil {
				failures.Inc()
				if previousErr == nil {
					n.logger.Error("key reload failed; the previous keys stay in use", "error", err)
				}
			}
			previousErr = err
		})
	})
}

func (n *node) reloadKeys() error {
	changed, err := n.Keyring.Reload(n.config.Node.KeyFile)
	if changed {
		n.logger.Info("region keys reloaded", "revision", n.Keyring.GetRevision())
	}
	if path := n.config.Tokens.PublicKeyFile; n.Verifier != nil && path != "" {
		keys, loadErr := auth.LoadTokenPublicKeys(path)
		if loadErr == nil {
			loadErr = n.Verifier.SetPublicKeys(keys)
		}
		err = errors.Join(err, loadErr)
	}
	if n.gatewayCertificate.Load() != nil {
		err = errors.Join(err, n.certificateFiles.loadChain(&n.gatewayCertificate))
	}
	return err
}
