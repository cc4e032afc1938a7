package localcluster

import (
	"fmt"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// startCommand must run on a locked thread that outlives the child.
func startCommand(command *exec.Cmd, cpus []int, niceness int) error {
	// Pdeathsig also ends a paused child, which cannot notice that its standard input has closed.
	// Setpgid keeps the terminal's SIGINT from the children.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if len(cpus) > 0 {
		var cpuSet unix.CPUSet
		for _, cpu := range cpus {
			cpuSet.Set(cpu)
		}
		// The child inherits the affinity, so its Go runtime starts with the matching GOMAXPROCS.
		if err := unix.SchedSetaffinity(0, &cpuSet); err != nil {
			return fmt.Errorf("pin to CPUs %v: %w", cpus, err)
		}
	}
	if niceness > 0 {
		// The system call returns 20 minus the thread's niceness, which the child inherits too.
		priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
		if err := unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority+niceness); err != nil {
			return fmt.Errorf("add %d to the niceness: %w", niceness, err)
		}
	}
	return command.Start()
}
