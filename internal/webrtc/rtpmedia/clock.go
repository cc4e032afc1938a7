package rtpmedia

import (
	"math"
	"time"
)

// Within this package, a point in time is the time.Duration since the endpoint's creation.
const (
	noDeadline = time.Duration(math.MaxInt64)
	// distantPast is the time of an event that has not happened. Subtracting it does not overflow.
	distantPast = time.Duration(math.MinInt64 / 2)
)

// ntpEpochOffset is the number of seconds from 1900 to 1970.
const ntpEpochOffset = 2_208_988_800

func convertDeadline(startTime time.Time, deadline time.Duration) time.Time {
	if deadline == noDeadline {
		return time.Time{}
	}
	return startTime.Add(deadline)
}

// convertToNTP returns seconds since 1900 in 32.32 fixed point.
func convertToNTP(wallTime time.Time) uint64 {
	return uint64(wallTime.Unix()+ntpEpochOffset)<<32 | uint64(wallTime.Nanosecond())<<32/1e9
}

func convertNTPToMicroseconds(ntpTime uint64) int64 {
	return int64(ntpTime>>32*1e6 + ntpTime&math.MaxUint32*1e6>>32)
}

// compactNTP returns the middle 32 bits, which report blocks use (RFC 3550 section 6.4.1).
func compactNTP(ntpTime uint64) uint32 { return uint32(ntpTime >> 16) }

// compactNTPRate is the number of compact NTP units in a second.
const compactNTPRate = 1 << 16
