package origin

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

const (
	// HeartbeatInterval is the longest time for which an origin appends nothing to a show that has a subscriber.
	HeartbeatInterval = 60 * time.Millisecond
	// HeartbeatPollInterval leaves 35 ms of that, so a show of 30 frames a second needs no heartbeat.
	HeartbeatPollInterval = 25 * time.Millisecond
)

// waitingGeneration is that of the frames in a waitingCache.
const waitingGeneration media.Generation = 1

// State is the state of a Publication. Those from StateReplaced on are final.
type State uint8

const (
	// StateLoading caches the publisher's frames until the show's cues and settings are known, which its first frame must have.
	StateLoading State = iota
	// StateWaiting caches them until it becomes the source.
	StateWaiting
	// StateDisplaced is StateWaiting for a former source, whose route another has superseded or that has expired.
	StateDisplaced
	// StateActive is the show's source.
	StateActive
	// StateReplaced means that a later publisher has taken over.
	StateReplaced
	// StateInterrupted means that another connection of this publisher has taken over, so it may return.
	StateInterrupted
	// StateEvicted means that this relay cannot serve the show, so the publisher should connect to another.
	StateEvicted
	// StateEnded means that an operator has ended the show.
	StateEnded
	// StateRefused means that the parent has no position for this guest.
	StateRefused
	// StateClosed follows Close, unless the publication was in a final state before.
	StateClosed
)

// IsWaiting reports whether the publication may become the source.
func (s State) IsWaiting() bool { return s == StateWaiting || s == StateDisplaced }

// IsFinal reports whether the publication drops all further frames.
func (s State) IsFinal() bool { return s >= StateReplaced }

// Publication is one connection of a publisher at its origin. Any goroutine may call its exported methods.
type Publication struct {
	source  *Source
	onClose func(*Publication)

	// Only the owner of the Source uses these. sentReport is what the registry has got.
	report, sentReport succession.Report
	// mediaTime is the latest lastFrameTime outside a backlog.
	mediaTime     time.Time
	guestRevision uint64

	guests atomic.Pointer[[]shows.Guest]

	// mutex is taken before a stream's. Only the owner of the Source changes state and waitingCache.
	mutex sync.Mutex
	state State
	// generation is valid in StateActive.
	generation media.Generation
	// waitingCache is set before StateActive, so that a takeover waits for no keyframe.
	waitingCache *media.Stream
	cues         cue.Writer
	guestWriter  cue.GuestWriter
	// lastVideoTime is zero before the first video frame. returnTime is the end of the latest stall.
	lastFrameTime, lastVideoTime, returnTime time.Time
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
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.lastFrameTime) >= succession.StallTimeout {
		p.returnTime = now
	}
	if p.lastFrameTime = now; frame.Track.IsVideo() {
		p.lastVideoTime = now
	}
	switch p.state {
	case StateActive:
		p.appendToStream(now, frame)
	case StateLoading, StateWaiting, StateDisplaced:
		appendAtNextPosition(p.waitingCache, waitingGeneration, frame)
	}
}

// TakeKeyframeRequest reports and clears a request from any viewer of the show.
func (p *Publication) TakeKeyframeRequest(track media.Track) bool {
	return p.source.Stream.HasKeyframeRequest(track) && p.State() == StateActive && p.source.Stream.TakeKeyframeRequest(track)
}

// WithdrawRendition is that of the show's Stream, if this publication is its source.
func (p *Publication) WithdrawRendition(track media.Track) {
	if p.State() == StateActive {
		p.source.Stream.WithdrawRendition(track)
	}
}

// Close ends the show's generation if this publication is still its source.
func (p *Publication) Close() { p.onClose(p) }

func (p *Publication) setCues(cues []cue.Cue) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cues.SetCues(cues)
}

func (p *Publication) finishLoading() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state == StateLoading {
		p.state = StateWaiting
	}
}

func (p *Publication) markDisplaced(frames []*media.Frame) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state = StateDisplaced
	p.waitingCache = media.NewStream()
	for _, frame := range frames {
		appendAtNextPosition(p.waitingCache, waitingGeneration, frame.Clone())
	}
}

func (p *Publication) startGeneration(now time.Time, generation media.Generation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	startFrames := p.listStartFrames()
	p.state = StateActive
	p.waitingCache = nil
	p.generation = generation
	p.appendHeartbeat(now)
	for _, frame := range startFrames {
		p.appendToStream(now, frame.Clone()) // A cached frame is immutable, so its copy gets the new position.
	}
}

// listStartFrames returns the frames with which a generation starts. Those are all that a new publisher has sent, unless
// the previous source has covered some of that time. It requires mutex.
func (p *Publication) listStartFrames() []*media.Frame {
	if p.state == StateWaiting {
		previousEnd, _ := p.source.Stream.NewestCaptureOffset(media.AudioTrack, media.LastVideoTrack)
		if frames := p.waitingCache.ListFrames(); len(frames) > 0 {
			first := slices.MinFunc(frames, func(a, b *media.Frame) int { return cmp.Compare(a.CaptureTime, b.CaptureTime) })
			if first.Position == media.Position(waitingGeneration) && first.CaptureOffset() > previousEnd {
				return frames
			}
		}
	}
	// An active publisher that raises its generation has its frames in the stream.
	return cmp.Or(p.waitingCache, p.source.Stream).ListStartFrames()
}

func (p *Publication) finish(now time.Time, state State) {
	p.report.ExitReason = p.findExitReason(state)
	p.reportClose(now)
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
	p.cues.SetClockLead(time.Duration(p.source.relay.registryLead.Load()))
	p.guestWriter.WriteGuests(now, frame)
	p.cues.WriteCues(p.source.relay.GetRegionTime(), frame)
	if isAppended := appendAtNextPosition(p.source.Stream, p.generation, frame); isAppended {
		p.source.RecordArrival(now, frame)
	}
}

func (p *Publication) appendHeartbeat(now time.Time) {
	p.appendToStream(now, &media.Frame{Track: media.HeartbeatTrack, Keyframe: true, CaptureTime: now.UnixMicro()})
}
