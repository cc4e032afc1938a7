package experience

import (
	"math"
	"time"
)

// Never is the time of something that did not happen.
const Never = time.Duration(math.MaxInt64)

// Interval is a period of time that includes Start and excludes End.
type Interval struct{ Start, End time.Duration }

// Duration returns 0 if End is not after Start.
func (i Interval) Duration() time.Duration {
	if i.End <= i.Start {
		return 0
	}
	return i.End - i.Start
}

// Intersect returns the time that is in both intervals.
func (i Interval) Intersect(other Interval) Interval {
	return Interval{max(i.Start, other.Start), min(i.End, other.End)}
}

// Subtract returns, in order, the parts of i that are in none of the excluded intervals.
func (i Interval) Subtract(excluded []Interval) []Interval {
	if i.Duration() == 0 {
		return nil
	}
	for index, other := range excluded {
		if i.Intersect(other).Duration() > 0 {
			rest := excluded[index+1:]
			return append(Interval{i.Start, other.Start}.Subtract(rest), Interval{other.End, i.End}.Subtract(rest)...)
		}
	}
	return []Interval{i}
}

// floorToSecond also rounds a negative time down.
func floorToSecond(moment time.Duration) time.Duration {
	return moment - (moment%time.Second+time.Second)%time.Second
}

// prorate returns amount times part over whole.
func prorate[Amount ~int64](amount Amount, part, whole time.Duration) Amount {
	return Amount(math.Round(float64(amount) * float64(part) / float64(whole)))
}
