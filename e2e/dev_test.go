package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// devProcess is a running `liverelay dev`. Its fields repeat the public format of cluster.json.
type devProcess struct {
	GatewayURL string `json:"gateway_url"`
	PlayerURL  string `json:"player_url"`
	StatusURL  string `json:"status_url"`
	EgressURL  string `json:"egress_url"`
	Nodes      []struct {
		Name     string      `json:"name"`
		Role     config.Role `json:"role"`
		PID      int         `json:"pid"`
		AdminURL string      `json:"admin_url"`
	} `json:"nodes"`

	t                 *testing.T
	command           *exec.Cmd
	directory, output string
}

func startDev(t *testing.T, directory string) *devProcess {
	dev := &devProcess{t: t, directory: directory}
	var readLog func() []byte
	dev.command, readLog = startProcess(t, getBinaryPath("liverelay"), "dev", "--state-dir", directory)
	waitUntil(t, func() error {
		text, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		if err == nil {
			requireNoError(t, json.Unmarshal(text, dev))
		}
		return err
	})
	dev.output = string(readLog())
	return dev
}

func (d *devProcess) watchShow(show string) {
	token := requireCommand(d.t, "token", "--key", filepath.Join(d.directory, "token.key"), "--show", show, "--role", "viewer")
	waitUntil(d.t, func() error {
		video, stderr, err := runCommand(d.t, "watch", "--gateway", d.GatewayURL, "--show", show, "--token", token, "--duration", "1s", "--output", "-")
		if _, frameCount := appendSlices(nil, []byte(video)); err != nil || frameCount < 10 {
			return fmt.Errorf("watch wrote %d frames: %s", frameCount, stderr)
		}
		return nil
	})
}

// waitForChildrenToExit checks ports, because an orphaned process remains a zombie if nothing reaps it.
func (d *devProcess) waitForChildrenToExit() {
	for _, node := range d.Nodes {
		waitUntil(d.t, func() error {
			listener, err := net.Listen("tcp", strings.TrimPrefix(node.AdminURL, "http://"))
			if err == nil {
				listener.Close()
			}
			return err
		})
	}
}

func TestDevLifeCycle(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "state [1] #é")
	dev := startDev(t, directory)
	requireContains(t, dev.PlayerURL, dev.GatewayURL, "show=demo")
	requireContains(t, dev.output, dev.PlayerURL)
	requireContains(t, requireCommandFailure(t, "dev", "--state-dir", directory), "in use")
	roleCounts := map[config.Role]int{}
	for _, node := range dev.Nodes {
		if roleCounts[node.Role]++; node.Name == "relay-1" || node.Name == "relay-2" || node.Name == "store-1" {
			requireNoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		}
	}
	requireContains(t, roleCounts, "gateway:1 relay:3 store:3]")
	dev.watchShow("demo")

	requireNoError(t, dev.command.Process.Signal(syscall.SIGINT))
	requireNoError(t, dev.command.Wait())
	dev.waitForChildrenToExit()
	if _, err := os.Stat(filepath.Join(directory, "cluster.json")); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("cluster.json after the exit: err = %v, expected no file", err)
	}

	dev = startDev(t, directory)
	requireNoError(t, dev.command.Process.Kill())
	dev.waitForChildrenToExit()
}

func TestDevPrintsAWorkingFFmpegCommand(t *testing.T) {
	t.Parallel()
	ffmpeg := testtool.FindProgram(t, "ffmpeg")
	dev := startDev(t, t.TempDir())
	arguments := strings.Fields(regexp.MustCompile(`ffmpeg -re .*`).FindString(dev.output))
	requireContains(t, arguments, dev.GatewayURL+"/v1/shows/live/whip")
	startProcess(t, ffmpeg, arguments[1:]...)
	dev.watchShow("live")
}
