package playout

import "time"

// announcementLifetime covers the rest of a backlog on a link with little spare capacity.
const announcementLifetime = 3 * time.Second

// announcement is the sender's statement of its live edge.
type announcement struct {
	captureMilliseconds uint32
	// It arrived at arrivalTime. From endTime on, the frames' own arrival times apply.
	arrivalTime, endTime time.Duration
}

// SetLiveEdge takes the low 32 bits of the capture time, in milliseconds, of the sender's newest frame.
func (p *Player) SetLiveEdge(wallTime time.Time, captureMilliseconds uint32) {
	now := p.advanceTime(wallTime)
	p.announcement = announcement{captureMilliseconds, now, now + announcementLifetime}
}

// liveOffset returns the live edge's position minus the time, according to the frames that have arrived.
// The track that arrives later gets at least half of the target delay, unless the link delays it.
func (p *Player) liveOffset() time.Duration {
	if p.isLinkFull() {
		return p.buffer.liveOffset(maxTrackSkew)
	}
	if p.hasDeadline() {
		return p.buffer.liveOffset(p.timing.PresentationDelay / 2)
	}
	return p.buffer.liveOffset(p.targetDelay() / 2)
}

// expectedBacklog returns by how much liveOffset will rise when the announced backlog has arrived.
func (p *Player) expectedBacklog(now time.Duration) time.Duration {
	video := &p.buffer.tracks[Video]
	if now >= p.announcement.endTime || !video.hasStarted {
		return 0
	}
	newestMilliseconds := uint32((video.newest - video.timelineOffset).Milliseconds())
	distance := time.Duration(int32(p.announcement.captureMilliseconds-newestMilliseconds)) * time.Millisecond
	return max(video.newest+distance-p.announcement.arrivalTime-p.liveOffset(), 0)
}
