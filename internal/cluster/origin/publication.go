package origin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
)

// HeartbeatInterval is the longest time for which an origin appends nothing.
const HeartbeatInterval = 50 * time.Millisecond

// minPauseDuration is the gap between two polls of a Publication that counts as a pause of this process.
const minPauseDuration = standbySilenceTimeout / 2

// maxKeyframeWait is how long a displaced host who sends again waits for its keyframe. It covers x264's default GOP.
const maxKeyframeWait = 15 * time.Second

// State is the state of a Publication. Those from StateReplaced on are final.
type State uint8

const (
	// StateWaiting caches the host's frames until the source fails.
	StateWaiting State = iota
	// StateActive is the show's source.
	StateActive
	// StateReplaced means that a later host has taken over.
	StateReplaced
	// StateInterrupted means that an earlier host or another connection of this one has taken over, so the host should return.
	StateInterrupted
	// StateEvicted means that this relay cannot serve the show, so the host should connect to another.
	StateEvicted
	// StateClosed follows Close, unless the publication was in a final state before.
	StateClosed
)

// IsFinal reports whether the publication drops all further frames.
func (s State) IsFinal() bool { return s >= StateReplaced }

// Publication is one host connection at its origin. It is safe for concurrent use.
type Publication struct {
	source  *Source
	host    Host
	onClose func()
	// hasReplacedToken is true if the host's token had just been replaced when it connected.
	hasReplacedToken bool

	// Relay.Lock guards these. startTime and hostRecord date from the latest change to StateActive.
	waitStartTime, startTime time.Time
	hostRecord               *HostRecord

	// mutex is taken after Relay.Lock and before a stream's. A change of state or waitingCache requires both locks.
	mutex sync.Mutex
	state State
	// generation is valid in StateActive.
	generation media.Generation
	// waitingCache is set in StateWaiting, so that a takeover waits for no keyframe.
	waitingCache   *media.Stream
	lastAppendTime time.Time
	cues           cue.Writer
	// hasSentVideo is true once Stream has got video from this host.
	hasSentVideo bool
	// returnTime is when the frames that it has sent in StateWaiting began, after their latest gap.
	returnTime time.Time
	// lastPollTime is that of Run, and resumeTime is when Run last noticed a pause of this process.
	lastPollTime, resumeTime time.Time
}

// State returns the present state.
func (p *Publication) State() State {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state
}

// AppendFrame takes ownership of frame, and assigns its Generation and Position. It drops the frames of
// a track before its first keyframe, and all frames in a final state.
func (p *Publication) AppendFrame(frame *media.Frame) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch p.state {
	case StateActive:
		p.appendToStream(time.Now(), frame)
	case StateWaiting:
		appendAtNextPosition(p.waitingCache, 1, frame)
		now := time.Now()
		if now.Sub(p.lastAppendTime) >= maxFrameInterval {
			p.returnTime = now
		}
		p.lastAppendTime = now
	}
}

// TakeKeyframeRequest reports and clears a request from any viewer of the show.
func (p *Publication) TakeKeyframeRequest(track media.Track) bool {
	return p.State() == StateActive && p.source.Stream.TakeKeyframeRequest(track)
}

// Close ends the show's generation if this publication is still its source.
func (p *Publication) Close() {
	defer p.onClose()
	p.source.relay.Lock.Lock()
	defer p.source.relay.Lock.Unlock()
	if !p.state.IsFinal() {
		p.source.removeHost(time.Now(), p, StateClosed)
	}
}

func (p *Publication) startWaiting(now time.Time) {
	p.waitStartTime = now
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state = StateWaiting
	p.waitingCache = media.NewStream()
	p.lastAppendTime = time.Time{}
}

func (p *Publication) startGeneration(now time.Time, generation media.Generation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// An active host who raises its generation has its frames in the stream.
	startFrames := cmp.Or(p.waitingCache, p.source.Stream).ListStartFrames()
	p.state = StateActive
	p.waitingCache = nil
	p.generation = generation
	p.appendHeartbeat(now)
	for _, frame := range startFrames {
		p.appendToStream(now, frame.Clone()) // A cached frame is immutable, so its copy gets the new position.
	}
}

func (p *Publication) finish(state State) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state = state
	p.waitingCache = nil
}

func appendAtNextPosition(stream *media.Stream, generation media.Generation, frame *media.Frame) bool {
	frame.Generation = generation
	frame.Position = media.Position(generation)
	if latest := stream.GetLatest(frame.Track); latest != nil && latest.Generation == generation {
		frame.Position = latest.Position + 1
	}
	return stream.Append(frame)
}

func (p *Publication) appendToStream(now time.Time, frame *media.Frame) {
	if frame.ArrivalTime.IsZero() {
		frame.ArrivalTime = now
	}
	p.cues.SetPresentationDelay(p.source.Stream.GetSettings().GetPresentationDelay())
	p.cues.WriteCues(p.source.relay.GetRegionTime(), frame)
	if isAppended := appendAtNextPosition(p.source.Stream, p.generation, frame); isAppended {
		p.lastAppendTime = now
		p.hasSentVideo = p.hasSentVideo || frame.Track.IsVideo()
		p.source.RecordArrival(now, frame)
	}
}

func (p *Publication) appendHeartbeat(now time.Time) {
	p.appendToStream(now, &media.Frame{Track: media.HeartbeatTrack, Keyframe: true, CaptureTime: now.UnixMicro()})
}

// Run appends heartbeats, and takes over from a failed source, until ctx ends or the state is final.
func (p *Publication) Run(ctx context.Context) {
	for timer := time.NewTimer(0); !p.State().IsFinal(); {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		now := time.Now()
		// After a pause of this process, the silence says nothing about the source.
		if now.Sub(p.recordPoll(now)) >= standbySilenceTimeout && p.isWaitingWithFrames(now) {
			p.takeOverIfSourceFailed(now)
		}
		timer.Reset(p.pollHeartbeat(now))
	}
}

// recordPoll returns resumeTime.
func (p *Publication) recordPoll(now time.Time) time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.lastPollTime) > minPauseDuration {
		p.resumeTime = now
	}
	p.lastPollTime = now
	return p.resumeTime
}

// wasRecentlyPaused reports whether frames that were queued during a pause of this process still count as recent.
func (p *Publication) wasRecentlyPaused(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Sub(p.lastPollTime) > minPauseDuration || now.Sub(p.resumeTime) < maxFrameInterval+minPauseDuration
}

// pollHeartbeat appends a heartbeat if one is due, and returns the time until the next may be.
func (p *Publication) pollHeartbeat(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state != StateActive {
		return HeartbeatInterval
	}
	if silence := now.Sub(p.lastAppendTime); silence < HeartbeatInterval {
		return HeartbeatInterval - silence
	}
	p.appendHeartbeat(now)
	return HeartbeatInterval
}

func (p *Publication) isWaitingWithFrames(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state == StateWaiting && now.Sub(p.lastAppendTime) < maxFrameInterval
}

// awaitsKeyframe reports whether this is a displaced host whose takeover would stop the picture. It requires StateWaiting.
func (p *Publication) awaitsKeyframe(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isVideo := func(frame *media.Frame) bool { return frame.Track.IsVideo() }
	return !p.host.IsStandby && p.hasSentVideo && now.Sub(p.returnTime) < maxKeyframeWait &&
		!slices.ContainsFunc(p.waitingCache.ListStartFrames(), isVideo)
}

func (p *Publication) takeOverIfSourceFailed(now time.Time) {
	source := p.source
	source.relay.Lock.Lock()
	defer source.relay.Lock.Unlock()
	switch {
	case p.state != StateWaiting:
	case source.shouldTakeOver(now, p):
		if source.record.IsLive(now) && source.measureMediaSilence(now) < maxFrameInterval && p.awaitsKeyframe(now) {
			return // The substitute still has a picture.
		}
		source.relay.Logger.Warn("standby feed takes over",
			"show", source.record.Show, "previous_origin", source.record.OriginName)
		source.activateHost(now, p)
	case !p.host.IsStandby && p.hostRecord != nil:
		// A substitute took over from this host, and has yielded to another connection since.
		source.removeHost(now, p, pickFinalState(source.isReplacedByRecord(p)))
	}
}
