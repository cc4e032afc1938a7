package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/audio"
	"github.com/liverelay/liverelay/internal/native/linkshare"
	"github.com/liverelay/liverelay/internal/native/playout"
	"github.com/liverelay/liverelay/internal/native/viewer"
)

// The format of the samples from ReadAudio.
const (
	SampleRate   = audio.SampleRate
	ChannelCount = audio.ChannelCount
)

// maxOutputLatency is above that of any wireless speaker that can keep lip sync with a live show.
const maxOutputLatency = 2 * time.Second

// VideoFrame is one H.264 access unit. Every frame goes to the decoder, in order.
type VideoFrame struct {
	Frame
	// PresentationTime is when to display the frame, up to 80 ms from now. It has a monotonic clock reading.
	PresentationTime time.Time
	// IsDecodeOnly marks a frame that must not be displayed.
	IsDecodeOnly bool
}

// audioReader connects the app's audio thread to the current engine.
type audioReader struct {
	output atomic.Pointer[playout.AudioOutput]
	// mutex guards renderer. Only ReadAudio takes it.
	mutex    sync.Mutex
	renderer *audio.Renderer
}

func (o *Options) validatePlayback() error {
	if o.OnFrame != nil && o.OnVideo != nil {
		return errors.New("both OnFrame and OnVideo are set, expected at most one")
	}
	if o.OnFrame != nil && o.OnGuestVideo != nil {
		return errors.New("both OnFrame and OnGuestVideo are set, expected OnVideo in place of OnFrame")
	}
	if o.TargetDelay != 0 && (o.TargetDelay < playout.MinTargetDelay || o.TargetDelay > playout.MaxTargetDelay) {
		return fmt.Errorf("TargetDelay is %s, expected 0 or %s to %s",
			o.TargetDelay, playout.MinTargetDelay, playout.MaxTargetDelay)
	}
	return nil
}

// ReadAudio fills pcm with the next 16-bit samples, left and right in turn, of the host and all guests. Call it from the audio device's
// callback: the picture follows the device's clock. outputLatency is the time until the first of these
// samples is heard. The samples are silent while nothing plays, and with Options.OnFrame. ReadAudio never
// waits for the network or for the goroutine of Run.
func (v *Viewer) ReadAudio(pcm []int16, outputLatency time.Duration) {
	now := time.Now()
	v.audio.read(now, pcm, outputLatency)
	v.guests.mixAudio(now, pcm, outputLatency)
}

func (r *audioReader) read(now time.Time, pcm []int16, outputLatency time.Duration) {
	heardTime := now.Add(min(max(outputLatency, 0), maxOutputLatency))
	// An incomplete pair of samples would swap the channels of the next call.
	size := len(pcm) / ChannelCount * ChannelCount
	clear(pcm[size:])
	r.mutex.Lock()
	defer r.mutex.Unlock()
	output := r.output.Load()
	r.renderer.Render(pcm[:size], func(offset time.Duration) audio.Step {
		return output.NextStep(now, heardTime.Add(offset)).Step
	})
}

// SetMaxBitrate limits the video to the best rendition of at most bitsPerSecond, or to the lowest if there is
// none. Each guest gets the same limit, and no video if none fits. A value of 0 or less removes the limit.
func (v *Viewer) SetMaxBitrate(bitsPerSecond int) {
	v.maxBitrate.Store(int64(bitsPerSecond))
	v.wakeLoop()
}

func (v *Viewer) getMaxBitrate() int { return max(int(v.maxBitrate.Load()), 0) }

// Pause leaves the relay and stops all traffic, frames and sound, for example when the app goes into the
// background. Run continues.
func (v *Viewer) Pause() {
	v.isPaused.Store(true)
	v.needsLeave.Store(true)
	v.wakeLoop()
}

// Resume ends a Pause with a new join near the live edge. The first video frame is then a keyframe, so the
// app may have replaced its decoder.
func (v *Viewer) Resume() {
	v.isPaused.Store(false)
	select {
	case v.resumeSignal <- struct{}{}:
	default:
	}
}

// waitForResume ends the current engine, and blocks until Resume or the end of ctx.
func (v *Viewer) waitForResume(ctx context.Context) {
	v.stopEngine(ctx)
	v.carryOverStatistics()
	for v.isPaused.Load() && ctx.Err() == nil {
		select {
		case <-v.resumeSignal:
		case <-ctx.Done():
		}
	}
	// The system may have closed the socket or changed the network.
	v.isNetworkChanged.Store(true)
}

// carryOverStatistics keeps the totals of an engine that has stopped.
func (v *Viewer) carryOverStatistics() {
	v.mutex.Lock()
	v.statistics = v.statistics.addTotalsTo(Statistics{})
	v.earlierStatistics = v.statistics
	v.mutex.Unlock()
}

// stopEngine tells the relay and silences the audio.
func (v *Viewer) stopEngine(ctx context.Context) {
	v.audio.output.Store(&playout.AudioOutput{})
	v.guests.stopPlayers(ctx)
	v.guestList = guestList{}
	v.leadership.Store(nil)
	v.mutex.Lock()
	v.link.meter = linkshare.Meter{}
	v.mutex.Unlock()
	v.tokenRefresh.isNeeded = false
	v.tokenRefresh.cancelCall()
	if v.engine != nil && v.engine.Err() == nil {
		v.sendLeave(ctx)
	}
	v.engine = nil
}

// sendLeave also uses a new socket if a network change is pending, because either network may be the one that works.
func (v *Viewer) sendLeave(ctx context.Context) {
	socket := v.socket.Load()
	v.engine.Leave(time.Now(), socket)
	socket.Flush()
	if v.isNetworkChanged.Load() && v.replaceSocket(ctx) == nil {
		socket = v.socket.Load()
		v.engine.RepeatLeave(time.Now(), socket.link, socket)
		socket.Flush()
	}
}

// isEngineObsolete reports whether a call of Pause or Prepare is about to stop the engine. The app may have replaced
// its decoder since, so it gets none of the frames that are still due.
func (v *Viewer) isEngineObsolete() bool {
	return v.needsLeave.Load() || v.needsPreparation.Load() && !v.isPreparing
}

// configurePlayback connects a new engine to the app.
func (v *Viewer) configurePlayback(config *viewer.Config) {
	config.Policy = playout.DefaultPolicy()
	config.Policy.TargetDelay = cmp.Or(v.options.TargetDelay, playout.DefaultTargetDelay)
	config.Audio, config.OnArrival = v.audio.output.Load(), v.handleArrival
	config.OnAudio = func(now time.Time, frame *media.Frame) {
		if !v.isEngineObsolete() {
			v.queueCues(frame, now)
		}
	}
	if onFrame := v.options.OnFrame; onFrame != nil {
		config.OnFrame = func(now time.Time, frame *media.Frame) {
			if v.isEngineObsolete() {
				return
			}
			onFrame(convertFrame(frame))
			v.queueCues(frame, now)
		}
		return
	}
	config.OnVideo = func(_ time.Time, frame playout.VideoFrame) {
		if v.isEngineObsolete() {
			return
		}
		if onVideo := v.options.OnVideo; onVideo != nil {
			onVideo(VideoFrame{convertFrame(frame.Frame), frame.PresentationTime, frame.IsDecodeOnly})
		}
		v.queueCues(frame.Frame, frame.PresentationTime)
	}
}

func convertFrame(frame *media.Frame) Frame {
	return Frame{
		IsVideo: frame.Track.IsVideo(), IsKeyframe: frame.Keyframe, CaptureTime: time.UnixMicro(frame.CaptureTime),
		Data: frame.Data,
	}
}

// addTotalsTo returns current, with the counters of s added.
func (s Statistics) addTotalsTo(current Statistics) Statistics {
	current.FirstFrameTime = cmp.Or(s.FirstFrameTime, current.FirstFrameTime)
	current.WatchTime += s.WatchTime
	current.FreezeTime += s.FreezeTime
	current.FreezeCount += s.FreezeCount
	current.VideoFrameCount += s.VideoFrameCount
	current.ReceivedByteCount += s.ReceivedByteCount
	current.ReceivedPacketCount += s.ReceivedPacketCount
	current.LostPacketCount += s.LostPacketCount
	current.JoinCount += s.JoinCount
	current.RestartCount += s.RestartCount
	current.ResumeCount += s.ResumeCount
	return current
}
