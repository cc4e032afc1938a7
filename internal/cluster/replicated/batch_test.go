package replicated

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBurstSharesFewWritesAndEachCallGetsItsOwnWritesResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue writeQueue[int]
		var results sync.Map
		var writeCount atomic.Int64
		write := func(entries []int) (err error) {
			if writeCount.Add(1)%2 == 0 {
				err = ErrNoQuorum
			}
			time.Sleep(leaseDuration) // A silent member must not delay the next write.
			for _, entry := range entries {
				results.Store(entry, err != nil)
			}
			return err
		}
		var calls sync.WaitGroup
		for index := range 1000 {
			calls.Go(func() {
				startTime := time.Now()
				err := queue.joinWrite(index, write)
				hasFailed, _ := results.Load(index)
				delay := time.Since(startTime) - leaseDuration
				if hasFailed != (err != nil) || delay > writeInterval || index == 0 && delay > 0 {
					t.Errorf("entry %d: err = %v after a delay of %v, but its write's failure is %v", index, err, delay, hasFailed)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if calls.Wait(); writeCount.Load() > 7 {
			t.Errorf("1,000 entries in a second took %d writes, expected at most 7", writeCount.Load())
		}
	})
}
