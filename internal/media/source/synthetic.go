package source

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// requestedKeyframeInterval is the least time between two keyframes that answer requests.
const requestedKeyframeInterval = time.Second

// SyntheticOptions describes a synthetic encoder. Zero values select the defaults.
type SyntheticOptions struct {
	Show string
	// Rendition tells the simulcast layers of one show apart.
	Rendition uint8
	// Kbps is the mean bitrate outside surges, keyframes included. The default is 2,000.
	Kbps float64
	// FPS defaults to 30.
	FPS float64
	// GOP is the interval between scheduled keyframes. The default is 2 s.
	GOP time.Duration
	// Each keyframe's size is a log-uniform draw from MinKeyframeBytes to MaxKeyframeBytes. The
	// default minimum is 7 mean frames, at most half a GOP; the default maximum is the minimum.
	MinKeyframeBytes, MaxKeyframeBytes int
	// AnswersKeyframeRequests allows one extra keyframe a second.
	AnswersKeyframeRequests bool
	// StartTime is the earliest capture time.
	StartTime time.Time
	// GetSurgeFactor, if set, multiplies the size of the frame captured at a time. Times increase.
	GetSurgeFactor func(captureTime time.Time) float64
	// GetLabelTime, if set, converts a capture time to the clock with which viewers compare the labels.
	GetLabelTime func(captureTime time.Time) time.Time
	Seed         uint64
}

// Synthetic generates a video-only H.264 stream that decodes to noise, and that VerifyFrame checks.
// Frame sizes are multiples of one 386-byte macroblock, and later frames compensate for the rounding.
type Synthetic struct {
	options SyntheticOptions
	random  *rand.Rand
	encoder pcmEncoder
	// frameNumber counts all frames, and frameIndex those since startTime.
	frameNumber   uint64
	frameIndex    int
	startTime     time.Time
	gopFrameCount int
	gopBytes      float64
	// remainingBytes is the budget of the current GOP's remaining frames.
	remainingBytes        float64
	isKeyframeRequested   bool
	requestedKeyframeTime time.Time
}

// NewSynthetic validates options and returns the encoder.
func NewSynthetic(options SyntheticOptions) (*Synthetic, error) {
	options.Kbps, options.FPS, options.GOP = cmp.Or(options.Kbps, 2000), cmp.Or(options.FPS, 30), cmp.Or(options.GOP, 2*time.Second)
	if isValid := options.Kbps > 0 && options.FPS > 0 && options.FPS <= 240 && options.GOP > 0; !isValid {
		return nil, fmt.Errorf("synthetic source: kbps %v, fps %v and GOP %v must be positive, and fps at most 240", options.Kbps, options.FPS, options.GOP)
	}
	if len(options.Show) > maxShowSize {
		return nil, fmt.Errorf("synthetic source: show name has %d bytes, limit %d", len(options.Show), maxShowSize)
	}
	gopFrameCount := max(1, math.Round(options.GOP.Seconds()*options.FPS))
	meanFrameBytes := options.Kbps * 1000 / 8 / options.FPS
	gopBytes := meanFrameBytes * gopFrameCount
	if meanFrameBytes < macroblockSize || meanFrameBytes > maxSyntheticFrameSize {
		return nil, fmt.Errorf("synthetic source: kbps %v at fps %v gives frames of %.0f bytes, expected %d to %d",
			options.Kbps, options.FPS, meanFrameBytes, macroblockSize, maxSyntheticFrameSize)
	}
	options.MinKeyframeBytes = cmp.Or(options.MinKeyframeBytes, int(min(7*meanFrameBytes, max(gopBytes/2, meanFrameBytes), maxSyntheticFrameSize)))
	options.MaxKeyframeBytes = cmp.Or(options.MaxKeyframeBytes, options.MinKeyframeBytes)
	if limit := int(min(gopBytes, maxSyntheticFrameSize)); options.MinKeyframeBytes < 0 || options.MinKeyframeBytes > options.MaxKeyframeBytes || options.MaxKeyframeBytes > limit {
		return nil, fmt.Errorf("synthetic source: keyframe size [%d, %d] must be an interval within [0, %d] bytes at kbps %v and GOP %v",
			options.MinKeyframeBytes, options.MaxKeyframeBytes, limit, options.Kbps, options.GOP)
	}
	return &Synthetic{
		options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), gopFrameCount: int(gopFrameCount), gopBytes: gopBytes,
		encoder: newPCMEncoder(max(options.MaxKeyframeBytes, int(meanFrameBytes)), options.GetSurgeFactor != nil),
	}, nil
}

// Restart implements Source. Frame numbers continue.
func (s *Synthetic) Restart(now time.Time) {
	s.startTime, s.frameIndex, s.remainingBytes = now, 0, 0
	if s.options.StartTime.After(now) {
		s.startTime = s.options.StartTime
	}
}

func (s *Synthetic) nextCaptureTime() time.Time {
	return s.startTime.Add(time.Duration(float64(s.frameIndex) / s.options.FPS * float64(time.Second)))
}

func (s *Synthetic) getLabelTime(captureTime time.Time) time.Time {
	if s.options.GetLabelTime == nil {
		return captureTime
	}
	return s.options.GetLabelTime(captureTime)
}

// ReadFrame implements Source.
func (s *Synthetic) ReadFrame(now time.Time) (*media.Frame, time.Time) {
	captureTime := s.nextCaptureTime()
	if captureTime.After(now) {
		return nil, captureTime
	}
	gopIndex := s.frameIndex % s.gopFrameCount
	isKeyframe := gopIndex == 0
	if isKeyframe {
		s.remainingBytes += s.gopBytes
	} else if s.isKeyframeRequested && captureTime.Sub(s.requestedKeyframeTime) >= requestedKeyframeInterval {
		isKeyframe, s.requestedKeyframeTime = true, captureTime
	}
	size := s.remainingBytes / float64(s.gopFrameCount-gopIndex)
	if isKeyframe {
		low, high := float64(s.options.MinKeyframeBytes), float64(s.options.MaxKeyframeBytes)
		size, s.isKeyframeRequested = low*math.Pow(high/low, s.random.Float64()), false
	}
	factor := 1.0
	if s.options.GetSurgeFactor != nil {
		factor = cmp.Or(s.options.GetSurgeFactor(captureTime), 1)
	}
	info := FrameInfo{
		Show: s.options.Show, Rendition: s.options.Rendition,
		FrameNumber: s.frameNumber, CaptureTime: s.getLabelTime(captureTime), Keyframe: isKeyframe,
	}
	data := s.encoder.encodeFrame(info, int(size*factor), s.random)
	s.remainingBytes -= float64(len(data)) / factor
	s.frameIndex++
	s.frameNumber++
	return NewFrame(media.FirstVideoTrack, captureTime, isKeyframe, data), captureTime
}

// RequestKeyframe implements Source.
func (s *Synthetic) RequestKeyframe() { s.isKeyframeRequested = s.options.AnswersKeyframeRequests }

// HasAudio implements Source.
func (*Synthetic) HasAudio() bool { return false }
