//go:build !linux

package roofline

import "errors"

// MeasureCost needs Linux.
func MeasureCost(_ Layout, _, _ int) (Cost, error) {
	return Cost{}, errors.New("the roofline needs sendmmsg and UDP GSO, which only Linux has")
}
