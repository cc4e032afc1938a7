//go:build !linux

package doctor

import "errors"

func probeGSO() error { return errors.ErrUnsupported }

func checkSocketBuffers() error { return newWarning("checked only on Linux") }
