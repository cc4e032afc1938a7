package bridge

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	maxRenditionCount        = int(media.LastVideoTrack - media.FirstVideoTrack + 1)
	minLongSide, maxLongSide = 64, 3840
	minKbps, maxKbps         = 50, 10_000
	// sizeExponent follows the rule that equal quality takes a bitrate proportional to the pixel count^0.75.
	sizeExponent = 1.5
	// minBitrateShare is of the first rendition's limit at any size. With less, x264 makes even a plain picture gray.
	minBitrateShare = 0.1
	// maxStartKbps keeps a start rendition's keyframes within about 20 kB.
	maxStartKbps = 500
)

// Rendition holds the upper limits of one video output.
type Rendition struct {
	// LongSide is in pixels, so that portrait and landscape get the same quality.
	LongSide int
	Kbps     int
	// IsBaseline selects the Constrained Baseline profile, which the smallest rendition has in any case.
	IsBaseline bool
}

// Renditions is ordered from the largest to the smallest.
type Renditions []Rendition

// The High renditions match the quality of Baseline at 2,000 and 800 kbit/s (journal/codecs.md).
var defaultRenditions = Renditions{{LongSide: 1280, Kbps: 1750}, {LongSide: 854, Kbps: 700}, {LongSide: 426, Kbps: 250}}

// UnmarshalText parses a list such as 1280:1750,854:800:baseline, in any order.
func (r *Renditions) UnmarshalText(text []byte) error {
	var parsed Renditions
	for item := range strings.SplitSeq(string(text), ",") {
		limits, isBaseline := strings.CutSuffix(strings.TrimSpace(item), ":baseline")
		longSideText, kbpsText, _ := strings.Cut(limits, ":")
		longSide, _ := strconv.Atoi(strings.TrimSpace(longSideText)) // The result of an error is out of range.
		kbps, _ := strconv.Atoi(strings.TrimSpace(kbpsText))
		if longSide < minLongSide || longSide > maxLongSide || kbps < minKbps || kbps > maxKbps {
			return fmt.Errorf("rendition is %.40q, expected PIXELS:KBPS[:baseline] with a longer side of %d to %d pixels "+
				"and %d to %d kbit/s", item, minLongSide, maxLongSide, minKbps, maxKbps)
		}
		parsed = append(parsed, Rendition{longSide, kbps, isBaseline})
	}
	if len(parsed) > maxRenditionCount {
		return fmt.Errorf("%d renditions, expected at most %d", len(parsed), maxRenditionCount)
	}
	slices.SortFunc(parsed, func(a, b Rendition) int { return b.Kbps - a.Kbps })
	if !slices.IsSortedFunc(parsed, func(a, b Rendition) int { return b.LongSide - a.LongSide }) {
		return fmt.Errorf("renditions are %q, expected a higher bitrate for each larger size", text)
	}
	*r = parsed
	return nil
}

// isStartRendition reports whether joiners begin with a rendition, and then change to a larger one.
func (r Renditions) isStartRendition(index int) bool {
	return index > 0 && index == len(r)-1 && r[index].Kbps <= maxStartKbps
}

// getProfile returns x264's name of a rendition's profile. Every viewer decodes the smallest rendition.
func (r Renditions) getProfile(index int) string {
	if r[index].IsBaseline || index == len(r)-1 {
		return "baseline"
	}
	return "high"
}

// computeBitrates returns each rendition's kbit/s for a source of longSide pixels. The first is at most limitKbps,
// unless that is below minBitrateShare.
func (r Renditions) computeBitrates(longSide int, limitKbps float64) (bitrates []int) {
	for index, rendition := range r {
		kbps := float64(rendition.Kbps) * math.Pow(min(float64(longSide)/float64(rendition.LongSide), 1), sizeExponent)
		if index == 0 {
			kbps = min(kbps, max(limitKbps, minBitrateShare*float64(rendition.Kbps)))
		} else {
			// The renditions move closer together, and stay distinct.
			kbps = min(kbps, float64(bitrates[index-1])*math.Sqrt(float64(rendition.Kbps)/float64(r[index-1].Kbps)))
		}
		bitrates = append(bitrates, max(int(kbps), minKbps/(index+1)))
	}
	return bitrates
}
