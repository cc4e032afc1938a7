//go:build !linux

package hugepages

import "context"

// CollapseMemory does nothing on this system.
func CollapseMemory(context.Context) {}
