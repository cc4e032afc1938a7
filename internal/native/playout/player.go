// Package playout decides when a viewer's decodable frames are presented.
package playout

import (
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	never = time.Duration(math.MaxInt64)
	// VideoGapTimeout is how long the picture stands still for a missing frame when a later keyframe is
	// complete. It is below freezeThreshold.
	VideoGapTimeout = 170 * time.Millisecond
	// repairMargin is how much longer than a round trip a repair may take.
	repairMargin = 25 * time.Millisecond
)

// Config configures a Player.
type Config struct {
	// OnFrame receives frames at their render time, from Poll. The frame is valid only during the call.
	OnFrame func(now time.Time, frame *media.Frame)
}

// Statistics holds a Player's counters and current state.
type Statistics struct {
	VideoFrameCount, AudioFrameCount uint64
	// SkipCount counts the jumps to a video keyframe, rendition switches included.
	SkipCount uint64
	// FreezeCount and FreezeDuration cover the gaps of over 200 ms between rendered video frames.
	FreezeCount    uint64
	FreezeDuration time.Duration
	// BufferDelay is the current playout delay, and TargetDelay the one that the buffer steers to.
	BufferDelay, TargetDelay time.Duration
	// VideoTrack is the track of the latest video frame, or 0.
	VideoTrack media.Track
}

// Player schedules one viewer's frames. Its times are offsets from origin.
type Player struct {
	config     Config
	origin     time.Time
	lastTime   time.Duration
	rtt        time.Duration
	buffer     buffer
	statistics Statistics
}

// New returns an empty Player.
func New(now time.Time, config Config) *Player {
	return &Player{config: config, origin: now, buffer: buffer{speed: 1}}
}

func (p *Player) advanceTime(wallTime time.Time) time.Duration {
	p.lastTime = max(p.lastTime, wallTime.Sub(p.origin))
	return p.lastTime
}

// SetPath sets the round-trip time, and for how long a relay crash interrupts the media.
func (p *Player) SetPath(rtt, crashDuration time.Duration) {
	p.rtt = rtt
	p.buffer.targetDelay = min(max(crashDuration, minTargetDelay), maxTargetDelay)
	p.buffer.reserve = min(max(rtt, minReserve), maxReserve)
}

// AddFrame takes ownership of the next frame of its kind.
func (p *Player) AddFrame(now time.Time, frame *Frame) {
	frame.readyTime = p.advanceTime(now)
	p.buffer.queues[frame.kind()].addFrame(frame)
}

// BufferLevel returns the playing time that is left if no further frame arrives.
func (p *Player) BufferLevel(time.Time) time.Duration {
	if video := &p.buffer.queues[Video]; video.started {
		return video.getLevel()
	}
	return p.buffer.queues[Audio].getLevel()
}

// Statistics returns the counters since New.
func (p *Player) Statistics() Statistics {
	statistics := p.statistics
	statistics.BufferDelay = min(p.buffer.delay, MaxDelay)
	statistics.TargetDelay = p.buffer.targetDelay
	return statistics
}

// SkipTime returns when to stop waiting for the missing frames before entryPoint, or the zero time.
func (p *Player) SkipTime(entryPoint *Frame) time.Time {
	queue := &p.buffer.queues[entryPoint.kind()]
	arrivalTime := entryPoint.ArrivalTime.Sub(p.origin)
	switch {
	case queue.frames.Len() > 0:
		return time.Time{}
	case !queue.started:
		return p.origin
	case entryPoint.kind() == Video:
		// The loss was reported before entryPoint completed, so its first repair arrives within a round trip.
		return p.origin.Add(max(queue.renderTime+VideoGapTimeout, arrivalTime+min(p.rtt+repairMargin, VideoGapTimeout)))
	default:
		return p.origin.Add(min(p.buffer.getClockTime(entryPoint, false), arrivalTime+p.buffer.targetDelay))
	}
}

// Poll renders the frames that are due. It returns the next deadline, or the zero time.
func (p *Player) Poll(wallTime time.Time, isVideoPending bool) time.Time {
	now := p.advanceTime(wallTime)
	video := &p.buffer.queues[Video]
	for {
		kind, dueTime := p.buffer.findNext(isVideoPending)
		if dueTime == never {
			return time.Time{}
		}
		if dueTime > now {
			return p.origin.Add(dueTime)
		}
		if gap := now - video.renderTime; kind == Video && video.started && gap > freezeThreshold {
			p.statistics.FreezeCount++
			p.statistics.FreezeDuration += gap
		}
		p.deliverFrame(wallTime, p.buffer.takeFrame(now, kind, dueTime))
	}
}

func (p *Player) deliverFrame(wallTime time.Time, frame *Frame) {
	if frame.kind() == Video {
		if frame.IsAfterGap && p.statistics.VideoFrameCount > 0 {
			p.statistics.SkipCount++
		}
		p.statistics.VideoFrameCount++
		p.statistics.VideoTrack = frame.Track
	} else {
		p.statistics.AudioFrameCount++
	}
	if p.config.OnFrame != nil {
		p.config.OnFrame(wallTime, &frame.Frame)
	}
	frame.Storage.Release()
}
