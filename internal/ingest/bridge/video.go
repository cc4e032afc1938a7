package bridge

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/ingest/timeline"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

const (
	// A new process first decodes the GOP so far. Beyond these limits, it waits for the next keyframe instead.
	maxCachedFrameCount = 128
	maxCachedByteCount  = 16 << 20
	// handoverDelay is how long a process continues while its successor starts.
	handoverDelay = time.Second
	// timeMargin exceeds the rounding of a timestamp, so that no frame belongs to both processes or to neither.
	timeMargin = 500 * time.Microsecond

	// The first rendition gets targetSourceShare of the source's bitrate. It is set again if it exceeds
	// maxSourceShare or could be minBitrateGain times higher, at most once per minBitrateDuration.
	targetSourceShare  = 0.8
	maxSourceShare     = 0.95
	minBitrateGain     = 1.25
	minBitrateDuration = 2 * time.Second
	// The keyframe of a moving scene has at most about movingKeyframeDuration of the source's bits. A still scene has
	// almost no others, so a share of its bitrate would starve the renditions' more frequent keyframes. Its limit is
	// stillKeyframeRate times the excess a second, of which the CRF spends a fraction.
	movingKeyframeDuration = 400 * time.Millisecond
	stillKeyframeRate      = 8

	// maxVideoDelay is the wait for ffmpeg at which the server counts as overloaded.
	maxVideoDelay = 2 * time.Second
	// startupTimeout is how long a process may take to load and catch up. To replace it sooner would not help.
	startupTimeout = 5 * time.Second
	// effortRecoveryDelay is the time without overload after which a show tries the next better effort level.
	effortRecoveryDelay = 5 * time.Minute
)

// videoTranscoder starts a new process whenever the format, the bitrate or the effort level must change, because
// ffmpeg cannot reconfigure a running encoder.
type videoTranscoder struct {
	processChain
	options   transcodeOptions
	inspector h264.Inspector
	bitrate   bitrateMeter
	backlog   backlog

	format            pictureFormat
	keyframeByteCount int
	// gop has the packets since the last keyframe, or is nil if they exceed the limits.
	gop          []packet
	gopByteCount int

	lastDTS, lastInterval time.Duration
	// isDecodable is false while ffmpeg may be discarding the frames that precede a format's first keyframe.
	isDecodable atomic.Bool
	// minOutputTime is the time.Duration before which frames are stale.
	minOutputTime atomic.Int64

	// The current process was started at replacementDTS.
	replacementDTS time.Duration
	// It encodes from startTime on, with topKbps for the first rendition.
	startTime        time.Duration
	topKbps          int
	effortIndex      int
	effortChangeTime time.Duration
}

func newVideoTranscoder(
	options transcodeOptions, emitFrame func(media.Track, encodedFrame), onFailure func(error),
) *videoTranscoder {
	v := &videoTranscoder{options: options}
	v.minOutputTime.Store(math.MinInt64)
	needsKeyframe := make([]bool, len(options.renditions))
	lastTimes := slices.Repeat([]time.Duration{math.MinInt64}, len(options.renditions))
	v.processChain = processChain{ffmpegPath: options.ffmpegPath, onFailure: onFailure, onFrame: func(frame encodedFrame) {
		if frame.pts < lastTimes[frame.renditionIndex]+maxPaddingOffset && !frame.isKeyframe {
			return // A padding frame.
		}
		lastTimes[frame.renditionIndex] = frame.pts
		v.backlog.removeFrames(frame.pts)
		v.isDecodable.Store(true)
		isDropped := &needsKeyframe[frame.renditionIndex]
		*isDropped = frame.pts < time.Duration(v.minOutputTime.Load()) || *isDropped && !frame.isKeyframe
		if !*isDropped {
			emitFrame(media.FirstVideoTrack, frame)
		}
	}}
	return v
}

// addPacket takes now and the packet's times on the show's timeline.
func (v *videoTranscoder) addPacket(ctx context.Context, now time.Duration, next packet) {
	canStartDecoding := true
	if next.stream.codec == codecAVC {
		unit := v.inspector.InspectAccessUnit(next.data)
		if unit.HasSPS && !unit.HasPicture {
			return // The inspector adds the parameter sets to each IDR.
		}
		if canStartDecoding = unit.IsIDR || unit.HasRecoveryPoint; !continuesPicture(next.data) {
			next.data = unit.Data
		}
	}
	format := next.parsePictureFormat()
	if format.header == "" && v.current != nil && next.stream.codec != v.current.stream.codec {
		return
	}
	v.recordTiming(next)
	v.cachePacket(next, format.header != "")
	hasNewFormat := format.header != "" && format != v.format
	if hasNewFormat || canStartDecoding {
		v.isDecodable.Store(canStartDecoding)
	}
	delay := v.backlog.measureDelay(now)
	canHandOver := v.gop != nil && delay < handoverDelay/2
	switch {
	case hasNewFormat:
		v.current.closeInput()
		v.format, v.bitrate = format, bitrateMeter{}
		v.replaceProcess(ctx, next.pts)
	case v.current == nil:
		return
	case v.gop != nil && next.dts-v.replacementDTS > startupTimeout && delay > maxVideoDelay:
		v.skipBacklog(now)
		v.replaceProcess(ctx, next.pts)
	case canHandOver && v.effortIndex > 0 && now-v.effortChangeTime > effortRecoveryDelay:
		v.effortIndex, v.effortChangeTime = v.effortIndex-1, now
		v.replaceProcess(ctx, next.dts+handoverDelay)
	case canHandOver && (v.current.hasExpired(next.dts) || v.needsNewBitrate(next.dts)):
		v.replaceProcess(ctx, next.dts+handoverDelay)
	default:
		v.current.writePacket(next)
	}
	if next.dts >= v.startTime {
		v.previous.closeInput()
	} else if v.previous != nil && !v.previous.isInputClosed.Load() {
		v.previous.writePacket(next)
	}
	if v.isDecodable.Load() {
		v.backlog.addFrame(next.dts, max(now, next.dts))
	}
}

// terminateFrame makes ffmpeg decode the last frame without waiting for the next one.
func (v *videoTranscoder) terminateFrame() {
	for _, running := range []*process{v.previous, v.current} {
		if running == nil || running.isInputClosed.Load() {
			continue
		}
		if data := frameTerminators[running.stream.codec]; data != nil {
			running.writePacket(packet{dts: v.lastDTS + timeMargin, pts: v.lastDTS + timeMargin, data: data})
		}
	}
}

func (v *videoTranscoder) recordTiming(next packet) {
	interval := next.dts - v.lastDTS
	if next.isStale {
		v.minOutputTime.Store(int64(next.pts + timeMargin))
	} else if interval > timeline.StaleAge+2*v.lastInterval {
		// ffmpeg still holds the last frames from before the pause.
		v.minOutputTime.Store(int64(min(next.dts, next.pts) - timeMargin))
	}
	v.bitrate.addFrame(min(interval, 2*v.lastInterval), len(next.data)) // A pause is not a lower bitrate.
	v.lastDTS, v.lastInterval = next.dts, interval
}

// continuesPicture reports whether H.264 data starts with a slice that is not its picture's first. Some encoders send each
// slice in a packet of its own, and parameter sets in front of it would end the picture.
func continuesPicture(data []byte) bool {
	for unit := range h264.SplitNALUnits(data) {
		return h264.GetNALType(unit).IsSlice() && len(unit) > 1 && unit[1]&0x80 == 0 // first_mb_in_slice is not 0.
	}
	return false
}

func (v *videoTranscoder) cachePacket(next packet, startsGOP bool) {
	switch v.gopByteCount += len(next.data); {
	case startsGOP:
		v.gop, v.gopByteCount, v.keyframeByteCount = []packet{next}, len(next.data), len(next.data)
	case v.gop != nil && len(v.gop) < maxCachedFrameCount && v.gopByteCount <= maxCachedByteCount:
		v.gop = append(v.gop, next)
	default:
		v.gop = nil
	}
}

func (v *videoTranscoder) computeBitrates() []int {
	sourceKbps, keyframeKbits := v.bitrate.getKbps(), float64(v.keyframeByteCount)*8/1000
	stillKbps := stillKeyframeRate * (keyframeKbits - movingKeyframeDuration.Seconds()*sourceKbps)
	return v.options.renditions.computeBitrates(v.format.getLongSide(), max(targetSourceShare*sourceKbps, stillKbps))
}

func (v *videoTranscoder) needsNewBitrate(dts time.Duration) bool {
	if dts-v.replacementDTS < minBitrateDuration {
		return false
	}
	currentKbps, targetKbps := float64(v.topKbps), float64(v.computeBitrates()[0])
	return currentKbps > targetKbps*maxSourceShare/targetSourceShare || targetKbps > minBitrateGain*currentKbps
}

// skipBacklog discards the frames that wait for ffmpeg, and selects a cheaper encoding unless a burst explains them.
func (v *videoTranscoder) skipBacklog(now time.Duration) {
	hasBurst := v.backlog.hasBurst()
	for _, running := range []*process{v.oldest, v.previous, v.current} {
		if running != nil {
			running.closeInput()
			running.kill()
		}
	}
	v.backlog.removeFrames(math.MaxInt64)
	if hasBurst {
		return
	}
	v.effortIndex, v.effortChangeTime = min(v.effortIndex+1, len(effortLevels)-1), now
	v.options.onOverload(v.effortIndex)
}

// replaceProcess starts a process that decodes the cached GOP, and encodes the frames from startTime on.
func (v *videoTranscoder) replaceProcess(ctx context.Context, startTime time.Duration) {
	bitrates := v.computeBitrates()
	v.replacementDTS, v.startTime, v.topKbps = v.lastDTS, startTime-timeMargin, bitrates[0]
	if v.current != nil {
		v.current.endTime.Store(int64(v.startTime))
	}
	next := newProcess(v.gop[0])
	arguments := v.format.buildOptions() + " " + inputArguments + " " +
		buildVideoArguments(v.format, v.options.renditions, bitrates, v.effortIndex, v.startTime+next.timeOffset)
	v.startProcess(ctx, next, arguments)
	for _, cached := range v.gop {
		next.writePacket(cached)
	}
}
