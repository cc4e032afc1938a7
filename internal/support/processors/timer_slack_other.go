//go:build !linux

package processors

func adaptTimerSlack(int) {}
