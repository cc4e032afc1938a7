package playout

import "time"

const (
	// controlInterval is the time between two choices of the speed.
	controlInterval = 100 * time.Millisecond
	// maxRewind is how far the clock goes back, when it stops, to the track that ran out first.
	maxRewind = 300 * time.Millisecond
	// backlogTimeout is how long the frames must not have gained on real time before a skip. A skip before
	// the whole backlog has arrived would need a second one.
	backlogTimeout = 800 * time.Millisecond
)

// followDevice moves the clock by what the audio device has gained or lost.
func (p *Player) followDevice() {
	if p.config.Audio != nil {
		drift := time.Duration(p.config.Audio.drift.Load())
		p.clock = p.clock.shiftedBy(drift - p.drift)
		p.drift = drift
	}
}

func (p *Player) setClock(next clock) {
	p.clock = next
	if p.config.Audio != nil {
		p.config.Audio.schedule.Store(&schedule{
			clock: next.shiftedBy(-p.drift), origin: p.origin, seekCount: p.seekCount,
		})
	}
}

// seekClock plays from position as soon as the audio device can.
func (p *Player) seekClock(now, position time.Duration) {
	p.state = statePlaying
	p.startPosition = position
	p.seekCount++
	p.setClock(clock{anchorTime: now + p.audioLead(), anchorPosition: position, speed: 1})
	p.updateSpeed(now)
}

func (p *Player) stopClock(position time.Duration) {
	p.state = stateEmpty
	p.stopPosition = position
	if p.config.Audio != nil {
		p.config.Audio.schedule.Store(nil)
	}
}

// steerClock stops the clock, skips or changes the speed. It returns the next deadline.
func (p *Player) steerClock(now time.Duration) time.Duration {
	// A Poll for a frame or packet in the second half of the interval saves a timer.
	if now >= p.controlTime-controlInterval/2 {
		if p.isBeforeGap(now) {
			p.stopClock(p.clock.positionAt(now + p.audioLead()))
			return never
		}
		p.updateSpeed(now)
		p.removeExcess(now)
		p.addMissingDelay(now)
	}
	end := p.buffer.end()
	underrunTime := p.clock.timeOf(end) - p.audioLead()
	if now >= underrunTime {
		if completeEnd := p.buffer.completeEnd(); end-completeEnd <= maxRewind {
			end = completeEnd
		}
		p.stopClock(end - maxTimestampJitter)
	}
	return min(underrunTime, p.controlTime)
}

// playableEnd returns where the media runs out. Video of which the link carries only parts does not count.
func (p *Player) playableEnd() time.Duration {
	if p.isLinkFull() {
		return p.buffer.end()
	}
	return p.buffer.completeEnd()
}

func (p *Player) measureDelay(now time.Duration) time.Duration {
	return now + p.liveOffset() - p.clock.positionAt(now)
}

func (p *Player) updateSpeed(now time.Duration) {
	p.controlTime = now + controlInterval
	delay := p.measureDelay(now)
	p.statistics.BufferDelay = max(delay, 0)
	state := bufferState{
		target: p.targetDelay() - p.audioLead(),
		excess: delay - p.targetDelay(),
		level:  p.playableEnd() - p.clock.positionAt(now+p.audioLead()),
	}
	// A backlog that is about to arrive counts as buffered.
	backlog := p.expectedBacklog(now)
	state.excess += backlog
	state.level += backlog
	if speed := p.speeds.chooseSpeed(now, state, p.clock.speed, p.policy().MaxStretch); speed != p.clock.speed {
		// The app already has the media up to changeTime.
		changeTime := now + max(p.audioLead(), p.videoLead())
		p.setClock(clock{anchorTime: changeTime, anchorPosition: p.clock.positionAt(changeTime), speed: speed})
	}
}

// addMissingDelay pauses once if a fixed speed cannot build the buffer that the host's bursts require.
func (p *Player) addMissingDelay(now time.Duration) {
	delay := p.measureDelay(now)
	if p.policy().MaxStretch == 0 && delay < min(p.buffer.recurringPause(), maxBufferedPause) {
		p.setClock(p.clock.shiftedBy(delay - p.targetDelay()))
	}
}

// isBeforeGap reports whether nothing is left to play for a while, and the wait is not needed to keep the
// delay: the sender has skipped, or the delay is too large.
func (p *Player) isBeforeGap(now time.Duration) bool {
	video := &p.buffer.tracks[Video]
	next := p.buffer.findFirstFrom(p.clock.positionAt(now))
	if next == never || p.clock.timeOf(next)-now-p.audioLead() <= computeFreezeThreshold(video.frameDuration) {
		return false
	}
	return video.frames.Len() > 0 && video.frameAt(0).IsAfterGap || p.measureDelay(now)-p.targetDelay() > largeExcess
}

// removeExcess skips a delay that is too large for the speed to remove.
func (p *Player) removeExcess(now time.Duration) {
	excess := p.measureDelay(now) - p.targetDelay()
	destination := p.clock.positionAt(now+p.audioLead()) + excess
	if now-p.buffer.backlogTime < backlogTimeout || destination+p.startLevel()/2 > p.playableEnd() {
		return
	}
	maxExcess := p.policy().MaxExcess
	if p.isLinkFull() {
		// The picture is jumping anyway.
		maxExcess = min(maxExcess, fullLinkDelay+delayTolerance)
	} else if p.isFetchUnfinished {
		maxExcess = min(maxExcess, maxStartExcess)
	}
	p.isFetchUnfinished = false
	if excess > maxExcess {
		p.seekClock(now, destination)
	}
}
