package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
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
	c.removeSigningKey()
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

func TestSessionsOfEveryKindOutlastAKeyReplacementAndNotTheRemoval(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 2, GatewayCount: 1}}
	c := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	c.startClient("publish", auth.RolePublisher)
	resumed := c.playAsSubject("unexpired")
	firstRelay := resumed.GetStatistics().Relay
	c.callAdmin(http.MethodPost, "/v1/nodes/"+c.findRelay(firstRelay).Name+"/drain", nil)
	waitUntil(t, func() error {
		if resumed.waitForFrames().Relay == firstRelay {
			return errors.New("the viewer has not moved")
		}
		return nil
	})
	waitForSessionCount := func(query string, expected int) {
		t.Helper()
		waitUntil(t, func() error {
			sessions, clientCount := c.callAdmin(http.MethodGet, "/v1/sessions"+query, nil).Sessions, 0
			for _, session := range sessions {
				if session.Kind != "relay" { // That link exists if the drained relay is the origin.
					clientCount++
				}
			}
			if clientCount != expected {
				return fmt.Errorf("sessions = %+v, expected %d", sessions, expected)
			}
			return nil
		})
	}
	expiry := time.Now().Add(15 * time.Second)
	shortToken, err := c.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, Subject: "expired", ExpiresAt: expiry})
	requireNoError(t, err)
	c.runViewer(shortToken)
	for _, token := range []string{shortToken, resumed.token} {
		keepSessionOpen(t, c.preparePassJoin(c.fetchPass(sdkShow, token)))
		startPionViewer(t, signaling.BuildEndpointURL(c.GetGatewayURL(), sdkShow, signaling.WHEP), token, webrtc.NetworkTypeUDP4)
	}
	waitForSessionCount("?subject=unexpired", 3)
	c.addSigningKey()
	time.Sleep(max(time.Until(expiry), 5*time.Second)) // A removal takes effect within 5 s.
	waitForSessionCount("", 7)
	waitForSessionCount("?subject=expired", 3)
	c.removeSigningKey()
	waitForSessionCount("", 0)
}

// keepSessionOpen connects session, and runs it until the relay closes it or the test ends.
func keepSessionOpen(t *testing.T, session *signaling.Session) {
	conn, err := udpio.Listen(udpio.Options{})
	requireNoError(t, err)
	config := session.PeerConfig
	config.Wake, config.Endpoint = conn.Wake, rtpmedia.NewReceiver(time.Now(), session.Parameters, cancellingSink(func() {}))
	go func() {
		defer conn.Close()
		_ = udpio.Drive(t.Context(), conn, peer.New(time.Now(), config))
	}()
}
