package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/liverelay/liverelay/internal/loadtest/report"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// All packets of a fleet, its viewers and its publishers pass one queue. From overloadStartS to overloadEndS it takes less than
// the fleet's demand, and afterwards only a little more. See journal/fleet-collapse.md.
const (
	overloadStartS, overloadEndS = 10, 20
	overloadFactor, reliefFactor = 0.7, 1.3
	sharedQueueDuration          = 500 * time.Millisecond
	// packetCost is the bytes that each packet costs beside its own, so the limit is mostly one of packets.
	packetCost = 1400

	// maxOfferedRatio bounds the packets that are sent into the overload, over those of the steady fleet.
	maxOfferedRatio = 1.15
	// From recoveryEndS, at most maxImpairedShare of the viewers' seconds are impaired.
	recoveryEndS     = 40
	maxImpairedShare = 0.05
)

// loopbackCounts has the traffic of the namespace since its start.
type loopbackCounts struct{ sentBytes, sentPackets, droppedPackets float64 }

func readLoopbackCounts(t *testing.T) loopbackCounts {
	self, err := procfs.Self()
	requireNoError(t, err)
	devices, err := self.NetDev()
	requireNoError(t, err)
	var queues []struct{ Drops float64 }
	requireNoError(t, json.Unmarshal(runIPRoute(t, "tc -s -j qdisc show dev lo"), &queues))
	return loopbackCounts{float64(devices["lo"].TxBytes), float64(devices["lo"].TxPackets), queues[0].Drops}
}

func runIPRoute(t *testing.T, format string, arguments ...any) []byte {
	words := strings.Fields(fmt.Sprintf(format, arguments...))
	output, err := exec.Command(testtool.FindProgram(t, words[0]), words[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", words, err, output)
	}
	return output
}

// limitPackets starts at time 0 and returns at overloadEndS. Its result is the ratio for maxOfferedRatio.
func limitPackets(t *testing.T) (offeredRatio float64) {
	start := readLoopbackCounts(t)
	time.Sleep(overloadStartS * time.Second)
	steady := readLoopbackCounts(t)
	byteRate, packetRate := (steady.sentBytes-start.sentBytes)/overloadStartS, (steady.sentPackets-start.sentPackets)/overloadStartS
	setLimit := func(factor float64) {
		runIPRoute(t, "tc qdisc replace dev lo root tbf rate %.0f burst 300000 limit %.0f overhead %d",
			8*factor*(byteRate+packetCost*packetRate), factor*byteRate*sharedQueueDuration.Seconds(), packetCost)
	}
	setLimit(overloadFactor)
	time.Sleep((overloadEndS - overloadStartS) * time.Second)
	end := readLoopbackCounts(t)
	setLimit(reliefFactor)
	return (end.sentPackets - steady.sentPackets + end.droppedPackets) / (overloadEndS - overloadStartS) / packetRate
}

func TestFleetRecoversFromAPacketLimit(t *testing.T) {
	if os.Getenv("E2E_PACKET_LIMIT") == "" {
		t.Skip("needs four idle cores for 80 s: select it with E2E_PACKET_LIMIT=1 after a change of the timeouts between nodes (journal/fleet-collapse.md)")
	}
	if rerunInNetworkNamespace(t) {
		return
	}
	runIPRoute(t, "ip link set lo up")
	directory := t.TempDir()
	load := exec.CommandContext(t.Context(), getBinaryPath("liverelay-load"), "run", "testdata/packet-limit.toml",
		"--scale", "test", "--max-runs", "1", "--workers", "2", "--output-dir", directory)
	progress, err := load.StderrPipe()
	requireNoError(t, err)
	requireNoError(t, load.Start())
	lines, timeZeroPattern := bufio.NewScanner(progress), regexp.MustCompile(`^ +0\.0 s +\d+ taps`)
	for !timeZeroPattern.MatchString(lines.Text()) {
		if previous := lines.Text(); !lines.Scan() {
			t.Fatalf("the run has ended before time 0: %s", previous)
		}
	}
	go func() { _, _ = io.Copy(io.Discard, progress) }()
	offeredRatio := limitPackets(t)
	_ = load.Wait() // The limit also delays the generator, which makes the status invalid.

	result, err := report.Build(directory)
	requireNoError(t, err)
	var impairedCount, viewerCount float64
	var impairedCounts []int
	for second, viewers := range result.Runs[0].Timeline {
		if impairedCounts = append(impairedCounts, int(viewers.Impaired)); second >= recoveryEndS {
			impairedCount, viewerCount = impairedCount+viewers.Impaired, viewerCount+viewers.Playing+viewers.Frozen
		}
	}
	t.Logf("%.2f times the steady packets were sent into the overload. Impaired viewers by second: %v", offeredRatio, impairedCounts)
	if offeredRatio > maxOfferedRatio {
		t.Errorf("offeredRatio = %.2f, expected at most %g", offeredRatio, maxOfferedRatio)
	}
	if impairedCounts[overloadEndS-1] == 0 {
		t.Error("the limit has impaired no viewer")
	}
	if viewerCount == 0 || impairedCount > maxImpairedShare*viewerCount {
		t.Errorf("%.0f of %.0f seconds after %d s are impaired, expected a share of at most %g", impairedCount, viewerCount, recoveryEndS, maxImpairedShare)
	}
	if count := result.Runs[0].RefusalsByReason["isolated"]; count > 0 {
		t.Errorf("relays have refused %d requests as isolated, expected 0", count)
	}
	for name, count := range result.Violations {
		if count > 0 {
			t.Errorf("violations[%s] = %d, expected 0", name, count)
		}
	}
}
