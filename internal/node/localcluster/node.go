package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/liverelay/liverelay/internal/node/config"
)

// Node is one liverelay process. It keeps its addresses and data across restarts.
type Node struct {
	Name, Region string
	Role         config.Role
	// Zone counts from 1, and is 0 without Region.ZoneCount.
	Zone int
	// Directory holds config.yaml, node.log and a store's data.
	Directory string

	// Each call of Start reads Config, Executable, CPUs and Environment.
	Config *config.Config
	// Executable, if set, replaces Options.Executable.
	Executable string
	// CPUs, if set, are the cores to which the process is pinned. Linux only.
	CPUs []int
	// Niceness lowers the CPU priority of the process on Linux.
	Niceness int
	// Environment holds additional NAME=value variables.
	Environment []string
	// IsSpare keeps Cluster.Start from starting the node.
	IsSpare bool
	// Host is an index into Hosts.Addresses. A node on another host IsRemote, and starting it does nothing.
	Host     int
	IsRemote bool
	// ProxyAddress is free for a proxy in front of the node, and known to all hosts. It is set only with Hosts.
	ProxyAddress netip.AddrPort

	cluster    *Cluster
	startMutex sync.Mutex
	process    atomic.Pointer[process]
}

type process struct {
	command *exec.Cmd
	exited  chan struct{}
	exitErr error // Valid after exited is closed.
}

// GetConfigPath returns the path of the configuration file that Start writes.
func (n *Node) GetConfigPath() string { return filepath.Join(n.Directory, "config.yaml") }

// GetLogPath returns the path of the log, to which each start appends.
func (n *Node) GetLogPath() string { return filepath.Join(n.Directory, "node.log") }

// GetAdminURL returns the base URL of the admin listener.
func (n *Node) GetAdminURL() string { return "http://" + n.Config.Admin.Listen.String() }

// GetGatewayURL returns the base URL of a gateway.
func (n *Node) GetGatewayURL() string {
	if n.Config.Gateway.PlainHTTP {
		return "http://" + n.Config.Gateway.Listen.String()
	}
	return "https://" + n.Config.Gateway.Listen.String()
}

// GetEgressURL returns the base URL of an egress server without TLS.
func (n *Node) GetEgressURL() string { return "http://" + n.Config.Egress.Listen.String() }

// ReadLogTail returns the last lineCount lines of the log.
func (n *Node) ReadLogTail(lineCount int) string {
	log, err := os.ReadFile(n.GetLogPath())
	if err != nil {
		return err.Error()
	}
	lines := slices.Collect(strings.Lines(string(log)))
	return strings.Join(lines[max(0, len(lines)-lineCount):], "")
}

// Start writes the configuration and starts the process, without waiting for readiness.
func (n *Node) Start() error {
	if n.IsRemote {
		return nil
	}
	n.startMutex.Lock()
	defer n.startMutex.Unlock()
	if n.IsRunning() {
		return fmt.Errorf("node %s is already running", n.Name)
	}
	if err := n.writeConfig(); err != nil {
		return err
	}
	log, err := os.OpenFile(n.GetLogPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	executable := cmp.Or(n.Executable, n.cluster.options.Executable)
	command := exec.Command(executable, string(n.Role), "--config", n.GetConfigPath(), "--exit-on-stdin-close")
	command.Stdout, command.Stderr = log, log
	// An inherited override would give every node the same name or address.
	isOverride := func(variable string) bool { return strings.HasPrefix(variable, config.EnvironmentPrefix) }
	command.Env = append(slices.DeleteFunc(os.Environ(), isOverride), n.Environment...)
	// The kernel closes this pipe when the parent dies, and the child then exits.
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	started := make(chan error)
	go n.runProcess(&process{command: command, exited: make(chan struct{})}, started)
	return <-started
}

func (n *Node) runProcess(child *process, started chan<- error) {
	// Linux ties the parent-death signal and the inherited CPU affinity to the forking thread. The
	// thread is never unlocked, so it ends with this goroutine and is not reused.
	runtime.LockOSThread()
	if err := startCommand(child.command, n.CPUs, n.Niceness); err != nil {
		started <- fmt.Errorf("start node %s: %w", n.Name, err)
		return
	}
	n.process.Store(child)
	started <- nil
	child.exitErr = child.command.Wait()
	close(child.exited)
	if onExit := n.cluster.options.OnExit; onExit != nil {
		onExit(n, child.exitErr)
	}
}

func (n *Node) writeConfig() error {
	text, err := n.Config.EncodeYAML()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(n.Directory, 0o700); err != nil {
		return err
	}
	return os.WriteFile(n.GetConfigPath(), text, 0o600)
}

// GetPID returns the ID of the most recently started process, or 0 before the first start.
func (n *Node) GetPID() int {
	if child := n.process.Load(); child != nil {
		return child.command.Process.Pid
	}
	return 0
}

// IsRunning reports whether the process exists. A paused process counts as running.
func (n *Node) IsRunning() bool {
	child := n.process.Load()
	if child == nil {
		return false
	}
	select {
	case <-child.exited:
		return false
	default:
		return true
	}
}

// Signal sends a signal to the process.
func (n *Node) Signal(signal os.Signal) error {
	if child := n.process.Load(); child != nil {
		return child.command.Process.Signal(signal)
	}
	return os.ErrProcessDone
}

// Wait waits for the process to exit. It returns nil for exit status 0.
func (n *Node) Wait(ctx context.Context) error {
	child := n.process.Load()
	if child == nil {
		return nil
	}
	select {
	case <-child.exited:
		return child.exitErr
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Kill sends SIGKILL and waits for the exit. It does nothing to a stopped node.
func (n *Node) Kill() {
	if child := n.process.Load(); child != nil {
		_ = child.command.Process.Kill() // Fails only if the process has exited.
		<-child.exited
	}
}

// Stop sends SIGTERM and returns the result of Wait. When ctx ends first, it kills the process.
func (n *Node) Stop(ctx context.Context) error {
	defer n.Kill()
	if err := n.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	return n.Wait(ctx)
}

// Pause suspends the process with SIGSTOP.
func (n *Node) Pause() error { return n.Signal(syscall.SIGSTOP) }

// Resume continues a paused process.
func (n *Node) Resume() error { return n.Signal(syscall.SIGCONT) }
