package playout

import "time"

const (
	// VideoLead is how long before its presentation time a frame goes to Config.OnVideo. It covers a hardware
	// decoder's delay and two refreshes of a display.
	VideoLead = 80 * time.Millisecond
	// maxVideoLateness is how far the picture may trail the sound before frames are left out.
	maxVideoLateness = 300 * time.Millisecond
	// maxPacketLateness is how late Config.OnFrame may get an audio packet. The app plays every packet, so
	// a burst of late ones would delay its sound for good.
	maxPacketLateness = 100 * time.Millisecond
)

func (p *Player) videoLead() time.Duration {
	if p.config.OnFrame != nil {
		return 0
	}
	return VideoLead
}

// findClockTime returns when the clock reaches frame. It returns never if frame is nil, or if the clock
// stops before it.
func (p *Player) findClockTime(frame *Frame) time.Duration {
	if frame == nil || p.state != statePlaying && frame.time >= p.stopPosition {
		return never
	}
	return p.clock.timeOf(frame.time)
}

// deliverVideo returns when the next video frame is due.
func (p *Player) deliverVideo(now time.Duration) time.Duration {
	video := &p.buffer.tracks[Video]
	for {
		clockTime := p.findClockTime(video.frameAt(0))
		if clockTime == never && !video.isOverfull() {
			return never
		}
		// Late frames catch up at twice their rate.
		presentationTime := max(clockTime, now, p.pictureTime+min(video.frameDuration, defaultFrameInterval)/2)
		next := video.frameAt(1)
		isSkipped := next != nil && next.time <= p.startPosition && p.state == statePlaying
		isTooLate := presentationTime-clockTime > maxVideoLateness && p.findClockTime(next) <= presentationTime
		switch dueTime := presentationTime - p.videoLead(); {
		case isSkipped || isTooLate || video.isOverfull():
			p.skipVideo(now)
		case dueTime <= now:
			p.displayVideo(now, presentationTime)
		default:
			return dueTime
		}
	}
}

// skipVideo delivers the oldest video frame for decoding only.
func (p *Player) skipVideo(now time.Duration) {
	p.isSkipping = true
	p.emitVideo(now, VideoFrame{PresentationTime: p.origin.Add(now), IsDecodeOnly: true})
}

// displayVideo delivers the oldest video frame for display.
func (p *Player) displayVideo(now, presentationTime time.Duration) {
	presentationTime = max(presentationTime, p.pictureTime)
	video := &p.buffer.tracks[Video]
	isJump := p.freezes.hasPicture && (p.isSkipping || video.frameAt(0).IsAfterGap)
	if isJump && !p.wasJump {
		p.statistics.SkipCount++
	}
	p.wasJump = isJump || p.wasJump && p.state == stateJoining
	p.isSkipping = false
	p.pictureTime = presentationTime
	p.statistics.PictureCaptureTime = video.frameAt(0).CaptureTime
	p.recordDelay(presentationTime, video.frameAt(0))
	p.freezes.addPicture(presentationTime, video.frameDuration)
	p.emitVideo(now, VideoFrame{PresentationTime: p.origin.Add(presentationTime)})
}

func (p *Player) recordDelay(presentationTime time.Duration, frame *Frame) {
	if p.timing.ClockOffset != 0 {
		p.statistics.Delay = p.timing.ClockOffset + presentationTime - frame.CaptureOffset()
	}
}

// emitVideo completes output with the oldest video frame and passes it to the app.
func (p *Player) emitVideo(now time.Duration, output VideoFrame) {
	video := &p.buffer.tracks[Video]
	output.Frame = &video.frameAt(0).Frame
	p.statistics.VideoFrameCount++
	p.statistics.VideoTrack = output.Track
	if p.config.OnFrame != nil {
		p.config.OnFrame(p.origin.Add(now), output.Frame)
	} else if p.config.OnVideo != nil {
		p.config.OnVideo(p.origin.Add(now), output)
	}
	video.releaseOldest()
}

// deliverAudio releases the packets that the clock has reached. It returns when Config.OnFrame needs the
// next one.
func (p *Player) deliverAudio(now time.Duration) time.Duration {
	for t := &p.buffer.tracks[Audio]; ; t.releaseOldest() {
		frame := t.frameAt(0)
		clockTime := p.findClockTime(frame)
		switch {
		case t.isOverfull():
		case clockTime > now && p.config.OnFrame == nil:
			return never
		case clockTime > now:
			return clockTime
		case p.state != stateJoining && frame.time >= p.startPosition && now-clockTime <= maxPacketLateness:
			p.statistics.AudioFrameCount++
			if !p.buffer.isActive(&p.buffer.tracks[Video]) {
				p.recordDelay(clockTime, frame)
			}
			if p.config.OnFrame != nil {
				p.config.OnFrame(p.origin.Add(now), &frame.Frame)
			}
		}
		if p.config.OnAudio != nil {
			p.config.OnAudio(p.origin.Add(now), &frame.Frame)
		}
	}
}
