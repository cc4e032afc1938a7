package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/playout"
	"github.com/liverelay/liverelay/internal/native/receiver"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// minSuspension is how late a Poll must be to mean that the system had suspended the process.
const minSuspension = time.Second

// Statistics are an Engine's totals and present state.
type Statistics struct {
	// JoinCount, RestartCount and ResumeCount count the attempts that succeeded.
	JoinCount, RestartCount, ResumeCount int
	// DroppedDatagramCount counts datagrams that were malformed, forged, replayed or of an old epoch.
	DroppedDatagramCount uint64
	// FirstFrameTime is the time from New to the first video frame.
	FirstFrameTime time.Duration

	// Path is the zero value while there is no connection.
	Path        udpio.Path
	RTT         time.Duration
	TicketCount int
	Playout     receiver.Statistics
}

// GetStatistics returns a snapshot.
func (e *Engine) GetStatistics() Statistics {
	statistics := e.statistics
	statistics.RTT = e.network.measuredRTT
	statistics.TicketCount = e.session.countTickets()
	statistics.Playout = e.playout.Statistics()
	if c := e.playingConnection(); c != nil {
		statistics.Path = c.subject.Path
	}
	return statistics
}

// buildPlayoutConfig wraps the callbacks, to record the first frame and to end them when the Engine stops.
func (e *Engine) buildPlayoutConfig() playout.Config {
	if e.config.OnFrame != nil {
		return playout.Config{Policy: e.config.Policy, OnFrame: e.handleFrame}
	}
	return playout.Config{Policy: e.config.Policy, OnVideo: e.handleVideo, Audio: e.config.Audio}
}

func (e *Engine) handleFrame(now time.Time, frame *media.Frame) {
	e.recordFrame(now, frame)
	if e.err == nil {
		e.config.OnFrame(now, frame)
	}
}

func (e *Engine) handleVideo(now time.Time, frame playout.VideoFrame) {
	e.recordFrame(now, frame.Frame)
	if e.err == nil && e.config.OnVideo != nil {
		e.config.OnVideo(now, frame)
	}
}

func (e *Engine) recordFrame(now time.Time, frame *media.Frame) {
	if e.statistics.FirstFrameTime != 0 || !frame.Track.IsVideo() {
		return
	}
	e.statistics.FirstFrameTime = now.Sub(e.startTime)
	if c := e.playingConnection(); c != nil {
		c.update.FirstFrameTime = e.statistics.FirstFrameTime
		e.session.advanceRefresh(now.Add(firstFrameTicketDelay))
	}
}

func (e *Engine) playbackTimes() (watchTime, freezeTime time.Duration) {
	statistics := e.playout.Statistics()
	return statistics.WatchDuration, statistics.FreezeDuration
}
