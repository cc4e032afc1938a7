//go:build !amd64 || purego

package x25519batch

const hasLanes = false

func multiplyLanes(*[LaneCount]product) {}
