package dev

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/fileio"
)

// configureBackend gives the gateway the settings of docs/backend.md.
func (e *environment) configureBackend() error {
	tokenPath, tokenErr := e.ensureSecret("backend.token", "")
	secretPath, secretErr := e.ensureSecret("webhook.secret", "whsec_")
	settings := e.getGateway().Config
	settings.Admin.BackendTokenFile = tokenPath
	if e.WebhookURL != "" {
		settings.Gateway.WebhookURL, settings.Gateway.WebhookSecretFile = e.WebhookURL, secretPath
	}
	return errors.Join(tokenErr, secretErr)
}

func (e *environment) getGateway() *localcluster.Node {
	return e.cluster.ListNodes(config.RoleGateway, "")[0]
}

// ensureSecret creates the file name in the state directory, unless an earlier run has.
func (e *environment) ensureSecret(name, prefix string) (path string, err error) {
	if path, err = filepath.Abs(filepath.Join(e.StateDirectory, name)); err != nil {
		return "", err
	}
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return path, err
	}
	secret := make([]byte, 33) // A multiple of 3 needs no padding.
	rand.Read(secret)
	return path, fileio.WriteAtomically(path, []byte(prefix+base64.StdEncoding.EncodeToString(secret)+"\n"), 0o600)
}
