package viewer

import (
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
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

	// Path is the zero value while there is no connection. Region is its index in Config.Regions.
	Path        udpio.Path
	Region      int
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
		statistics.Path, statistics.Region = c.subject.Path, c.region
	}
	return statistics
}

func (e *Engine) countJoin()            { e.statistics.JoinCount++ }
func (e *Engine) countRestart()         { e.statistics.RestartCount++ }
func (e *Engine) countResume()          { e.statistics.ResumeCount++ }
func (e *Engine) countDroppedDatagram() { e.statistics.DroppedDatagramCount++ }

// buildPlayoutConfig wraps the callbacks, to record the first frame and to end them when the Engine stops.
func (e *Engine) buildPlayoutConfig() playout.Config {
	config := playout.Config{Policy: e.config.Policy, OnAudio: e.config.OnAudio, OnArrival: e.config.OnArrival}
	if e.config.OnFrame != nil {
		config.OnFrame = e.handleFrame
	} else {
		config.OnVideo, config.Audio = e.handleVideo, e.config.Audio
	}
	return config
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
		if !e.stateReport.hasLackedHost { // A wait for the host says nothing about the relays.
			c.setFirstFrameTime(e.statistics.FirstFrameTime)
		}
		e.session.advanceRefresh(now.Add(firstFrameTicketDelay))
	}
}

func (c *connection) setFirstFrameTime(elapsed time.Duration) { c.update.FirstFrameTime = elapsed }

// playbackTotals is the part of an Engine's totals that it reports to relays.
type playbackTotals struct {
	watchTime, freezeTime time.Duration
	freezeCount           uint64
}

// playbackReporter divides the totals among the Engine's connections. Each reports what no earlier relay has
// confirmed, so that the freezes before a relay's crash are not lost with it.
type playbackReporter struct {
	// base is what the current connection leaves out. sent is the content of its latest check.
	base, sent, confirmed playbackTotals
	// correction withdraws the part of sent that is not confirmed.
	correction control.PlaybackCorrection
	// corrections are those of earlier connections, latest first. Every check repeats them, because no relay
	// acknowledges one.
	corrections []control.PlaybackCorrection
}

func (r *playbackReporter) startConnection() {
	if r.sent != r.confirmed {
		kept := r.corrections[:min(len(r.corrections), control.MaxCorrectionCount-1)]
		r.corrections = append([]control.PlaybackCorrection{r.correction}, kept...)
	}
	r.base, r.sent = r.confirmed, r.confirmed
}

func (r *playbackReporter) confirmReport() { r.confirmed = r.sent }

// buildReport returns the part of statistics that belongs to c, which is the current connection.
func (r *playbackReporter) buildReport(c *connection, statistics receiver.Statistics) playbackTotals {
	r.sent = playbackTotals{statistics.WatchDuration, statistics.FreezeDuration, statistics.FreezeCount}
	confirmed := r.subtractBase(r.confirmed)
	r.correction = control.PlaybackCorrection{
		Relay: c.relay, Session: c.subject.Session, Epoch: c.subject.Epoch,
		WatchTime: confirmed.watchTime, FreezeTime: confirmed.freezeTime, FreezeCount: uint32(confirmed.freezeCount),
	}
	return r.subtractBase(r.sent)
}

func (r *playbackReporter) subtractBase(totals playbackTotals) playbackTotals {
	return playbackTotals{
		watchTime:   totals.watchTime - r.base.watchTime,
		freezeTime:  totals.freezeTime - r.base.freezeTime,
		freezeCount: totals.freezeCount - min(r.base.freezeCount, totals.freezeCount),
	}
}

// updatePlaybackTotals prepares c.update for a transmission. Only the current connection reports. The Leave of a replaced
// one has the corrections too, because a relay of another region cannot forward them.
func (c *connection) updatePlaybackTotals() {
	var totals playbackTotals
	if e := c.engine; c == e.current {
		statistics := e.playout.Statistics()
		totals, c.update.Delay = e.reporter.buildReport(c, statistics), statistics.Delay
	}
	c.update.WatchTime = totals.watchTime
	c.update.FreezeTime = totals.freezeTime
	c.update.FreezeCount = uint32(totals.freezeCount)
	c.update.Corrections = c.engine.reporter.corrections
}

// sendFinalReport answers the relay's end of the session with one Leave, which completes the session's record.
func (e *Engine) sendFinalReport(now time.Time, output udpio.Output) {
	_, isEndedByRelay := errors.AsType[StatusError](e.err)
	if c := e.current; isEndedByRelay && e.isPlayer() && c != nil && c.state == connectionOpen {
		e.transactions.transmit(now, output, c.makeLeave())
	}
}
