package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestPassesEndWithTheirTokensSigningKey(t *testing.T) {
	t.Parallel()
	c, _ := startSingleRelay(t, nil)
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	document := c.fetchPass(sdkShow, token)
	_, passText := requireResponse(t, http.StatusOK, "POST", c.GetGatewayURL()+sdkShowPath+"/passes", token, "")
	if !receivesFrame(t, c.preparePassJoin(document), waitTimeout) {
		t.Fatal("the pass started no session")
	}
	otherKeys := auth.KeyDirectory(t.TempDir())
	_, err := otherKeys.GenerateKeys([]string{localcluster.DefaultRegion})
	requireNoError(t, err)
	requireNoError(t, os.Rename(otherKeys.GetTokenPublicKeyPath(), c.Keys.GetTokenPublicKeyPath()))
	bootstrap := c.fetchBootstrap()
	waitUntil(t, func() error {
		viewer, err := client.New(client.Options{
			Bootstrap: bootstrap, Show: sdkShow, Token: token, Pass: []byte(passText), OnVideo: func(client.VideoFrame) {},
		})
		requireNoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if err := viewer.Run(ctx); !errors.Is(err, client.ErrUnauthorized) {
			return fmt.Errorf("the viewer ended with %w, expected ErrUnauthorized", err)
		}
		return nil
	})
	if receivesFrame(t, c.preparePassJoin(document), time.Second) {
		t.Error("a browser's pass gave media after its key's removal")
	}
}
