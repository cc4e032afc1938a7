package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/system"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

const (
	testBinaryName    = "e2e.test"
	minGroupCoreCount = 4
)

// networkScript gives a namespace loopback, and one interface that leads nowhere: browsers and libnice gather no
// candidates on loopback, and Chromium reports itself offline without a default route.
const networkScript = `set -e
ip -batch - <<END
link set lo up
link add test type veth peer name unused
link set test addrgenmode none up
link set unused addrgenmode none up
address add 198.51.100.1/24 dev test
route add default dev test
END
exec "$@"`

// launcher starts the test binary for one test.
type launcher struct {
	directory, subtestPattern string
	testFlags                 []string
	// coreGroups are disjoint lists of cores in the format of taskset.
	coreGroups []string
	// namespacePrefix is the command that runs its arguments in a new network namespace, or nil.
	namespacePrefix []string
}

func newLauncher(ctx context.Context, directory, subtestPattern string, testFlags []string) (*launcher, error) {
	cores := make([]int, runtime.NumCPU()) // Other systems do not pin, so only the number matters.
	if runtime.GOOS == "linux" {
		var err error
		if cores, err = system.ListCPUs(); err != nil {
			return nil, err
		}
	}
	prefix := []string{"unshare", "--net", "sh", "-c", networkScript, "sh"}
	if os.Geteuid() != 0 {
		prefix = slices.Insert(prefix, 1, "--map-root-user")
	}
	// The tests lock their ports, so they also run in parallel on a system that forbids namespaces.
	if output, err := exec.CommandContext(ctx, prefix[0], append(prefix[1:], "true")...).CombinedOutput(); err != nil {
		fmt.Printf("The tests share this machine's network, because unshare failed: %v\n%s", err, output)
		prefix = nil
	}
	return &launcher{directory, subtestPattern, testFlags, groupCores(cores), prefix}, nil
}

// groupCores divides cores into as many equal groups of at least minGroupCoreCount as possible, and at least one.
func groupCores(cores []int) []string {
	groups := make([][]string, max(len(cores)/minGroupCoreCount, 1))
	for index, core := range cores {
		group := &groups[index*len(groups)/len(cores)]
		*group = append(*group, strconv.Itoa(core))
	}
	var lists []string
	for _, group := range groups {
		lists = append(lists, strings.Join(group, ","))
	}
	return lists
}

func (l *launcher) runTest(ctx context.Context, t test, groupIndex int) result {
	arguments := slices.Concat(l.namespacePrefix, []string{
		filepath.Join(l.directory, testBinaryName), "-test.v", "-test.timeout=15m", "-test.paniconexit0",
		"-test.parallel=" + strconv.Itoa(maxTestsPerGroup), "-test.run=^" + t.name + "$/" + l.subtestPattern,
	}, l.testFlags)
	if runtime.GOOS == "linux" {
		arguments = slices.Insert(arguments, 0, "taskset", "--cpu-list", l.coreGroups[groupIndex])
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir = packageDirectory
	command.Env = append(command.Environ(), testtool.BinaryDirectoryVariable+"="+l.directory)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// A test that panics or is interrupted leaves processes, which would disturb the next one and keep the pipe open.
	command.WaitDelay = time.Second
	startTime := time.Now()
	output, err := command.CombinedOutput()
	if command.Process != nil {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // Fails if no process is left.
	}
	return newResult(t.name, time.Since(startTime), string(output), err)
}
