package playout

import "time"

const (
	// minStartLevel is enough to start with, because the sender protects its first frames with parity, and
	// slow playback fills the buffer.
	minStartLevel = 60 * time.Millisecond
	// fixedSpeedStartLevel applies where slow playback cannot fill the buffer later.
	fixedSpeedStartLevel = 250 * time.Millisecond
	// maxStartWait ends the wait for media on a link or in a show that delivers too little.
	maxStartWait = 500 * time.Millisecond
	// maxAudioPreroll is how much audio a sender may put before the keyframe at which it starts.
	maxAudioPreroll = 100 * time.Millisecond
	// While the start waits for a backlog, the picture moves to its newest frame every previewInterval.
	previewInterval = 130 * time.Millisecond
	// maxStartExcess is the delay above the target that is not worth a wait: fast playback removes it in 5 s.
	maxStartExcess = 500 * time.Millisecond
	// minStartSkip is the least backlog that is worth decoding unseen.
	minStartSkip = 200 * time.Millisecond
)

func (p *Player) startLevel() time.Duration {
	if p.policy().MaxStretch == 0 {
		return min(fixedSpeedStartLevel, p.config.Policy.TargetDelay)
	}
	return minStartLevel
}

// pollStart starts the clock if enough media is buffered. It returns the next deadline.
func (p *Player) pollStart(now time.Duration, isVideoPending bool) time.Duration {
	p.findStart(now)
	if p.state == stateEmpty {
		return never
	}
	isBuffered := p.buffer.completeEnd()-p.stopPosition >= p.startLevel()
	awaitsPicture := isVideoPending && !p.buffer.tracks[Video].hasStarted
	if timeoutTime := p.stateTime + maxStartWait; now < timeoutTime && (!isBuffered || awaitsPicture) {
		return timeoutTime
	}
	if p.state == stateJoining {
		if deadline := p.fetchBacklog(now); deadline > now {
			return deadline
		}
	}
	p.updatePreview(now)
	p.seekClock(now, p.stopPosition)
	return p.controlTime
}

// fetchBacklog moves stopPosition toward the target delay, through the backlog that has arrived. It returns a
// deadline after now if the start should wait for more.
func (p *Player) fetchBacklog(now time.Duration) time.Duration {
	ideal := now + p.audioLead() + p.liveOffset() + p.expectedBacklog(now) - p.targetDelay()
	reached := max(min(ideal, p.buffer.completeEnd()-p.startLevel()), p.stopPosition)
	tolerance := min(maxStartExcess, p.policy().MaxExcess/2)
	fetchEndTime := p.stateTime + p.config.Policy.MaxFetchWait
	p.isFetchUnfinished = ideal-reached > tolerance
	isPreviewDue := now >= p.pictureTime+previewInterval
	isDone := !p.isFetchUnfinished || now >= fetchEndTime
	needsSkip := ideal-p.stopPosition > tolerance || reached-p.stopPosition >= minStartSkip
	if needsSkip && (isDone || isPreviewDue) {
		p.stopPosition = reached
	}
	if isDone {
		return now
	}
	return min(fetchEndTime, p.updatePreview(now))
}

// updatePreview displays the frame at stopPosition if the picture has stood for previewInterval. It returns
// when to do so again.
func (p *Player) updatePreview(now time.Duration) time.Duration {
	if dueTime := p.pictureTime + previewInterval; now < dueTime {
		return dueTime
	}
	video := &p.buffer.tracks[Video]
	for p.state == stateJoining && video.frames.Len() > 1 && video.frameAt(1).time <= p.stopPosition {
		p.skipVideo(now)
	}
	if video.frames.Len() > 0 && video.frameAt(0).time < p.stopPosition+defaultFrameInterval {
		p.displayVideo(now, now)
	}
	return now + previewInterval
}

// findStart moves stopPosition to the first frame that can be played. It displays that frame at once if it
// is a keyframe after a gap.
func (p *Player) findStart(now time.Duration) {
	first := p.buffer.findFirstFrom(p.stopPosition)
	if first == never {
		return
	}
	if p.state == stateEmpty {
		p.state = stateRefilling
		p.stateTime = now
		p.stopPosition = first
	}
	keyframe := p.buffer.tracks[Video].frameAt(0)
	if keyframe == nil || !keyframe.IsAfterGap {
		return
	}
	if !p.freezes.hasPicture || keyframe.time >= first && keyframe.time <= first+maxAudioPreroll {
		p.state = stateJoining
		p.stateTime = now
		// Motion starts with the frame after the keyframe.
		step := min(p.buffer.tracks[Video].frameDuration, defaultFrameInterval)
		p.stopPosition = keyframe.time + step - maxTimestampJitter
		p.displayVideo(now, now)
	}
}
