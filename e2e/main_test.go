// Package e2e tests the liverelay binaries as separate processes on loopback. scripts/e2e runs each test in its
// own process. A test that mostly waits calls Parallel, and shares its cores. One that drives a browser does not.
package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// waitTimeout bounds one step of a test. It only detects hangs, so it is generous.
const waitTimeout = 60 * time.Second

var binaryDirectory = os.Getenv(testtool.BinaryDirectoryVariable)

func TestMain(m *testing.M) {
	go limitRuntimeStalls()
	directory, err := os.MkdirTemp("", "liverelay-e2e-")
	if err == nil && binaryDirectory == "" {
		binaryDirectory = directory
		build := exec.Command("go", "build", "-o", binaryDirectory, "../cmd/...")
		build.Stdout, build.Stderr = os.Stderr, os.Stderr
		err = build.Run()
	}
	exitCode := 1
	if err != nil {
		fmt.Fprintln(os.Stderr, "build the binaries:", err)
	} else {
		exitCode = runAndReportRaces(m, filepath.Join(directory, "race"))
	}
	os.RemoveAll(directory)
	os.Exit(exitCode)
}

// limitRuntimeStalls keeps a timer pending. If a goroutine begins to wait for a child process just as Go 1.26 stops the
// world, no goroutine runs until the next timer expires, which could be waitTimeout. See experiments/stoppedworld.
func limitRuntimeStalls() {
	for {
		time.Sleep(100 * time.Millisecond)
	}
}

// runAndReportRaces fails the run if a child process that was built with GOFLAGS=-race has detected a race.
func runAndReportRaces(m *testing.M, logPath string) (exitCode int) {
	_ = os.Setenv("GORACE", "log_path="+logPath) // Fails only for an invalid name.
	exitCode = m.Run()
	reportPaths, _ := filepath.Glob(logPath + ".*")
	for _, path := range reportPaths {
		report, _ := os.ReadFile(path)
		fmt.Fprintf(os.Stderr, "FAIL: a child process reported:\n%s", report)
		exitCode = 1
	}
	return exitCode
}

// getBinaryPath returns the path of "liverelay" or "liverelay-load".
func getBinaryPath(name string) string { return filepath.Join(binaryDirectory, name) }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newContext returns a context that ends after waitTimeout or with the test.
func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// newCluster creates a cluster without starting it. The cluster ends with the test, and a failed
// test prints the end of each node's log.
func newCluster(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	options.Executable, options.Directory = getBinaryPath("liverelay"), t.TempDir()
	cluster, err := localcluster.New(options)
	requireNoError(t, err)
	t.Cleanup(func() {
		cluster.Close()
		for _, node := range cluster.Nodes {
			if t.Failed() {
				t.Logf("log of %s:\n%s", node.Name, node.ReadLogTail(30))
			}
		}
	})
	return cluster
}

// startCluster returns a ready cluster. The zero options give the nodes gateway-1, relay-1 to
// relay-3 and store-1 to store-3.
func startCluster(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	cluster := newCluster(t, options)
	requireNoError(t, cluster.Start(newContext(t)))
	return cluster
}

func signToken(t *testing.T, cluster *localcluster.Cluster, show string, role auth.Role) string {
	t.Helper()
	token, err := cluster.Signer.SignToken(auth.Claims{Show: show, Role: role})
	requireNoError(t, err)
	return token
}

// runCommand runs liverelay to completion.
func runCommand(t *testing.T, arguments ...string) (stdout, stderr string, err error) {
	command := exec.CommandContext(newContext(t), getBinaryPath("liverelay"), arguments...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	return string(output), errorOutput.String(), err
}

// startProcess runs a program until the test ends. A failed test prints its output.
func startProcess(t *testing.T, executable string, arguments ...string) (command *exec.Cmd, readLog func() []byte) {
	log, err := os.Create(filepath.Join(t.TempDir(), "output.log"))
	requireNoError(t, err)
	defer log.Close()
	command = exec.CommandContext(t.Context(), executable, arguments...)
	command.Stdout, command.Stderr = log, log
	requireNoError(t, command.Start())
	readLog = func() []byte {
		text, err := os.ReadFile(log.Name())
		requireNoError(t, err)
		return text
	}
	t.Cleanup(func() {
		_ = command.Wait()
		if t.Failed() {
			t.Logf("log of %s %s:\n%s", filepath.Base(executable), arguments[0], readLog())
		}
	})
	return command, readLog
}

// waitUntil polls check until it returns nil, and fails the test with its last error after waitTimeout.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("condition not met within %s: %v", waitTimeout, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// waitForLogTail waits until text is in the last lineCount lines of a node's log, which is written asynchronously.
func waitForLogTail(t *testing.T, node *localcluster.Node, lineCount int, text string) {
	t.Helper()
	waitForLogCount(t, func() []byte { return []byte(node.ReadLogTail(lineCount)) }, text, 1)
}
