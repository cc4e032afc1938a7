package prefetch

//go:noescape
func loadRegions(regions []region)
