//go:build !unix

package descriptors

import "math"

func readLimit() uint64 { return math.MaxUint64 }
