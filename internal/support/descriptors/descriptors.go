// Package descriptors fits connection limits to the process's limit of open files.
package descriptors

// A node needs descriptors for its own files and its calls to other nodes: under 128 in a small region, and up
// to four for each of 400 relays in the largest.
const (
	minReserve = 128
	maxReserve = 2048
)

// CapConnections returns the most connections, up to configuredCount, that a public listener can hold. Beyond that,
// accept would fail before any idle connection is evicted, and the node could open no file or connection.
func CapConnections(configuredCount int) int {
	limit := readLimit()
	reserve := min(max(limit/4, minReserve), maxReserve, limit/2)
	return int(min(uint64(configuredCount), limit-reserve))
}
