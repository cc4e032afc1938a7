package publisher

import (
	"math"
	"slices"
	"time"
)

const (
	// payloadShare is what RTP headers leave of a video packet, and audioOverhead is their rate for 20 ms packets.
	payloadShare  = 0.96
	audioOverhead = 16_000
	// pacingGain sends a keyframe of 7 mean frames in 5 frame intervals, and queues little of it in the network.
	pacingGain        = 1.4
	shallowPacingGain = 1.1
	// Video almost stops while the bytes in flight exceed a round trip by maxFlightExcess, as early in a dip or a stall.
	maxFlightExcess = 200 * time.Millisecond
	// The estimate may exceed the need of all layers by maxRateGain, which shortens a keyframe's transfer.
	maxRateGain = 2
	// The estimate grows only while the encoder uses minUsedShare of its target, because it is otherwise untested.
	minUsedShare = 0.5
	// The target drains the queues within drainDuration, with at most maxDrainShare of the rate. A keyframe explains a
	// backlog of keyframeBacklog.
	drainDuration   = time.Second
	maxDrainShare   = 0.5
	keyframeBacklog = 200 * time.Millisecond
	// A pause freezes the layer's viewers. So it takes a shortage that lasts pauseDelay, or leaves less than urgentShare
	// of the minimums.
	pauseDelay  = time.Second
	urgentShare = 0.6
	// A layer resumes when resumeGain times the minimums fit, and a delay after the pause. The delay doubles with each
	// pause within trialDuration of a resumption.
	resumeGain                     = 1.2
	minResumeDelay, maxResumeDelay = 4 * time.Second, 32 * time.Second
	trialDuration                  = 15 * time.Second
	// The encoder gets a new target at most once per targetInterval, and only for a change by minTargetChange.
	targetInterval  = 100 * time.Millisecond
	minTargetChange = 0.05
)

// BitrateRange holds the bounds of one layer in bits per second.
type BitrateRange struct{ Min, Max int }

// RateController divides an uplink between the layers of an adaptive encoder. It outlasts the connections, and runs on
// their goroutine.
type RateController struct {
	// DiscardedFrameCount counts the video frames that were late, or belonged to a paused layer.
	DiscardedFrameCount uint64

	ranges   []BitrateRange
	onChange func(bitrates []int)
	uplink   uplinkEstimator
	// maxRate limits the growth of the estimate.
	maxRate float64
	// The first layerCount layers are sent. bitrates is what onChange has received last.
	layerCount int
	bitrates   []int
	updateTime time.Time
	// fitTime is when the layers last had room, and changeTime when layerCount last changed.
	fitTime, changeTime time.Time
	// resumeDelay is 0 until the first pause. resumeTime is its end.
	resumeDelay time.Duration
	resumeTime  time.Time
}

// NewRateController takes the layers, the smallest first. onChange receives a bitrate for each, which is 0 for a paused
// layer. The first layer is never paused.
func NewRateController(ranges []BitrateRange, onChange func(bitrates []int)) *RateController {
	return &RateController{ranges: ranges, onChange: onChange, layerCount: 1, uplink: uplinkEstimator{rate: startRate}}
}

// GetBitrate returns the rate that the uplink is estimated to sustain, in bits per second.
func (c *RateController) GetBitrate() int { return int(c.uplink.rate) }

func (c *RateController) resetPath() { c.uplink.resetPath() }

// getPacingRate returns bytes per second. Beyond a standing queue, video waits here, where audio passes it.
func (c *RateController) getPacingRate(bytesInFlight int, rtt time.Duration) float64 {
	if 8*float64(bytesInFlight) > c.uplink.rate*(rtt+maxFlightExcess).Seconds() {
		return minRate / 8
	}
	if c.uplink.hasShallowBuffer {
		return shallowPacingGain * c.uplink.rate / 8
	}
	if delay := c.uplink.getStandingDelay(); delay > 0 {
		return c.uplink.rate / 8 * (1 - computeDrainShare(delay)/2)
	}
	return pacingGain * c.uplink.rate / 8
}

func (c *RateController) recordFeedback(now time.Time, report uplinkReport) {
	maxRate, target := 0.0, 0
	for _, bitrate := range c.bitrates {
		target += bitrate
	}
	// The first layer's minimum can keep the target above what the pacer lets through.
	if c.uplink.sendRate == 0 || c.uplink.sendRate >= minUsedShare*min(float64(target), c.uplink.rate) {
		maxRate = c.maxRate
	}
	c.uplink.recordReport(timedReport{report, now}, maxRate)
}

type rateSum struct{ low, high float64 }

func (c *RateController) sumRanges(layerCount int) (sum rateSum) {
	for _, bounds := range c.ranges[:layerCount] {
		sum.low, sum.high = sum.low+float64(bounds.Min), sum.high+float64(bounds.Max)
	}
	return sum
}

func computeDrainShare(delay time.Duration) float64 {
	return min(float64(delay)/float64(drainDuration), maxDrainShare)
}

// updateTarget takes the longest wait of a frame for the pacer, and the audio's bitrate.
func (c *RateController) updateTarget(now time.Time, backlogDelay time.Duration, audioBitrate int) {
	if now.Sub(c.updateTime) < targetInterval {
		return
	}
	c.updateTime = now
	if audioBitrate > 0 {
		audioBitrate += audioOverhead
	}
	videoShare := (1 - c.uplink.lossShare) * payloadShare
	available := c.uplink.rate*videoShare - float64(audioBitrate)
	c.updateLayerCount(now, available)
	c.maxRate = (c.computeUsefulBitrate(now) + float64(audioBitrate)) / videoShare
	available *= 1 - computeDrainShare(c.uplink.getStandingDelay()+max(backlogDelay-keyframeBacklog, 0))
	if bitrates := c.divideBitrate(available); !slices.EqualFunc(bitrates, c.bitrates, isSimilarBitrate) || c.hasReachedMax(bitrates) {
		c.bitrates = bitrates
		c.onChange(slices.Clone(bitrates))
	}
}

// computeUsefulBitrate limits the estimate, because no feedback tests it beyond what is sent.
func (c *RateController) computeUsefulBitrate(now time.Time) float64 {
	bitrate := c.sumRanges(c.layerCount).high
	switch {
	case c.layerCount == len(c.ranges):
		return maxRateGain * bitrate
	case now.Before(c.resumeTime):
		return bitrate / capacityShare
	default:
		return max(bitrate, resumeGain*c.sumRanges(c.layerCount+1).low) * (1 + minTargetChange)
	}
}

func (c *RateController) updateLayerCount(now time.Time, available float64) {
	switch minimum := c.sumRanges(c.layerCount).low; {
	case available >= minimum || c.layerCount == 1:
		c.fitTime = now
		if c.layerCount < len(c.ranges) && !now.Before(c.resumeTime) && available >= resumeGain*c.sumRanges(c.layerCount+1).low {
			c.layerCount, c.changeTime = c.layerCount+1, now
		}
	case available < urgentShare*minimum || now.Sub(c.fitTime) >= pauseDelay:
		if now.Sub(c.changeTime) > trialDuration {
			c.resumeDelay = 0
		}
		c.resumeDelay = min(max(2*c.resumeDelay, minResumeDelay), maxResumeDelay)
		for c.layerCount > 1 && available < c.sumRanges(c.layerCount).low {
			c.layerCount--
		}
		c.changeTime, c.resumeTime = now, now.Add(c.resumeDelay)
	}
}

// divideBitrate puts all layers that are sent at the same point of their ranges.
func (c *RateController) divideBitrate(available float64) []int {
	sum, bitrates := c.sumRanges(c.layerCount), make([]int, len(c.ranges))
	share := min(max((available-sum.low)/max(sum.high-sum.low, 1), 0), 1)
	for index, bounds := range c.ranges[:c.layerCount] {
		bitrates[index] = bounds.Min + int(share*float64(bounds.Max-bounds.Min))
	}
	return bitrates
}

// hasReachedMax lets the last step of a rise be smaller than minTargetChange.
func (c *RateController) hasReachedMax(bitrates []int) bool {
	return bitrates[0] == c.ranges[0].Max && !slices.Equal(bitrates, c.bitrates)
}

func isSimilarBitrate(a, b int) bool { return math.Abs(float64(a-b)) <= minTargetChange*float64(b) }
