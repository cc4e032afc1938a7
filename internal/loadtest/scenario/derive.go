package scenario

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
)

// SelectScale returns the named scale with viewers, rates and capacity shrunk by one factor. A
// factor of 4 and a factor of 0.25 both leave a quarter.
func (s *Scenario) SelectScale(name string, shrinkFactor float64) (Scale, error) {
	scale, ok := s.Scales[name]
	if !ok {
		return Scale{}, fmt.Errorf("scale = %q, expected one of %q", name, slices.Sorted(maps.Keys(s.Scales)))
	}
	if !(shrinkFactor > 0) || math.IsInf(shrinkFactor, 0) {
		return Scale{}, fmt.Errorf("shrink factor = %v, expected a positive number", shrinkFactor)
	}
	for rank := 1; rank <= scale.Shows; rank++ {
		if s.FindEncoder(rank) == nil {
			return Scale{}, fmt.Errorf("no encoder has show %d in its show_ranks", rank)
		}
	}
	for index, arrival := range s.Arrivals {
		if arrival.Show > scale.Shows {
			return Scale{}, fmt.Errorf("%s.show = %d, expected at most shows = %d", formatElementPath("arrival", index), arrival.Show, scale.Shows)
		}
	}
	multiplier := min(shrinkFactor, 1/shrinkFactor)
	for _, count := range []*int{&scale.InitialViewers, &scale.PinnedViewers, &scale.RelayCapacity} {
		*count = max(min(*count, 1), int(math.Round(float64(*count)*multiplier)))
	}
	scale.JoinsPerS *= multiplier
	return scale, nil
}

// FindEncoder returns the first encoder whose show_ranks contain rank, or nil.
func (s *Scenario) FindEncoder(rank int) *Encoder {
	for index := range s.Encoders {
		if s.Encoders[index].ShowRanks.Contains(float64(rank)) {
			return &s.Encoders[index]
		}
	}
	return nil
}

// DrawGOP returns the rendition's GOP. It is the one nearest to the draw whose frame count divides that of topGOP, so
// that each keyframe of the top rendition is also one of this rendition.
func (r Rendition) DrawGOP(topGOP time.Duration, fps float64, random *rand.Rand) time.Duration {
	if r.GOPS.IsZero() {
		return topGOP
	}
	drawnCount, topCount := r.GOPS.Draw(random)*fps, int(math.Round(topGOP.Seconds()*fps))
	bestCount := 1
	for count := 2; count <= topCount; count++ {
		if topCount%count == 0 && math.Abs(float64(count)-drawnCount) < math.Abs(float64(bestCount)-drawnCount) {
			bestCount = count
		}
	}
	return FromSeconds(float64(bestCount) / fps)
}

// GetShowWeights returns the relative popularity of shows 1 to showCount.
func (a Audience) GetShowWeights(showCount int) []float64 {
	weights := GetZipfWeights(showCount, a.TailZipf)
	headCount := copy(weights, a.HeadShares)
	tail := weights[headCount:]
	tailShare, tailWeight := max(0, 1-sumShares(weights[:headCount])), sumShares(tail)
	for index := range tail {
		tail[index] *= tailShare / tailWeight
	}
	return weights
}

// GetZipfWeights returns rank^-exponent for ranks 1 to count.
func GetZipfWeights(count int, exponent float64) []float64 {
	weights := make([]float64, count)
	for index := range weights {
		weights[index] = math.Pow(float64(index+1), -exponent)
	}
	return weights
}

// IsGated reports whether the link counts in criteria that do not name it.
func (l *Link) IsGated() bool { return l.Gated == nil || *l.Gated }

// DrawParameters draws one viewer's link from the class. The caller assigns its Cell.
func (l *Link) DrawParameters(random *rand.Rand) link.Parameters {
	parameters := link.Parameters{
		RTT:              l.RTTMs.DrawMilliseconds(random),
		Jitter:           l.JitterMs.DrawMilliseconds(random),
		DownKbps:         l.DownKbps.Draw(random),
		UpKbps:           l.UpKbps.Draw(random),
		LossPercent:      l.LossPct.Draw(random),
		DuplicatePercent: l.DupPct.Draw(random),
		ReorderPercent:   l.ReorderPct.Draw(random),
		BufferBytes:      int(l.BufferKB.Draw(random) * 1000),
		WakeDelay:        l.WakeMs.DrawMilliseconds(random),
		Burst:            l.Burst.Draw(random),
		Stall:            l.Stall.Draw(random),
		Dip:              l.Dip.Draw(random),
		MTU:              l.MTU,
		IPv6:             l.IPv6,
		BlockUDP:         l.UDP != nil && !*l.UDP,
		RateWalk:         link.RateWalk(l.RateWalk),
	}
	// An omitted field takes no draw, so a seed gives the same viewers as in versions without the field.
	if !l.LossBurstPackets.IsZero() {
		parameters.LossBurstPackets = l.LossBurstPackets.Draw(random)
	}
	return parameters
}

// DrawBottleneck draws one group's queue, which counts its load from origin.
func (c Cell) DrawBottleneck(origin time.Time, random *rand.Rand) *link.Bottleneck {
	return link.NewBottleneck(origin, c.Kbps.Draw(random), int(c.BufferKB.Draw(random)*1000))
}

// Draw draws the factor, which then holds for all events.
func (e Events) Draw(random *rand.Rand) link.Events {
	return link.Events{
		PerMinute:   e.PerMin,
		MinDuration: FromMilliseconds(e.Ms[0]),
		MaxDuration: FromMilliseconds(e.Ms[1]),
		Factor:      e.Factor.Draw(random),
	}
}

// NewRandom returns the independent random stream with the given number.
func NewRandom(seed, stream uint64) *rand.Rand {
	// Seeding PCG with consecutive numbers directly would correlate the streams.
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, seed), stream))
	return rand.New(rand.NewPCG(binary.BigEndian.Uint64(digest[:]), binary.BigEndian.Uint64(digest[8:])))
}
