package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestWatchSucceedsAtTheEndOfItsShow(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	earlierToken := signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)
	watch, readLog := cluster.startClient("watch", auth.RoleViewer)
	waitUntil(t, func() error {
		if !bytes.Contains(readLog(), []byte("msg=first_frame")) {
			return fmt.Errorf("watch logged no first frame: %s", readLog())
		}
		return nil
	})
	cluster.callAdmin(http.MethodPost, sdkShowPath+"/end", nil)
	requireNoError(t, watch.Wait())
	requireContains(t, string(readLog()), "msg=show_ended", "msg=summary")
	requireContains(t, requireCommandFailure(t, "watch", "--gateway", cluster.GetGatewayURL(), "--show", sdkShow, "--token", earlierToken), "ended")
}

func TestWatchPipesBothTracksAsMPEGTS(t *testing.T) {
	t.Parallel()
	ffprobe := testtool.FindProgram(t, "ffprobe")
	cluster := startSDKCluster(t, nil)
	output, stderr, err := runCommand(t, "watch", "--gateway", cluster.GetGatewayURL(), "--show", sdkShow,
		"--token", signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer), "--duration", "5s", "--output", "-", "--format", "mpegts")
	if err != nil {
		t.Fatalf("watch: %v: %s", err, stderr)
	}
	probe := exec.CommandContext(newContext(t), ffprobe, "-v", "error", "-show_entries", "frame=media_type", "-of", "csv", "-f", "mpegts", "-")
	probe.Stdin = strings.NewReader(output)
	frames, err := probe.Output()
	requireNoError(t, err)
	requireContains(t, string(frames), "frame,video", "frame,audio")
}

func TestDoctorCausesNoWarningAtAnyNode(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, localcluster.Options{})
	_, err := cluster.EnableGatewayTLS()
	requireNoError(t, err)
	requireNoError(t, cluster.Start(newContext(t)))
	readLog := func(node *localcluster.Node) string {
		log, err := os.ReadFile(node.GetLogPath())
		requireNoError(t, err)
		return string(log)
	}
	logOffsets := map[string]int{}
	for _, node := range cluster.Nodes {
		logOffsets[node.Name] = len(readLog(node))
	}
	for _, node := range cluster.Nodes {
		requireCommand(t, "doctor", "--role", string(node.Role), "--config", node.GetConfigPath())
	}
	for _, node := range cluster.Nodes {
		if log := readLog(node)[logOffsets[node.Name]:]; strings.Contains(log, "WARN") || strings.Contains(log, "ERROR") {
			t.Errorf("%s logged a warning or an error:\n%s", node.Name, log)
		}
	}
}
