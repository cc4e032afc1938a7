package periodic

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestTasksRunAtMultiplesOfTheirIntervalWheneverTheyStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 100 * time.Millisecond
		origin := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 350*time.Millisecond)
		defer cancel()
		time.Sleep(37 * time.Millisecond)
		var offsets []time.Duration
		Run(ctx, interval, func() {
			offsets = append(offsets, time.Since(origin))
			time.Sleep(time.Millisecond)
		})
		if expected := []time.Duration{interval, 2 * interval, 3 * interval}; !slices.Equal(offsets, expected) {
			t.Fatalf("offsets = %v, expected %v", offsets, expected)
		}
	})
}
