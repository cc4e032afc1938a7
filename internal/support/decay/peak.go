// Package decay holds a measurement that rises at once and falls gradually.
package decay

import (
	"math"
	"time"
)

// Peak is a duration that halves in each HalfLife after Time. The zero value is always 0.
type Peak struct {
	Value, HalfLife time.Duration
	Time            time.Time
}

// ComputeValue returns what remains of p.Value at now.
func (p Peak) ComputeValue(now time.Time) time.Duration {
	if p.Value == 0 {
		return 0
	}
	return time.Duration(float64(p.Value) * math.Exp2(-float64(max(now.Sub(p.Time), 0))/float64(p.HalfLife)))
}

// SelectHigher returns next, unless more remains of p at next.Time.
func (p Peak) SelectHigher(next Peak) Peak {
	if next.Value >= p.ComputeValue(next.Time) {
		return next
	}
	return p
}
