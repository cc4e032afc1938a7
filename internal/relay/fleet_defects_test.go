package relay

import (
	"errors"
	"testing"
)

// TestFleetChecksDetectEachDefect hides a lasting fault from the checks.
func TestFleetChecksDetectEachDefect(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		inject   func(*fleetRelay)
		expected []error
	}{
		"none":             {func(*fleetRelay) {}, nil},
		"relay stays down": {(*fleetRelay).killProcess, []error{errImpaired, errNoFirstFrame}},
		"relay leaves its CPU unused": {
			func(r *fleetRelay) { r.cpu.speed, r.usage.hidesLimits = 0.6*r.usage.usedCores, true },
			[]error{errLowRendition, errNeedlessDegradation},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runFleet(t, 1, fleetSize{relayCounts: [2]int{1, 0}, viewersPerRelay: 24}, func(t *testing.T, f *fleet) {
				testCase.inject(f.relays[0])
				err := f.checkRecovery()
				if testCase.expected == nil && err != nil {
					t.Error(err)
				}
				for _, expected := range testCase.expected {
					if !errors.Is(err, expected) {
						t.Errorf("error = %v, expected %v", err, expected)
					}
				}
			})
		})
	}
}
