package overload

import (
	"math"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
)

// Load is measured in bits per second of video. The work for a viewer that does not depend on its rendition (audio,
// feedback and one send per batch) equals baseLoad.
const (
	baseLoad = 700_000
	// wireOverhead is the ratio of sent bytes to frame bytes: headers, padding, parity and repairs.
	wireOverhead = 1.08

	latenessResolution  = 20 * time.Millisecond
	latenessBucketCount = 150
	// latenessQuantile ignores the viewers whose own links delay their video.
	latenessQuantile = 0.8
)

// Ladder holds the bitrate of each video track of a show, or 0.
type Ladder [media.TrackCount]int

// NewLadder returns the present bitrates of stream, which may be nil.
func NewLadder(stream *media.Stream) (ladder Ladder) {
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack && stream != nil; track++ {
		ladder[track] = congestion.EstimateBitrate(stream, track)
	}
	return ladder
}

// pickBitrate returns the highest bitrate up to maxBitrate, or else the lowest.
func (l *Ladder) pickBitrate(maxBitrate int) int {
	highest, lowest := 0, 0
	for _, bitrate := range l {
		if bitrate <= maxBitrate {
			highest = max(highest, bitrate)
		}
		if bitrate > 0 && (lowest == 0 || bitrate < lowest) {
			lowest = bitrate
		}
	}
	return max(highest, lowest)
}

// savings holds by how much each level lowers the load beyond the levels before it.
type savings [maxLevel]int

// findLevel returns the lowest level that removes excess, or maxLevel, and the excess that then remains.
func (s *savings) findLevel(excess float64) (found level, remainingExcess float64) {
	for ; found < maxLevel && excess > 0; found++ {
		excess -= float64(s[found])
	}
	return found, excess
}

// ViewerHistory is what a shard keeps about a viewer from one Sample to the next. The zero value is ready to use.
type ViewerHistory struct {
	sentByteCount uint64
	path          pathHistory
}

// Viewer describes one viewer to a Sample.
type Viewer struct {
	congestion.ViewerLoad
	Rank    Rank
	Ladder  *Ladder
	Address netip.Addr
	History *ViewerHistory
}

// Sample describes one shard since its previous Sample.
type Sample struct {
	Duration time.Duration
	// BusyShare is the part of Duration in which the shard had work.
	BusyShare float64
	// IsSaturated means that it had almost no idle time in its latest maintenance interval.
	IsSaturated bool
	// Pause is the longest time for which it did not run although it had work.
	Pause time.Duration
	// CPUTime is the process's total, or always 0 if that is unknown.
	CPUTime time.Duration

	census
}

// census holds sums over viewers.
type census struct {
	viewerCount, loweredCount, suspendedCount int
	sentBitrate                               float64
	// demand is the load without degradation, and topDemand also without slow links. unsuspendedLoad is that of the
	// present renditions.
	demand, topDemand, unsuspendedLoad  int
	renditionSavings, suspensionSavings savings
	latenessCounts                      [latenessBucketCount]int
	paths                               pathCensus
}

// AddViewer requires that Duration is set. plan is the one under which the viewer was served.
func (s *Sample) AddViewer(now time.Time, plan *Plan, viewer *Viewer) {
	s.viewerCount++
	if history := viewer.History; viewer.SentByteCount >= history.sentByteCount {
		s.sentBitrate += 8 * float64(viewer.SentByteCount-history.sentByteCount) / s.Duration.Seconds()
	}
	viewer.History.sentByteCount = viewer.SentByteCount

	topBitrate, presentBitrate := viewer.Ladder.pickBitrate(math.MaxInt), viewer.Ladder[viewer.Track]
	bitrate := max(viewer.Ladder.pickBitrate(viewer.MaxBitrate), presentBitrate)
	s.demand += baseLoad + bitrate
	s.topDemand += baseLoad + topBitrate
	s.unsuspendedLoad += baseLoad + presentBitrate
	switch {
	case viewer.IsSuspended:
		s.suspendedCount++
	case presentBitrate < bitrate && plan.Limits(viewer.Rank).MaxBitrate != 0:
		s.loweredCount++
	}
	for stage := range stageCount {
		index := stage*rankCount + int(viewer.Rank)
		cappedBitrate := min(viewer.Ladder.pickBitrate(renditionCaps[stage]), bitrate)
		s.renditionSavings[index] += bitrate - cappedBitrate
		bitrate = cappedBitrate
		if presentBitrate > suspensionBitrates[stage] {
			s.suspensionSavings[index] += presentBitrate
			presentBitrate = 0
		}
	}
	if viewer.IsSettled && !viewer.IsSuspended && !viewer.IsCongested {
		s.latenessCounts[min(max(int(viewer.Lateness/latenessResolution), 0), latenessBucketCount-1)]++
	}
	s.paths.addDelivery(now, viewer, s.Duration)
	if viewer.IsSettled {
		s.paths.addViewer(now, viewer, viewer.Ladder[viewer.Track] == topBitrate && viewer.MaxBitrate >= topBitrate)
	}
}

func (c *census) add(other *census) {
	c.viewerCount += other.viewerCount
	c.loweredCount += other.loweredCount
	c.suspendedCount += other.suspendedCount
	c.sentBitrate += other.sentBitrate
	c.demand += other.demand
	c.topDemand += other.topDemand
	c.unsuspendedLoad += other.unsuspendedLoad
	for index := range maxLevel {
		c.renditionSavings[index] += other.renditionSavings[index]
		c.suspensionSavings[index] += other.suspensionSavings[index]
	}
	for index, count := range other.latenessCounts {
		c.latenessCounts[index] += count
	}
	c.paths.add(other.paths)
}

func (c *census) getUnsettledShare() float64 {
	return float64(c.viewerCount-c.paths.count) / float64(max(c.viewerCount, 1))
}

// carriedLoad returns the load that was really sent.
func (c *census) carriedLoad() float64 {
	return baseLoad*float64(c.viewerCount) + c.sentBitrate/wireOverhead
}

// lateness returns the age of unsent video at latenessQuantile.
func (c *census) lateness() time.Duration {
	totalCount := 0
	for _, count := range c.latenessCounts {
		totalCount += count
	}
	remainingCount := int(math.Ceil(latenessQuantile * float64(totalCount)))
	index := 0
	for ; remainingCount > c.latenessCounts[index]; index++ {
		remainingCount -= c.latenessCounts[index]
	}
	return time.Duration(index) * latenessResolution
}
