package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/node/config"
)

func TestStoresKeepRevocationsUntilThePlayingTokensExpire(t *testing.T) {
	t.Parallel()
	cluster, _ := startSingleRelay(t, nil)
	expiry := time.Now().Add(2 * revocation.DefaultLifetime)
	viewers := map[string]*runningViewer{}
	for _, subject := range []string{"session", "subject", "show"} {
		token, err := cluster.Signer.SignToken(
			auth.Claims{Show: sdkShow, Role: auth.RoleViewer, Subject: subject, ExpiresAt: expiry})
		requireNoError(t, err)
		viewers[subject] = cluster.runViewer(token)
		viewers[subject].waitForFrames()
	}
	session := cluster.callAdmin(http.MethodGet, "/v1/sessions?subject=session", nil).Sessions[0]
	cluster.callAdmin(http.MethodDelete, "/v1/sessions/"+session.ID, nil)
	viewers["session"].waitForError(client.ErrRevoked)
	cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"subject": "subject"})
	viewers["subject"].waitForError(client.ErrRevoked)
	cluster.callAdmin(http.MethodPost, "/v1/shows/"+sdkShow+"/end", nil)
	viewers["show"].waitForError(client.ErrShowEnded)

	directory := cluster.ListNodes(config.RoleStore, "")[0].Config.Store.Directory
	waitUntil(t, func() error {
		content, err := os.ReadFile(filepath.Join(directory, "revocations", "revocations.log"))
		requireNoError(t, err)
		keptKinds := map[revocation.Kind]bool{}
		for line := range bytes.Lines(content) {
			var entry revocation.Entry
			if json.Unmarshal(line, &entry) == nil && entry.Expiry >= expiry.Unix() {
				keptKinds[entry.Kind] = true
			}
		}
		if len(keptKinds) != len(viewers) {
			return fmt.Errorf("the store keeps %v until the tokens expire, expected all three kinds", keptKinds)
		}
		return nil
	})
}
