package localcluster

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNodeIsPinnedToItsCPUs(t *testing.T) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	node := newTestCluster(t, "grep Cpus_allowed_list /proc/self/status", Options{}).Nodes[0]
	node.CPUs = []int{cpu}
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	if err, expected := node.Wait(t.Context()), fmt.Sprintf("Cpus_allowed_list:\t%d\n", cpu); err != nil || node.ReadLogTail(1) != expected {
		t.Errorf("log = %q, err = %v, expected %q", node.ReadLogTail(1), err, expected)
	}
}
