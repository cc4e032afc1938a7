package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/receiver"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// Statistics are an Engine's totals and present state.
type Statistics struct {
	// JoinCount, RestartCount and ResumeCount count the attempts that succeeded.
	JoinCount, RestartCount, ResumeCount int
	// DroppedDatagramCount counts datagrams that were malformed, forged, replayed or of an old epoch.
	DroppedDatagramCount uint64
	// FirstFrameTime is the time from New to the first video frame, and WatchTime the time from that
	// frame to the latest.
	FirstFrameTime, WatchTime time.Duration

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
	if e.current != nil {
		statistics.Path = e.current.subject.Path
	}
	return statistics
}

func (e *Engine) handleFrame(now time.Time, frame *media.Frame) {
	if e.err != nil {
		return
	}
	if frame.Track.IsVideo() {
		e.recordVideoFrame(now)
	}
	if e.config.OnFrame != nil {
		e.config.OnFrame(now, frame)
	}
}

func (e *Engine) recordVideoFrame(now time.Time) {
	statistics, elapsed := &e.statistics, now.Sub(e.startTime)
	if statistics.FirstFrameTime == 0 {
		statistics.FirstFrameTime = elapsed
		if e.current != nil {
			e.current.update.FirstFrameTime = elapsed
			e.session.advanceRefresh(now.Add(firstFrameTicketDelay))
		}
	}
	statistics.WatchTime = elapsed - statistics.FirstFrameTime
}

func (e *Engine) playbackTimes() (watchTime, freezeTime time.Duration) {
	return e.statistics.WatchTime, e.playout.Statistics().FreezeDuration
}
