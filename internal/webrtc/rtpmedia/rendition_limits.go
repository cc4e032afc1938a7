package rtpmedia

import (
	"time"

	mediah264 "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

const (
	// A rendition covers a display that enlarges it by at most a tenth.
	minCoveredPercent = 90
	// sizeCheckInterval is how soon a viewer follows a change of the renditions' sizes.
	sizeCheckInterval = time.Second
	// Video that is being sent may exceed the cutoff by 1/cutoffToleranceDivisor, because its bitrate varies.
	cutoffToleranceDivisor = 4
)

// RenditionLimits is what a viewer's app asks for. 0 is no limit.
type RenditionLimits struct {
	// MaxBitrate is in bits per second. The viewer gets the best rendition up to it, or else the lowest.
	MaxBitrate uint32 `json:"max_bitrate"`
	// DisplaySize is the picture's longer side on the screen, in pixels. The viewer gets at most the smallest rendition
	// that covers it.
	DisplaySize uint16 `json:"display_size"`
	// VideoCutoff, in bits per second, withholds all video while even the lowest rendition exceeds it.
	VideoCutoff uint32 `json:"video_cutoff"`
	// ReservedBitrate is the part of the link that the viewer's other sessions need.
	ReservedBitrate uint32 `json:"reserved_bitrate"`
}

// renditionLimiter converts RenditionLimits to a bitrate.
type renditionLimiter struct {
	RenditionLimits
	// coveringTrack is 0 if no rendition covers DisplaySize. It is valid until checkTime.
	coveringTrack media.Track
	checkTime     time.Duration
}

// SetRenditionLimits takes effect at a keyframe of the rendition that the limits select.
func (s *Sender) SetRenditionLimits(limits RenditionLimits) {
	if limits != s.cursor.limiter.RenditionLimits {
		s.cursor.limiter = renditionLimiter{RenditionLimits: limits}
	}
}

// Bitrates lets a player divide its link between sessions. Both values are in bits per second.
type Bitrates struct {
	// Link is the estimated capacity, or 0 while no video measures it.
	Link int
	// Lowest is that of the lowest rendition, or 0 without video.
	Lowest int
}

// MeasureBitrates returns the current values.
func (s *Sender) MeasureBitrates() Bitrates {
	bitrates := Bitrates{Lowest: s.cursor.estimateLowestBitrate()}
	if s.cursor.last != nil && s.congestion.hasFeedback && bitrates.Lowest > 0 {
		bitrates.Link = int(8 * s.congestion.getCapacity())
	}
	return bitrates
}

func (c *videoCursor) estimateLowestBitrate() int {
	lowest, ok := congestion.PickDecodableRendition(c.stream, 0, c.isBaselineOnly)
	if !ok {
		return 0
	}
	return congestion.EstimateBitrate(c.stream, lowest)
}

// applyVideoCutoff reports whether the video is withheld. It then continues at the cached keyframe.
func (s *Sender) applyVideoCutoff() bool {
	cutoff := int(s.cursor.limiter.VideoCutoff)
	if s.cursor.last != nil {
		cutoff += cutoff / cutoffToleranceDivisor
	}
	if cutoff == 0 || s.cursor.estimateLowestBitrate() <= cutoff {
		return false
	}
	s.resetVideo()
	return true
}

// SetBaselineOnly keeps the viewer on the show's Baseline renditions, if it has any.
func (s *Sender) SetBaselineOnly(isBaselineOnly bool) { s.cursor.isBaselineOnly = isBaselineOnly }

// capToDecodable lowers maxBitrate if the best rendition up to it is one that the viewer does not decode.
func (c *videoCursor) capToDecodable(maxBitrate int) int {
	best, _ := congestion.PickRendition(c.stream, maxBitrate)
	if decodable, ok := congestion.PickDecodableRendition(c.stream, maxBitrate, c.isBaselineOnly); ok && decodable != best {
		return congestion.EstimateBitrate(c.stream, decodable)
	}
	return maxBitrate
}

// computeMaxBitrate returns the cap for a congestion.Viewer.
func (l *renditionLimiter) computeMaxBitrate(now time.Duration, stream *media.Stream) int {
	if l.DisplaySize == 0 {
		return int(l.MaxBitrate)
	}
	if now >= l.checkTime {
		l.findCoveringTrack(now, stream)
	}
	if l.coveringTrack == 0 {
		return int(l.MaxBitrate)
	}
	// The margin covers a change of the bitrate before PickRendition reads it.
	bitrate := congestion.EstimateBitrate(stream, l.coveringTrack)
	return congestion.ServiceLimits{MaxBitrate: bitrate + bitrate/8}.CapBitrate(int(l.MaxBitrate))
}

func (l *renditionLimiter) findCoveringTrack(now time.Duration, stream *media.Stream) {
	l.coveringTrack = 0
	coveringSize := 0
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		keyframe := stream.GetLatestKeyframe(track)
		if keyframe == nil || stream.IsWithdrawn(track) || stream.HasRenditionStopped(track) {
			continue
		}
		size := measureLongerSide(keyframe.Data)
		if 100*size >= minCoveredPercent*int(l.DisplaySize) && (coveringSize == 0 || size < coveringSize) {
			l.coveringTrack, coveringSize = track, size
		}
		// A relay that has just begun to pull the show gets the renditions' keyframes one by one.
		l.checkTime = now + min(now/4, sizeCheckInterval)
	}
}

// measureLongerSide returns 0 for a keyframe without a valid SPS.
func measureLongerSide(keyframe []byte) int {
	for unit := range h264.SplitNALUnits(keyframe) {
		var sps mediah264.SPS
		if h264.GetNALType(unit) == h264.NALSPS && sps.Unmarshal(unit) == nil {
			return max(sps.Width(), sps.Height())
		}
	}
	return 0
}
