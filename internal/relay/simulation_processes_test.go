package relay

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// seedsPerProcess is small enough to keep all cores busy until the end of a run.
	seedsPerProcess = 200
	// evidencePrefix precedes a run's evidence counts in its log, as JSON.
	evidencePrefix = "evidence: "
)

// runSeedsInProcesses runs TestSimulation in one child process per core, because a simulation seeds crypto/rand for
// its whole process. It passes each child's evidence counts to addEvidence, one call at a time.
func runSeedsInProcesses(t *testing.T, addEvidence func(map[string]int)) {
	var processes errgroup.Group
	processes.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	var cpuTime time.Duration
	for offset := uint64(0); offset < *seedCount; offset += seedsPerProcess {
		processes.Go(func() error {
			command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestSimulation$", "-test.v",
				fmt.Sprint("-first-seed=", *firstSeed+offset),
				fmt.Sprint("-seeds=", min(seedsPerProcess, *seedCount-offset)))
			command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
			output, runErr := command.CombinedOutput()
			_, encodedCounts, _ := bytes.Cut(output, []byte(evidencePrefix))
			var counts map[string]int
			if err := cmp.Or(runErr, json.NewDecoder(bytes.NewReader(encodedCounts)).Decode(&counts)); err != nil {
				t.Errorf("%v: %v\n%s", command.Args[1:], err, output)
			}
			mutex.Lock()
			defer mutex.Unlock()
			addEvidence(counts)
			if state := command.ProcessState; state != nil {
				cpuTime += state.UserTime() + state.SystemTime()
			}
			return nil
		})
	}
	_ = processes.Wait() // The functions report their errors to t.
	t.Logf("CPU time per 1,000 seeds: %.1f s", 1000*cpuTime.Seconds()/float64(*seedCount))
}
