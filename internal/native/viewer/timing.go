package viewer

import (
	"math/rand/v2"
	"time"
)

// addJitter returns a random duration from 7/8 to 9/8 of interval.
func addJitter(random *rand.PCG, interval time.Duration) time.Duration {
	return interval*7/8 + time.Duration(random.Uint64()%uint64(interval/4+1))
}

func isDue(now, deadline time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }
