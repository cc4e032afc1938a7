package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestIngestHostOutlivesItsTokenButNotARevocation(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, OriginCount: 2, GatewayCount: 1}}
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	ingest := cluster.startIngest()
	expiry := time.Now().Add(4 * time.Second)
	// The token exceeds SRT's stream ID.
	token, err := cluster.Signer.SignToken(auth.Claims{
		Show: sdkShow, Role: auth.RolePublisher, Subject: strings.Repeat("s", 400), ExpiresAt: expiry,
	})
	requireNoError(t, err)
	keyURL := cluster.GetGatewayURL() + "/v1/shows/" + sdkShow + "/stream-keys"
	_, body := requireResponse(t, http.StatusOK, http.MethodPost, keyURL, token, "")
	var response map[string]string
	requireNoError(t, json.Unmarshal([]byte(body), &response))
	requireNoError(t, ingest.startSRTHost(response["stream_key"], srtPassphrase))

	origin := cluster.waitForOrigin("")
	time.Sleep(time.Until(expiry))
	requireContains(t, ingest.startSRTHost(response["stream_key"], srtPassphrase), "rejected")
	cluster.GetNode(origin).Kill()
	secondOrigin := cluster.GetNode(cluster.waitForOrigin(origin))
	viewer := cluster.playAsSubject("viewer")
	requireNoError(t, secondOrigin.Pause())
	time.Sleep(1500 * time.Millisecond) // The ingest server starts to reconnect.
	requireNoError(t, secondOrigin.Resume())
	viewer.waitForFrames()

	cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"token": token})
	waitForLogCount(t, ingest.readLog, "host disconnected", 1)
	requireContains(t, string(ingest.readLog()), "revoked")
}

// waitForOrigin returns the name of the show's origin, once that differs from previous.
func (c sdkCluster) waitForOrigin(previous string) string {
	var show adminResponse
	waitUntil(c.t, func() error {
		body, err := c.GetNode("gateway-1").CallAdmin(c.t.Context(), http.MethodGet, "/v1/shows/"+sdkShow, nil)
		if err != nil || json.Unmarshal(body, &show) != nil || show.Origin == "" || show.Origin == previous {
			return fmt.Errorf("the show is %s, expected an origin other than %q: %w", body, previous, err)
		}
		return nil
	})
	return show.Origin
}

func TestIngestServesAStandbyBesideSilentConnectionsAndDrains(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}}
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	ingest := cluster.startIngest("--max-shows", "3", "--drain-timeout", "10m")
	for range 300 {
		conn, err := net.Dial("tcp", ingest.addresses["rtmp"])
		requireNoError(t, err)
		defer conn.Close()
	}
	streamKey := sdkShow + "?token=" + signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher)
	mainHost, _ := ingest.startRTMPHost("rtmp", testPattern, streamKey)
	cluster.waitForOrigin("")
	standbyHost, _ := ingest.startRTMPHost("rtmp", testPattern, streamKey+"&standby=true")
	waitForLogCount(t, ingest.readLog, "host connected", 2)

	startProcess(t, testtool.FindProgram(t, "/usr/bin/ffmpeg"),
		strings.Fields(testPattern+"-f mpegts srt://"+ingest.addresses["srt"]+"?transtype=file")...)
	waitForLogCount(t, ingest.readLog, "refused an SRT handshake", 1)

	requireNoError(t, ingest.command.Process.Signal(syscall.SIGTERM))
	waitForLogCount(t, ingest.readLog, "ingest drains", 1)
	requireResponse(t, http.StatusServiceUnavailable, http.MethodGet, "http://"+ingest.addresses["admin"]+"/readyz", "", "")
	ingest.requireRTMPRefusal("other?token="+signToken(t, cluster.Cluster, "other", auth.RolePublisher), "is stopping")
	if bytes.Contains(ingest.readLog(), []byte("host disconnected")) {
		t.Fatal("the standby or the drain has disconnected a host")
	}
	requireNoError(t, mainHost.Process.Kill())
	waitForLogCount(t, func() []byte { return []byte(cluster.GetNode("relay-1").ReadLogTail(30)) },
		"standby feed takes over", 1)
	requireNoError(t, standbyHost.Process.Kill())
	requireNoError(t, ingest.command.Wait())
}

func TestIngestRefusesToStartWithUnusableSettings(t *testing.T) {
	t.Parallel()
	for arguments, expectedMessage := range map[string]string{
		"--ffmpeg true":           "is not ffmpeg 5.1 or later",
		"--ffmpeg false":          "is not ffmpeg 5.1 or later",
		"--srt-passphrase secret": "has 6 bytes, expected 10 to 80",
		"--renditions 720p":       "expected PIXELS:KBPS",
	} {
		_, stderr, err := runCommand(t,
			strings.Fields("ingest --gateway http://gateway.invalid --srt 127.0.0.1:0 "+arguments)...)
		if err == nil || !strings.Contains(stderr, expectedMessage) {
			t.Errorf("%s: err = %v with %q, expected a failure with %q", arguments, err, stderr, expectedMessage)
		}
	}
}
