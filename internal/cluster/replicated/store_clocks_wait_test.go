package replicated

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// The second store answers its first poll at the end of a pause of 3 s, and its next one after nextSampleDelay.
func TestFastNodeWaitsForANarrowClockSample(t *testing.T) {
	const timeout = 2 * time.Second
	for _, test := range []struct {
		clockOffset, nextSampleDelay, maxWait time.Duration
		expectedErr                           error
	}{
		{0, time.Second, 0, nil},
		{time.Hour, time.Second, time.Second + minRetryDelay, nil},
		{time.Hour, time.Minute, timeout, ErrNoQuorum},
	} {
		synctest.Test(t, func(t *testing.T) {
			log := &Log[int, clockTestEntry]{options: Options{
				StoreAddresses: []string{"a", "b", "c"}, GetWallTime: func() time.Time { return time.Now().Add(test.clockOffset) },
			}}
			recordSample := func(address string, width time.Duration) {
				log.clocks.recordSample(address, sourceState{Time: time.Now(), receiveTime: time.Now(), minReadTime: time.Now().Add(-width)})
			}
			recordSample("a", 0)
			recordSample("b", 3*time.Second)
			time.AfterFunc(test.nextSampleDelay, func() { recordSample("b", 0) })
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			startTime := time.Now()
			err := log.WaitForStoreClocks(ctx)
			wait, timeError := time.Since(startTime), time.Until(log.RegionTime())
			if !errors.Is(err, test.expectedErr) || wait > test.maxWait || err == nil && timeError != 0 {
				t.Errorf("%+v: err = %v after %v, and RegionTime is %v ahead", test, err, wait, timeError)
			}
		})
	}
}

type clockTestEntry interface {
	Key() int
	Merge(clockTestEntry) clockTestEntry
	Validate() error
	IsRemovable(time.Time) bool
	ComputeDigest() uint64
}
