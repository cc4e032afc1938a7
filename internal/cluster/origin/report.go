package origin

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/shows/succession"
	"github.com/liverelay/liverelay/internal/transport"
)

// This file tells the registry what a publication delivers. A publisher that crashes stays connected until its session
// times out, so only its media shows that.

const (
	// maxKeyframeWait is how long a waiting publisher that sends again counts as stalled without a keyframe. It covers
	// x264's default GOP.
	maxKeyframeWait = 15 * time.Second
	// maxAbsenceLead is the timeout of a publisher's session. One that is still connected has sent a packet since.
	maxAbsenceLead = 30 * time.Second
)

// updateStatus sets Status, StatusTime and HasVideoStopped of the report.
func (p *Publication) updateStatus(now time.Time) {
	p.mutex.Lock()
	frameTime, videoTime, returnTime := p.lastFrameTime, p.lastVideoTime, p.returnTime
	p.mutex.Unlock()
	if p.source.relay.pauses.isAfterBacklog(frameTime) {
		p.mediaTime = transport.PickLater(p.mediaTime, frameTime)
	}
	status, statusTime := succession.StatusSending, returnTime
	switch silence := now.Sub(p.mediaTime); {
	case silence >= succession.SilenceTimeout:
		status, statusTime = succession.StatusSilent, p.mediaTime
	case silence >= succession.InterruptionTimeout:
		status, statusTime = succession.StatusInterrupted, p.mediaTime
	case silence >= succession.StallTimeout:
		status, statusTime = succession.StatusStalled, p.mediaTime
	case !videoTime.IsZero() && now.Sub(returnTime) < maxKeyframeWait && p.wouldStopPicture(now):
		status = max(p.report.Status, succession.StatusStalled)
	case p.wouldDisplaceUnreportedSource(now):
		status = succession.StatusStalled
	}
	if status != p.report.Status {
		p.report.Status, p.report.StatusTime = status, p.convertTime(now, statusTime)
	}
	if !videoTime.IsZero() && status == succession.StatusSending {
		// The end of a stall is no stop of the video, although the audio may return first.
		isAbsent := frameTime.Sub(videoTime) >= succession.SilenceTimeout
		p.report.HasVideoStopped = isAbsent && (p.report.HasVideoStopped || frameTime.Sub(returnTime) >= succession.SilenceTimeout)
	}
}

// wouldStopPicture reports whether the publication has no keyframe with which to take over from a source that delivers.
func (p *Publication) wouldStopPicture(now time.Time) bool {
	if p.state == StateActive || p.report.Status == succession.StatusSending ||
		!p.source.route.IsLive(now) || p.source.MeasureMediaSilence(now) >= succession.StallTimeout {
		return false
	}
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		if p.waitingCache.GetLatestKeyframe(track) != nil {
			return false
		}
	}
	return true
}

// wouldDisplaceUnreportedSource reports whether the publication is a standby beside a regular publisher that delivers, and
// that the registry may have lost in the same outage as this relay. The registry would pick whichever is reported first.
func (p *Publication) wouldDisplaceUnreportedSource(now time.Time) bool {
	s := p.source
	return p.report.Publisher.IsStandby && s.relay.contact.state != contactSteady &&
		s.route.IsLive(now) && !s.route.IsStandby && s.MeasureMediaSilence(now) < succession.SourceSilenceTimeout
}

// convertTime returns a time of this process on the registry's clock.
func (p *Publication) convertTime(now, local time.Time) int64 {
	return p.source.relay.Registry.GetTime().Add(local.Sub(now)).UnixMicro()
}

// sendReport includes an operator's end that covers or precedes the publisher, because the registry may not have it yet.
// It would otherwise report an absence, or let an ended publisher with a later offer replace this one.
func (p *Publication) sendReport() {
	end, isEnded := p.source.relay.FindEnd(p.report.Show, p.report.Publisher.TokenIssuedAt)
	if isEnded || end.Time < int64(p.report.Publisher.ID) {
		p.report.End = end
	}
	if p.report != p.sentReport {
		p.sentReport = p.report
		p.source.relay.Registry.Report(p.report)
	}
}

func (p *Publication) reportClose(now time.Time) {
	p.updateStatus(now)
	absenceTime, packetTime := p.mediaTime, now.Add(-maxAbsenceLead)
	if p.source.relay.pauses.isAfterBacklog(packetTime) { // A pause restarts the session's timeout.
		absenceTime = transport.PickLater(absenceTime, packetTime)
	}
	p.report.Status, p.report.StatusTime = succession.StatusClosed, p.convertTime(now, absenceTime)
	p.sendReport()
}
