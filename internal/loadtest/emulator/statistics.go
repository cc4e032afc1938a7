package emulator

import "time"

const (
	lagBucketWidth = 250 * time.Microsecond
	// lagBucketCount covers 2 s. The last bucket also holds every longer lag.
	lagBucketCount = 8000
)

// Statistics shows whether workers kept up.
type Statistics struct {
	// PacketCount counts the datagrams that were received or sent. DropCount counts those that a
	// full receive buffer or a failed send lost.
	PacketCount, DropCount int64
	// DelayedConnectionCount counts the TCP connections that waited for a file descriptor.
	DelayedConnectionCount int64
	// PortExhaustionCount counts the datagrams and TCP connections that failed for lack of a port or a descriptor.
	PortExhaustionCount int64
	lagCounts           [lagBucketCount]int64
}

// AddLag records one delay from a due time to its execution.
func (s *Statistics) AddLag(lag time.Duration) {
	s.lagCounts[min(max(lag/lagBucketWidth, 0), lagBucketCount-1)]++
}

// Add adds the counts of other, multiplied by sign.
func (s *Statistics) Add(other *Statistics, sign int64) {
	s.PacketCount += sign * other.PacketCount
	s.DropCount += sign * other.DropCount
	s.DelayedConnectionCount += sign * other.DelayedConnectionCount
	s.PortExhaustionCount += sign * other.PortExhaustionCount
	for index := range s.lagCounts {
		s.lagCounts[index] += sign * other.lagCounts[index]
	}
}

// GetLagQuantile returns a quantile of the delay from the due time of a packet or timer to its
// execution, rounded up to 250 µs.
func (s *Statistics) GetLagQuantile(quantile float64) time.Duration {
	var totalCount, count int64
	for index := range s.lagCounts {
		totalCount += s.lagCounts[index]
	}
	index := 0
	for ; float64(count) < quantile*float64(totalCount); index++ {
		count += s.lagCounts[index]
	}
	return time.Duration(index) * lagBucketWidth
}
