//go:build !amd64 || purego

package x25519batch

var laneCount = 0

func multiplyLanes([]product) {}
