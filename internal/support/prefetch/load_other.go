//go:build !amd64

package prefetch

func loadRegions([]region) {}
