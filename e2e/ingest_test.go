package e2e

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

const (
	// obsDefaults encodes as OBS does: High profile, B-frames, a GOP of 250 frames, and AAC.
	obsDefaults   = "-c:v libx264 -preset veryfast -profile:v high -c:a aac"
	testPattern   = "-re -f lavfi -i testsrc2=s=320x180:r=30 -re -f lavfi -i sine "
	srtPassphrase = "test passphrase"
)

type ingestProcess struct {
	t *testing.T
	// addresses is indexed by the flag's name.
	addresses map[string]string
	readLog   func() []byte
	command   *exec.Cmd
}

// startIngest runs `liverelay ingest` with every listener, and by default the capacity for one show.
func (c sdkCluster) startIngest(extraArguments ...string) ingestProcess {
	return c.startIngestAt([]string{c.GetGatewayURL()}, extraArguments...)
}

func formatGatewayFlags(gatewayURLs []string) (flags []string) {
	for _, gatewayURL := range gatewayURLs {
		flags = append(flags, "--gateway", gatewayURL)
	}
	return flags
}

func (c sdkCluster) startIngestAt(gatewayURLs []string, extraArguments ...string) ingestProcess {
	testtool.FindProgram(c.t, "ffmpeg")
	// A cluster that never starts reserves the ports, and has the certificate.
	spare := newCluster(c.t, localcluster.Options{})
	certificatePath, err := spare.EnableGatewayTLS()
	requireNoError(c.t, err)
	ingest := ingestProcess{t: c.t, addresses: map[string]string{}}
	arguments := []string{
		"ingest", "--max-shows", "1", "--srt-passphrase", srtPassphrase,
		"--tls-certificate-file", certificatePath, "--tls-key-file", certificatePath,
	}
	arguments = append(arguments, formatGatewayFlags(gatewayURLs)...)
	for index, flag := range []string{"rtmp", "rtmps", "srt", "admin"} {
		ingest.addresses[flag] = spare.Nodes[index].Config.Gossip.Listen.String()
		arguments = append(arguments, "--"+flag, ingest.addresses[flag])
	}
	ingest.command, ingest.readLog = startProcess(c.t, getBinaryPath("liverelay"), append(arguments, extraArguments...)...)
	for _, flag := range []string{"rtmp", "rtmps", "admin"} {
		waitUntil(c.t, func() error {
			conn, err := net.Dial("tcp", ingest.addresses[flag])
			if err != nil {
				return err
			}
			return conn.Close()
		})
	}
	return ingest
}

func (i ingestProcess) startRTMPHost(scheme, inputs, streamKey string) (command *exec.Cmd, readLog func() []byte) {
	arguments := strings.Fields("-v error " + inputs + obsDefaults + " -f flv")
	if scheme == "rtmps" {
		arguments = append(arguments, "-tls_verify", "0")
	}
	url := scheme + "://" + i.addresses[scheme] + "/live/" + streamKey
	return startProcess(i.t, testtool.FindProgram(i.t, "ffmpeg"), append(arguments, url)...)
}

// startSRTHost sends ffmpeg's MPEG-TS with a Go client, because some builds of ffmpeg lack SRT.
func (i ingestProcess) startSRTHost(streamKey, passphrase string) error {
	config := srt.DefaultConfig()
	config.StreamId = streamKey
	config.Passphrase = passphrase
	conn, err := srt.Dial("srt", i.addresses["srt"], config)
	if err != nil {
		return err
	}
	arguments := strings.Fields(testPattern + obsDefaults + " -f mpegts -")
	command := exec.CommandContext(i.t.Context(), testtool.FindProgram(i.t, "ffmpeg"), arguments...)
	command.Stdout = conn
	i.t.Cleanup(func() {
		conn.Close()
		_ = command.Wait()
	})
	return command.Start()
}

func (i ingestProcess) requireRTMPRefusal(streamKey, expectedMessage string) {
	i.t.Helper()
	_, readLog := i.startRTMPHost("rtmp", testPattern, streamKey)
	waitForLogCount(i.t, readLog, expectedMessage, 1)
}

func waitForLogCount(t *testing.T, readLog func() []byte, text string, expectedCount int) {
	t.Helper()
	waitUntil(t, func() error {
		if count := bytes.Count(readLog(), []byte(text)); count < expectedCount {
			return fmt.Errorf("the log has %q %d times, expected %d", text, count, expectedCount)
		}
		return nil
	})
}

func TestIngestPublishesEachProtocolThroughOriginFaults(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, OriginCount: 3, GatewayCount: 1}}
	shortenDrain := func(node *localcluster.Node) { node.Config.Relay.DrainTimeout = time.Second }
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: regions, Configure: shortenDrain}), t}
	ingest := cluster.startIngest()
	var audioCount atomic.Uint64
	viewer, err := client.New(client.Options{
		Bootstrap: cluster.fetchBootstrap(),
		Show:      sdkShow,
		Token:     signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer),
		OnFrame: func(frame client.Frame) {
			if !frame.IsVideo {
				audioCount.Add(1)
			}
		},
	})
	requireNoError(t, err)
	go func() { _ = viewer.Run(t.Context()) }() // A failure shows as missing frames.
	// Four seconds exceed what a previous host or origin has left in any buffer.
	waitForPlayback := func() {
		t.Helper()
		expectedVideoCount := viewer.GetStatistics().VideoFrameCount + 4*30
		expectedAudioCount := audioCount.Load() + 4*50
		waitUntil(t, func() error {
			videoCount := viewer.GetStatistics().VideoFrameCount
			if videoCount < expectedVideoCount || audioCount.Load() < expectedAudioCount {
				return fmt.Errorf("%d video and %d audio frames, expected %d and %d",
					videoCount, audioCount.Load(), expectedVideoCount, expectedAudioCount)
			}
			return nil
		})
	}
	findOrigin := func() *localcluster.Node {
		return cluster.GetNode(cluster.callAdmin(http.MethodGet, "/v1/shows/"+sdkShow, nil).Origin)
	}
	token := signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher)
	streamKey := sdkShow + "?token=" + token

	ingest.startRTMPHost("rtmp", testPattern, streamKey)
	waitForPlayback()
	ingest.requireRTMPRefusal(token, "SHOW?token=JWT")
	ingest.requireRTMPRefusal(sdkShow+"?token="+signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer), "role")
	ingest.requireRTMPRefusal("other?token="+signToken(t, cluster.Cluster, "other", auth.RolePublisher), "no capacity")
	requireResponse(t, http.StatusServiceUnavailable, http.MethodGet, "http://"+ingest.addresses["admin"]+"/readyz", "", "")
	requireContains(t, ingest.startSRTHost(streamKey, ""), "rejected")
	requireContains(t, ingest.startSRTHost(sdkShow+"?token=invalid", srtPassphrase), "rejected")

	findOrigin().Kill()
	waitForPlayback()
	requireNoError(t, findOrigin().Stop(newContext(t)))
	waitForPlayback()

	ingest.startRTMPHost("rtmps", testPattern, streamKey)
	waitForLogCount(t, ingest.readLog, "host disconnected", 1)
	waitForPlayback()
	// The token has just been replaced, so only a new one takes over at once.
	newToken := signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher)
	requireNoError(t, ingest.startSRTHost(sdkShow+"?token="+newToken, srtPassphrase))
	waitForLogCount(t, ingest.readLog, "host disconnected", 2)
	waitForPlayback()
	// A connection with the first key is accepted again, and the show goes on.
	requireNoError(t, ingest.startSRTHost(streamKey, srtPassphrase))
	waitForLogCount(t, ingest.readLog, "host connected", 4)
	waitForPlayback()
	if count := bytes.Count(ingest.readLog(), []byte("host disconnected")); count != 2 {
		t.Errorf("%d encoders were disconnected, expected the replaced token to wait", count)
	}
	for _, secret := range []string{token, newToken} {
		if bytes.Contains(ingest.readLog(), []byte(secret[len(secret)-20:])) {
			t.Error("the log has the token")
		}
	}
}
