package sender

import (
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/support/prefetch"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// This file collects a viewer's frames into bundles. journal/bundles.md has the measurements behind these values.
const (
	maxBundleFrames = 64
	// maxBundleSize, in bytes, fits chunk.MaxBundleShards on every path.
	maxBundleSize = chunk.MaxBundleShards * (udpio.SafeDatagramSize - chunk.PacketOverhead)
	// A pause is shortPause, and longer by twice what the viewer's buffer exceeds fullBufferDelay, which hides a crash.
	shortPause      = 64 * time.Millisecond
	fullBufferDelay = 780 * time.Millisecond
	// With a longer pause, a viewer would answer a crash later, or leave a relay that stops for 200 ms.
	maxPause = 112 * time.Millisecond
	// Beyond maxLongPauseRTT, a recovery needs the whole of a usual buffer.
	maxLongPauseRTT = 150 * time.Millisecond
	// A pause's frames take at most pauseBurstShare of a burst, which leaves room for repairs and for larger frames.
	pauseBurstShare = 0.87
	// A pause needs a link of minPauseHeadroom times the stream's rate.
	minPauseHeadroom = 1.25
	// bufferReserve is the part of a viewer's buffer that its audio device and decoder take.
	bufferReserve = 60 * time.Millisecond
	// timerAdvance makes a pause end at the wake-up that lies that long after its start, and not at the next one.
	timerAdvance = udpio.LongWakeInterval / 2
)

var encoderPool = sync.Pool{New: func() any { return new(chunk.BundleEncoder) }}

// bundleState is what a Sender needs for bundles beside their transfers.
type bundleState struct {
	isAccepted bool
	nextNumber uint16
	// frames holds those of the video queue's bundles, in order. firstFrameID names frames[0].
	firstFrameID uint16
	frames       []*media.Frame
	// New frames are held for the newest bundle's pause, until pauseEndTime.
	pause, pauseEndTime time.Duration
	// meterTime is when a metered backlog would have sent the bundles so far.
	meterTime time.Duration
	// bufferDelay is from the viewer's latest feedback.
	bufferDelay time.Duration
}

// bundleInfo is the part of a transfer that only a bundle has. Its frameCount is 0 for a single frame.
type bundleInfo struct {
	number, firstFrameID   uint16
	frameCount, holdMillis uint8
	// age is by how much the oldest frame trailed the cache at startTime, in milliseconds.
	age uint16
}

func (t *transfer) isBundle() bool { return t.bundle.frameCount > 0 }

func (b *bundleState) getFrames(t *transfer) []*media.Frame {
	return b.frames[t.bundle.firstFrameID-b.firstFrameID:][:t.bundle.frameCount]
}

// findOldestVideo returns the first video frame of t, or else its last frame.
func (b *bundleState) findOldestVideo(t *transfer) *media.Frame {
	if t.isBundle() {
		for _, frame := range b.getFrames(t) {
			if frame.Track.IsVideo() {
				return frame
			}
		}
	}
	return t.frame
}

// releaseFrames removes the frames of the oldest bundles.
func (b *bundleState) releaseFrames(count int) {
	b.frames = slices.Delete(b.frames, 0, count)
	b.firstFrameID += uint16(count)
}

// canUseBundles is false where the audio needs its own priority or copies, or has no video to accompany.
func (s *Sender) canUseBundles(now time.Duration) bool {
	switch {
	case !s.bundles.isAccepted, s.queues[kindVideo].transfers.Len() >= chunk.MaxOpenBundles:
	case s.hasShortDelay(), s.firstFlight != firstFlightNone, s.degradation.isVideoSuspended, s.path.NeedsSmallBursts(now):
	case s.degradation.limits.SuspensionBitrate != 0: // The relay is so late that audio must not wait behind video.
	case now < s.lowBufferEndTime && s.path.RTT() > maxLongPauseRTT && !s.isContinued:
	default:
		audio := s.config.Stream.GetLatest(media.AudioTrack)
		return s.schedule.canBundle() && (audio == nil || s.countAudioCopies(now, audio) == 0)
	}
	return false
}

// startBundle queues the due frames as a bundle. A video frame that cannot be a part of it ends it, and is returned.
func (s *Sender) startBundle(now time.Duration) (next selection) {
	var buffer [maxBundleFrames]*media.Frame
	video, size := buffer[:0], chunk.BundleHeaderSize
	backlogSize := s.chooseBundleBurstSize(now)
	if s.isRefilling(now) {
		backlogSize = max(backlogSize, minRefillBundleSize)
	}
	for len(video) < maxBundleFrames {
		// A backlog is cut into bundles of one burst, so that the schedule can still skip in it.
		if nextSize, backlog := s.schedule.peekVideo(); len(video) > 0 && size+nextSize > backlogSize && backlog > maxPause {
			break
		}
		if next = s.takeFrame(now, kindVideo); !s.fitsBundle(next, size) {
			break
		}
		video, size = append(video, next.frame), size+chunk.MaxFrameHeaderSize+len(next.frame.Data)
		next = selection{}
	}
	pause := time.Duration(0)
	if next.frame == nil {
		pause = s.choosePause(now)
	}
	if len(video) == 0 && pause == 0 {
		return next
	}
	// The audio comes first, because late audio is lost whereas late video catches up.
	state := &s.bundles
	firstIndex := len(state.frames)
	for len(state.frames)-firstIndex < maxBundleFrames && s.queues[kindAudio].transfers.Len() < maxTransfers {
		audio := s.takeFrame(now, kindAudio)
		if !s.fitsBundle(audio, size) {
			if audio.frame != nil {
				s.startTransfers(now, &s.queues[kindAudio], audio)
			}
			break
		}
		state.frames, size = append(state.frames, audio.frame), size+chunk.MaxFrameHeaderSize+len(audio.frame.Data)
	}
	if state.frames = append(state.frames, video...); len(state.frames) == firstIndex {
		return next
	}
	if !s.schedule.isLive() {
		pause = 0
		if next.frame == nil {
			pause = s.chooseBacklogPause(now, size)
		}
	}
	s.queueBundle(now, firstIndex, pause)
	return next
}

// fitsBundle reports whether next may join a bundle that has size bytes.
func (s *Sender) fitsBundle(next selection, size int) bool {
	if next.frame == nil || next.payloadType != chunk.TypeChunk || size+chunk.MaxFrameHeaderSize+len(next.frame.Data) > maxBundleSize {
		return false
	}
	held, isWhole := findHeldShards(s.receivedRanges, next.frame, 0)
	return !isWhole && held.Len() == 0
}

// framePrefetchSize covers an audio frame, and the bytes of a video frame before the CPU's own prefetcher starts. In a
// small show, no other viewer has read them.
const framePrefetchSize = 1024

// queueBundle starts the transfer of the frames from firstIndex.
func (s *Sender) queueBundle(now time.Duration, firstIndex int, pause time.Duration) {
	state := &s.bundles
	frames := state.frames[firstIndex:]
	newestTime, _ := s.config.Stream.NewestCaptureOffset(media.AudioTrack, media.LastVideoTrack)
	oldestTime, hold, wallTime := newestTime, state.pause, s.origin.Add(now)
	for index, frame := range frames {
		oldestTime = min(oldestTime, frame.CaptureOffset())
		if index+1 == len(frames) || frames[index+1].Track != frame.Track {
			hold = min(hold, max(wallTime.Sub(frame.ArrivalTime), 0))
		}
		frames[index] = frame.InEra(s.era)
		prefetch.LoadPrefix(frames[index].Data, framePrefetchSize)
	}
	shardSize, dataCount := chunk.ChooseBundleShardSize(chunk.MeasureBundle(frames), s.getBundleDatagramSize())
	t := transfer{
		selection: selection{frame: frames[len(frames)-1], payloadType: chunk.GetBundleType(pause), timestamp: s.encodePathStatus()},
		bundle: bundleInfo{
			number: state.nextNumber, firstFrameID: state.firstFrameID + uint16(firstIndex), frameCount: uint8(len(frames)),
			holdMillis: uint8(hold.Milliseconds()), age: uint16(min(newestTime-oldestTime, maxBacklog).Milliseconds()),
		},
		startTime: now, datagramSize: uint16(chunk.PacketOverhead + shardSize), dataCount: uint8(dataCount), shardCount: uint8(dataCount),
	}
	if !s.config.DisableParity {
		t.shardCount += uint8(chunk.CountParityShards(dataCount))
	}
	t.scheduleShards(s.countInitialParity(now, &t))
	s.queues[kindVideo].transfers.PushBack(t)
	state.nextNumber++
	state.pause, state.pauseEndTime = pause, now+pause-timerAdvance
}

// choosePause returns how long the viewer's buffer and link let new frames wait.
func (s *Sender) choosePause(now time.Duration) time.Duration {
	if s.config.DisableBatching || s.unvalidated {
		return 0
	}
	var pause time.Duration
	byteRate := float64(s.getSentVideoBitrate()+s.config.Stream.GetBitrate(media.AudioTrack)) / 8
	if s.path.Capacity() >= minPauseHeadroom*byteRate {
		burstDuration := time.Duration(pauseBurstShare * float64(s.path.LargeBurstSize(now, false)) / (byteRate + 1) * float64(time.Second))
		pause = min(s.computeAffordablePause(), burstDuration)
	}
	if s.usesLargeBatches() {
		pause = max(pause, largeBatchInterval+s.chooseBatchExtension()+timerAdvance)
	}
	return truncatePause(pause)
}

func truncatePause(pause time.Duration) time.Duration {
	// A shorter pause would form no fewer bundles than the frames do.
	if pause < 3*chunk.PauseUnit {
		return 0
	}
	return pause.Truncate(chunk.PauseUnit)
}

// computeAffordablePause returns the longest pause with which the viewer's buffer hides repairs and faults. A fault
// finds half of a pause unsent, on average.
func (s *Sender) computeAffordablePause() time.Duration {
	rtt, bufferDelay := s.path.RTT(), s.bundles.bufferDelay
	pause := shortPause + 2*max(bufferDelay-fullBufferDelay, 0)
	if rtt > maxLongPauseRTT || s.followsDeadline() { // A viewer trails its deadline by the lateness of its frames.
		pause = shortPause
	}
	return min(pause, maxPause, bufferDelay-bufferReserve-2*(rtt+repairOverhead))
}

func (s *Sender) chooseBundleBurstSize(now time.Duration) int {
	size := s.burstSize()
	return max(size, s.path.LargeBurstSize(now, s.isPacing || s.pacer.Allowance(size) < 0))
}

// scheduleBundleRepair follows the loss that makes a repair of t due. The repair shares the next bundle's send if the
// viewer's buffer has the time. Otherwise it leaves at once, with the frames of at least half of a pause.
func (s *Sender) scheduleBundleRepair(now time.Duration, t *transfer) {
	state := &s.bundles
	if !t.repaired && s.countRepairRounds(state.pauseEndTime+timerAdvance, t) >= 2 {
		return
	}
	s.batchEndTime = 0
	if state.pauseEndTime-now <= state.pause/2 {
		state.pauseEndTime = now
	}
}
