//go:build !linux

package qdisc

// readDropCounts finds no queues. The BSDs and macOS report a full one as ENOBUFS, which udpio counts.
func readDropCounts() (map[queueID]uint32, error) { return map[queueID]uint32{}, nil }
