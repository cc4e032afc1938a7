package e2e

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media/h264"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

const sdkShow = "sdk-show"

// sdkCluster has 3 relays for viewers, and an origin to which the demo clip is published.
type sdkCluster struct {
	*localcluster.Cluster
	t *testing.T
}

func startSDKCluster(t *testing.T, configure func(*localcluster.Node)) sdkCluster {
	t.Helper()
	c := sdkCluster{startCluster(t, localcluster.Options{
		Regions:   []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 3, OriginCount: 1, GatewayCount: 1}},
		Configure: configure,
	}), t}
	c.startClient("publish", auth.RolePublisher)
	return c
}

// startClient runs a liverelay command for the show until the test ends.
func (c sdkCluster) startClient(name string, role auth.Role, arguments ...string) (command *exec.Cmd, readLog func() []byte) {
	arguments = append([]string{name, "--gateway", c.GetGatewayURL(), "--show", sdkShow, "--token", signToken(c.t, c.Cluster, sdkShow, role)}, arguments...)
	return startProcess(c.t, getBinaryPath("liverelay"), arguments...)
}

func (c sdkCluster) findRelay(address netip.AddrPort) *localcluster.Node {
	for _, node := range c.ListNodes(config.RoleRelay, "") {
		if node.Config.Relay.Listen.AddrPort == address {
			return node
		}
	}
	c.t.Fatalf("no relay listens on %s", address)
	return nil
}

// appendSlices appends the slices of an Annex B stream, without the units that a relay may add or remove.
func appendSlices(slices, annexB []byte) (result []byte, frameCount int) {
	for unit := range h264.SplitNALUnits(annexB) {
		if nalType, startsPicture := h264.InspectPayload(unit); nalType == h264.NALSlice || nalType == h264.NALIDR {
			slices = append(slices, unit...)
			if startsPicture {
				frameCount++
			}
		}
	}
	return slices, frameCount
}

// isContiguousDemo reports whether annexB has consecutive frames of the looped demo clip.
func isContiguousDemo(annexB []byte) bool {
	demo, startTime := source.NewDemo(), time.Now()
	demo.Restart(startTime)
	var reference []byte
	for frame, _ := demo.ReadFrame(startTime); frame != nil; frame, _ = demo.ReadFrame(startTime.Add(2 * waitTimeout)) {
		if frame.Track.IsVideo() {
			reference, _ = appendSlices(reference, frame.Data)
		}
	}
	slices, _ := appendSlices(nil, annexB)
	return bytes.Contains(reference, slices)
}

func TestWatchOutputSurvivesFaults(t *testing.T) {
	t.Parallel()
	ffmpeg := testtool.FindProgram(t, "ffmpeg")
	cluster := startSDKCluster(t, nil)
	outputPath := filepath.Join(t.TempDir(), "output.h264")
	watch, readLog := cluster.startClient("watch", auth.RoleViewer, "--output", outputPath)
	var output []byte
	waitForFrames := func(count int) {
		offset := len(output)
		waitUntil(t, func() error {
			output, _ = os.ReadFile(outputPath)
			if _, frameCount := appendSlices(nil, output[offset:]); frameCount < count {
				return fmt.Errorf("watch wrote %d frames, expected %d", frameCount, count)
			}
			return nil
		})
	}
	// waitForRelay returns the relay of the latest connection, once the log has a new line of kind.
	logOffset := 0
	waitForRelay := func(kind string) *localcluster.Node {
		waitUntil(t, func() error {
			if !bytes.Contains(readLog()[logOffset:], []byte("msg="+kind)) {
				return fmt.Errorf("watch logged no %s", kind)
			}
			return nil
		})
		waitForFrames(60)
		log := readLog()
		logOffset = len(log)
		matches := regexp.MustCompile(`msg=(?:join|restart|resume) relay=(\S+).* duration=`).FindAllSubmatch(log, -1)
		return cluster.findRelay(netip.MustParseAddrPort(string(matches[len(matches)-1][1])))
	}

	// A join starts at the cached keyframe, and may skip once to the next keyframe to reach the live edge.
	waitForRelay("join")
	waitForFrames(30)
	faultOffset := len(output)

	requireNoError(t, watch.Process.Signal(syscall.SIGUSR1))
	relay := waitForRelay("restart")
	requireNoError(t, relay.WaitForMetric(newContext(t), "liverelay_restarts_total", 1))

	cluster.GetNode("store-1").Kill()
	relay.Kill()
	relay = waitForRelay("resume")

	requireNoError(t, relay.Stop(newContext(t)))
	relay = waitForRelay("resume")

	requireNoError(t, watch.Process.Signal(syscall.SIGINT))
	requireNoError(t, watch.Wait())
	requireNoError(t, relay.WaitForMetric(newContext(t), "liverelay_viewers", 0))
	if log := readLog(); bytes.Count(log, []byte("msg=join")) != 1 || !bytes.Contains(log, []byte("reason=drain")) {
		t.Error("expected one full handshake and a drain notice")
	}
	waitForFrames(0)
	if !isContiguousDemo(output[faultOffset:]) {
		t.Error("the output misses or alters a frame of the demo clip")
	}
	messages, err := exec.CommandContext(newContext(t), ffmpeg, "-v", "error", "-xerror", "-err_detect", "explode",
		"-i", outputPath, "-f", "null", "-").CombinedOutput()
	if err != nil || len(messages) > 0 {
		t.Errorf("ffmpeg: %v\n%s", err, messages)
	}
}

func TestWatchReportsErrors(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	for expected, token := range map[string]string{
		"not a valid viewer token": signToken(t, cluster, "another-show", auth.RoleViewer),
		`is show "idle" live?`:     signToken(t, cluster, "idle", auth.RoleViewer),
	} {
		_, stderr, err := runCommand(t, "watch", "--gateway", cluster.GetGatewayURL(), "--show", "idle", "--token", token, "--duration", "3s")
		if err == nil || !strings.Contains(stderr, expected) {
			t.Errorf("err = %v, stderr = %q, expected %q", err, stderr, expected)
		}
	}
}
