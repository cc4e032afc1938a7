package e2e

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// startWithLogPipe runs liverelay with a standard error whose reader has exited, or else reads nothing of a full pipe.
func startWithLogPipe(t *testing.T, hasReader bool, arguments ...string) *exec.Cmd {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer writer.Close()
	if hasReader {
		t.Cleanup(func() { reader.Close() })
		for size := 0; size == 0; {
			requireNoError(t, writer.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
			size, _ = writer.Write(make([]byte, 4<<20)) // Times out when the pipe is full.
		}
	} else {
		reader.Close()
	}
	command := exec.CommandContext(newContext(t), getBinaryPath("liverelay"), arguments...)
	command.Stderr = writer
	requireNoError(t, command.Start())
	return command
}

func TestServersOutliveTheReaderOfTheirLog(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{})
	checkServer := func(t *testing.T, adminURL string, arguments ...string) {
		for _, hasReader := range []bool{false, true} {
			command := startWithLogPipe(t, hasReader, arguments...)
			waitUntil(t, func() error {
				response, err := http.Get(adminURL + "/readyz")
				if err == nil && response.Body.Close() == nil && response.StatusCode != http.StatusOK {
					err = errors.New(response.Status)
				}
				return err
			})
			requireNoError(t, command.Process.Signal(syscall.SIGTERM))
			requireNoError(t, command.Wait())
		}
	}
	t.Run("publish", func(t *testing.T) {
		for _, hasReader := range []bool{false, true} {
			requireNoError(t, startWithLogPipe(t, hasReader, "publish", "--gateway", cluster.GetGatewayURL(), "--show", "show",
				"--token", signToken(t, cluster, "show", auth.RolePublisher), "--duration", "3s").Wait())
		}
	})
	relay := cluster.GetNode("relay-1")
	relay.Kill()
	t.Run("relay", func(t *testing.T) {
		checkServer(t, relay.GetAdminURL(), "relay", "--config", relay.GetConfigPath())
	})
	t.Run("ingest", func(t *testing.T) {
		checkServer(t, relay.GetAdminURL(), "ingest", "--gateway", cluster.GetGatewayURL(), "--ffmpeg", testtool.FindProgram(t, "ffmpeg"),
			"--rtmp", relay.Config.Relay.Listen.String(), "--admin", relay.Config.Admin.Listen.String())
	})
}

func TestFailedNodeExitsWhileItsLogIsBlocked(t *testing.T) {
	t.Parallel()
	command := startWithLogPipe(t, true, "relay", "--config", t.TempDir())
	if err := command.Wait(); command.ProcessState.ExitCode() != 1 {
		t.Errorf("err = %v, expected exit status 1", err)
	}
}
