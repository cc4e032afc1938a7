// Package version reports the version of the running binary.
package version

import "runtime/debug"

// release is set by `make release` through the linker.
var release string

// Get returns the release name or, without one, the module version that Go recorded.
func Get() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}
