// Package playout receives native media: it reassembles and orders frames, reports to the sender, detects
// silence, and renders through an adaptive buffer. docs/media-protocol.md describes the protocol.
package playout

import (
	"bytes"
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	never = time.Duration(math.MaxInt64)

	// videoHoleTimeout is how long the picture stands still for a missing frame when a later keyframe is
	// complete. It is below freezeThreshold.
	videoHoleTimeout = 170 * time.Millisecond
	// relayHoleTimeout is how long a child relay holds a complete keyframe for a missing frame.
	relayHoleTimeout = time.Second
	// A loss report is repeated after urgentRepeatDelay if the buffer would not outlast a lost report.
	urgentRepeatDelay = 25 * time.Millisecond
)

// Config configures a Receiver.
type Config struct {
	// AllTracks delivers every track, heartbeats included, without playout delay. It is for child relays.
	AllTracks bool
	// ContinueFrom, with AllTracks, is a cache whose latest frames count as already received. It may be nil.
	ContinueFrom *media.Stream
	// OnFrame receives whole decodable frames in order, at their render time, from Poll. The frame is valid
	// only during the call. With AllTracks, it is also called from HandleRTP and owns the frame.
	OnFrame func(now time.Time, frame *media.Frame)
}

// Statistics holds a Receiver's counters and current state.
type Statistics struct {
	// PacketCount and ByteCount cover all packets, with their RTP headers and tags.
	PacketCount, ByteCount uint64
	// LostPacketCount counts missing sequence numbers, whether or not their data was repaired.
	LostPacketCount uint64
	// RecoveredChunkCount counts the chunks that parity restored.
	RecoveredChunkCount uint64
	// RedundantChunkCount counts duplicates, unused parity and late repairs.
	RedundantChunkCount               uint64
	InvalidPacketCount, FeedbackCount uint64
	VideoFrameCount, AudioFrameCount  uint64
	// SkipCount counts the jumps to a video keyframe, rendition switches included.
	SkipCount uint64
	// FreezeCount and FreezeDuration cover the gaps of over 200 ms between rendered video frames.
	FreezeCount    uint64
	FreezeDuration time.Duration

	// BufferDelay is the current playout delay, and TargetDelay the one that the buffer steers to.
	BufferDelay, TargetDelay time.Duration
	// RTT and Bitrate, the link's capacity in bits per second, are the sender's estimates.
	RTT     time.Duration
	Bitrate int
	// VideoTrack is the track of the latest video frame, or 0.
	VideoTrack media.Track
}

// Receiver is the transport.Endpoint of a viewer or child relay. It outlives connections. All its times
// are offsets from origin.
type Receiver struct {
	config   Config
	origin   time.Time
	lastTime time.Duration

	connected        bool
	ssrc             uint32
	path             chunk.PathStatus
	keyframeRequests uint8
	silence          silenceDetector
	lanes            []lane
	buffer           buffer
	statistics       Statistics
	reporter         reporter
}

var _ transport.Endpoint = (*Receiver)(nil)

// NewReceiver returns a Receiver that ignores packets until StartConnection.
func NewReceiver(now time.Time, config Config) *Receiver {
	r := &Receiver{config: config, origin: now, buffer: buffer{speed: 1}}
	if !config.AllTracks {
		r.lanes = make([]lane, len(r.buffer.queues))
		return r
	}
	r.lanes = make([]lane, media.TrackCount)
	if config.ContinueFrom != nil {
		for track := range media.Track(media.TrackCount) {
			if latest := config.ContinueFrom.GetLatest(track); latest != nil {
				r.lanes[track] = lane{started: true, last: chunk.FrameID{Track: track, Position: latest.Position}}
			}
		}
	}
	return r
}

// StartConnection switches to the sender with the given SSRC. Frames, complete or not, are kept. rtt is 0
// if unknown.
func (r *Receiver) StartConnection(now time.Time, ssrc uint32, rtt time.Duration) {
	if r.connected {
		r.silence.herdEndTime = r.getOffset(now) + herdDuration
	}
	r.connected, r.ssrc, r.reporter = true, ssrc, reporter{dueTime: never}
	r.ChangePath(now, rtt)
}

// ChangePath restarts silence detection and early feedback after a restart. rtt is 0 if unknown.
func (r *Receiver) ChangePath(now time.Time, rtt time.Duration) {
	if rtt > 0 {
		r.path.RTT = rtt
	}
	r.silence.startPath(r.getOffset(now), r.path.RTT)
	r.reporter.interval = firstReportInterval
}

// AppendContinuation appends at most chunk.MaxContinuationSize bytes that let any relay continue from
// the next missing chunk. It appends nothing if there is nothing to continue.
func (r *Receiver) AppendContinuation(_ time.Time, destination []byte) []byte {
	continuation := chunk.Continuation{Path: r.path, VideoCaptureTime: r.lanes[videoLane].lastTime.captureTime.Microseconds()}
	for index := range r.lanes {
		r.lanes[index].describeProgress(&continuation)
	}
	if continuation.Next == [media.TrackCount]media.Position{} {
		return destination
	}
	return continuation.Append(destination)
}

// GetSilenceDeadline returns when the path or the relay counts as dead unless a packet arrives first. It
// is the zero time before StartConnection. Of the packets that report overdue feedback, only the first
// extends it.
func (r *Receiver) GetSilenceDeadline() time.Time {
	if !r.connected {
		return time.Time{}
	}
	return r.origin.Add(r.silence.getDeadline(r.path.RTT))
}

// RequestKeyframe asks the host, through the next feedback, for a keyframe of a video track.
func (r *Receiver) RequestKeyframe(track media.Track) {
	if track.IsVideo() {
		r.keyframeRequests |= 1 << track
		r.reporter.scheduleReport(r.reporter.reportTime + minReportInterval)
	}
}

// GetStatistics returns the counters since NewReceiver.
func (r *Receiver) GetStatistics() Statistics {
	statistics := r.statistics
	statistics.BufferDelay, statistics.TargetDelay = min(r.buffer.delay, MaxDelay), r.buffer.targetDelay
	statistics.RTT, statistics.Bitrate = r.path.RTT, r.path.Bitrate
	return statistics
}

// getOffset converts wallTime to an offset that never decreases.
func (r *Receiver) getOffset(wallTime time.Time) time.Duration {
	r.lastTime = max(r.lastTime, wallTime.Sub(r.origin))
	return r.lastTime
}

// HandleRTCP ignores packet: a sender sends only RTP.
func (r *Receiver) HandleRTCP(time.Time, []byte) {}

// HandleRTP implements transport.Endpoint.
func (r *Receiver) HandleRTP(wallTime time.Time, data []byte) {
	packet, err := chunk.ParsePacket(data)
	if err != nil || !r.connected || packet.SSRC != r.ssrc {
		r.statistics.InvalidPacketCount++
		return
	}
	now := r.getOffset(wallTime)
	r.statistics.PacketCount++
	r.statistics.ByteCount += uint64(chunk.PacketOverhead + len(packet.Payload))
	missingCount := r.reporter.recordPacket(now, packet.SequenceNumber)
	r.statistics.LostPacketCount = uint64(max(int64(r.statistics.LostPacketCount)+int64(missingCount), 0))
	if packet.FeedbackOverdue {
		r.silence.recordOverdueFeedback(now, r.path.RTT)
		r.reporter.scheduleReport(r.reporter.reportTime + firstReportInterval)
	} else {
		r.silence.recordPacket(now, packet.Type == chunk.TypeIdleKeepalive)
	}
	switch packet.Type {
	case chunk.TypeKeepalive, chunk.TypeIdleKeepalive:
		r.path = chunk.DecodePathStatus(packet.Timestamp)
	case chunk.TypeChunk, chunk.TypeStartChunk:
		r.path = chunk.DecodePathStatus(packet.Timestamp)
		r.handleChunks(wallTime, &packet)
	case chunk.TypeSpliceChunk:
		r.handleChunks(wallTime, &packet)
	}
}

func (r *Receiver) handleChunks(wallTime time.Time, packet *chunk.Packet) {
	var chunk chunk.Chunk
	var err error
	for rest := packet.Payload; rest != nil; {
		if rest, err = chunk.Parse(rest); err != nil || chunk.Track == media.HeartbeatTrack && !r.config.AllTracks {
			r.statistics.InvalidPacketCount++
			return
		}
		r.addChunk(wallTime, packet, &chunk)
	}
}

func (r *Receiver) addChunk(wallTime time.Time, packet *chunk.Packet, mediaChunk *chunk.Chunk) {
	laneIndex := min(int(mediaChunk.Track), len(r.lanes)-1)
	a := r.lanes[laneIndex].findAssembly(mediaChunk)
	if a == nil {
		r.statistics.RedundantChunkCount++
		return
	}
	if a.payloadType != chunk.TypeStartChunk {
		a.payloadType, a.predecessorTag = packet.Type, packet.Timestamp
	}
	if needed, recoveredCount := a.addShard(mediaChunk); needed {
		a.updateTime, a.frame.ArrivalTime = r.lastTime, wallTime
		r.statistics.RecoveredChunkCount += uint64(recoveredCount)
	} else {
		r.statistics.RedundantChunkCount++
	}
	if a.isComplete() {
		r.advanceLane(wallTime, laneIndex, r.lanes[laneIndex].findNext())
	}
}

// advanceLane passes on a, unless it is nil, and each complete frame that follows it.
func (r *Receiver) advanceLane(wallTime time.Time, laneIndex int, a *assembly) {
	for l := &r.lanes[laneIndex]; a != nil; a = l.findNext() {
		l.advanceTo(r.lastTime, a)
		if r.config.AllTracks {
			r.deliverFrame(wallTime, a)
			continue
		}
		r.buffer.queues[laneIndex].addFrame(a)
		if a.payloadType == chunk.TypeStartChunk && laneIndex == videoLane {
			// The sender may be holding the next frames until it has this confirmation.
			r.reporter.scheduleReport(r.lastTime)
		}
	}
}

func (r *Receiver) deliverFrame(wallTime time.Time, a *assembly) {
	frame := &a.frame
	if frame.Track.IsVideo() {
		if a.afterGap && r.statistics.VideoFrameCount > 0 {
			r.statistics.SkipCount++
		}
		r.statistics.VideoFrameCount++
		r.statistics.VideoTrack = frame.Track
	} else if frame.Track == media.AudioTrack {
		r.statistics.AudioFrameCount++
	}
	if r.config.AllTracks {
		frame = &media.Frame{
			Track: frame.Track, Keyframe: frame.Keyframe, Generation: frame.Generation, Position: frame.Position,
			Timestamp: frame.Timestamp, CaptureTime: frame.CaptureTime, Data: bytes.Clone(frame.Data), ArrivalTime: wallTime,
		}
	}
	if r.config.OnFrame != nil {
		r.config.OnFrame(wallTime, frame)
	}
	a.releaseBuffers()
}

// Poll renders the frames and writes the feedback that are due. writer is nil while there is no connection.
// The result does not include GetSilenceDeadline.
func (r *Receiver) Poll(wallTime time.Time, writer transport.PacketWriter) time.Time {
	now := r.getOffset(wallTime)
	deadline := now
	for deadline <= now {
		deadline = min(r.renderFrames(wallTime), r.skipHoles(wallTime))
	}
	if writer != nil && r.reporter.started {
		if now >= r.reporter.dueTime {
			r.sendFeedback(now, writer)
		}
		deadline = min(deadline, r.reporter.dueTime)
	}
	if deadline == never {
		return time.Time{}
	}
	return wallTime.Add(deadline - now)
}

// renderFrames returns when the next frame is due.
func (r *Receiver) renderFrames(wallTime time.Time) time.Duration {
	now, video := r.lastTime, &r.buffer.queues[videoLane]
	for {
		laneIndex, dueTime := r.buffer.findNext(len(r.lanes[videoLane].pending) > 0)
		if dueTime > now {
			return dueTime
		}
		if gap := now - video.renderTime; laneIndex == videoLane && video.started && gap > freezeThreshold {
			r.statistics.FreezeCount++
			r.statistics.FreezeDuration += gap
		}
		r.buffer.targetDelay = min(max(r.silence.getCrashDuration(r.path.RTT), minTargetDelay), maxTargetDelay)
		r.buffer.reserve = min(max(r.path.RTT, minReserve), maxReserve)
		r.deliverFrame(wallTime, r.buffer.takeFrame(now, laneIndex, dueTime))
	}
}

// skipHoles stops waiting for missing frames whose time has passed. It returns the next time to check,
// which is not in the future if it skipped.
func (r *Receiver) skipHoles(wallTime time.Time) time.Duration {
	deadline := never
	for laneIndex := range r.lanes {
		if !r.config.AllTracks && r.buffer.queues[laneIndex].frames.Len() > 0 {
			continue
		}
		if a := r.lanes[laneIndex].findEntryPoint(); a != nil {
			skipTime := r.getSkipTime(laneIndex, a)
			if deadline = min(deadline, skipTime); skipTime <= r.lastTime {
				r.advanceLane(wallTime, laneIndex, a)
			}
		}
	}
	return deadline
}

func (r *Receiver) getSkipTime(laneIndex int, entryPoint *assembly) time.Duration {
	switch {
	case r.config.AllTracks:
		return entryPoint.updateTime + relayHoleTimeout
	case !r.buffer.queues[laneIndex].started:
		return 0
	case laneIndex == videoLane:
		// The loss was reported before entryPoint completed, so its first repair arrives within a round trip.
		return max(r.buffer.queues[videoLane].renderTime+videoHoleTimeout, entryPoint.updateTime+min(r.path.RTT+urgentRepeatDelay, videoHoleTimeout))
	default:
		return min(r.buffer.getClockTime(entryPoint, false), entryPoint.updateTime+r.buffer.targetDelay)
	}
}

func (r *Receiver) sendFeedback(now time.Duration, writer transport.PacketWriter) {
	feedback := chunk.Feedback{SSRC: r.ssrc | 1, KeyframeRequests: r.keyframeRequests, LastVideo: r.lanes[videoLane].last}
	// The repetition must leave time for 2 repair rounds.
	repeatDelay := min(max(r.buffer.delay-3*r.path.RTT, urgentRepeatDelay), chunk.FeedbackInterval)
	r.reporter.writeReport(now, writer, feedback, repeatDelay)
	r.keyframeRequests = 0
	r.statistics.FeedbackCount++
}
