//go:build !linux

package localcluster

import (
	"errors"
	"os/exec"
	"syscall"
)

func startCommand(command *exec.Cmd, cpus []int, _ int) error {
	if len(cpus) > 0 {
		return errors.New("CPU pinning requires Linux")
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return command.Start()
}
