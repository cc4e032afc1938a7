// Package timeline puts a host's audio and video on one continuous timeline, although either track may start late,
// pause or jump. It trusts the host's timestamps, which carry the exact sync, until arrival times contradict them.
// A network stall delays both tracks alike, and so changes nothing. See journal/ingest-timeline.md.
package timeline

import "time"

const (
	// tolerance exceeds the jitter between two tracks of one connection. A smaller jump counts as dropped frames.
	tolerance = 300 * time.Millisecond
	// startTolerance replaces tolerance until the skew is measured. MPEG-TS sends video up to 1 s ahead of audio.
	startTolerance = 1500 * time.Millisecond
	// maxVideoEncoderDelay is how long after its audio an unbuffered connection may send a picture of the same time.
	maxVideoEncoderDelay = 700 * time.Millisecond
	// maxInterleaveDelay exceeds the 10 s for which ffmpeg's muxer holds one track for the other.
	maxInterleaveDelay = 15 * time.Second
	// estimateError is about the error of a time that is estimated from arrivals.
	estimateError = 30 * time.Millisecond
	// catchUpTimeout is how long a late track may fail to catch up before its clock counts as having stopped.
	catchUpTimeout = 200 * time.Millisecond
	// revertTimeout is how long a burst may still show that an inserted pause was a delay.
	revertTimeout = 2 * time.Second
	// StaleAge is the lateness beyond which no viewer's buffer could still play a packet.
	StaleAge = time.Second
	// windowDuration is the interval over which a minimum of the lag removes the network's jitter.
	windowDuration = time.Second
	// verificationWindowCount windows contain a whole one after a change of offset.
	verificationWindowCount = 2
	// minStep keeps a track's times increasing.
	minStep = time.Millisecond
)

// Packet describes one video frame, or consecutive audio frames.
type Packet struct {
	IsVideo bool
	// Timestamp is the decoding time on the host's clock.
	Timestamp time.Duration
	// Duration is 0 if it is unknown.
	Duration time.Duration
	// ArrivalTime is on a monotonic clock. The timeline starts at that of the first packet.
	ArrivalTime time.Duration
	// IsUnbuffered is true if the protocol sends neither track ahead of the other, as RTMP does not.
	IsUnbuffered bool
}

type track struct {
	isStarted bool
	// offset converts the host's timestamps to the timeline.
	offset time.Duration
	// correction is the last change of offset, if the other track has not followed it.
	correction, correctionTime time.Duration
	// unverifiedWindowCount is positive until an estimated offset has been compared with the skew.
	unverifiedWindowCount int

	// These describe the last packet. interval is its Duration, or else its distance from its predecessor.
	startTime, endTime, interval, arrivalTime time.Duration
	// outputTime is startTime, raised if necessary above that of all earlier packets.
	outputTime time.Duration
	// otherEndTime is the other track's endTime when that packet arrived.
	otherEndTime time.Duration

	// lag is the least arrivalTime - endTime in the track's latest window.
	lag       time.Duration
	hasSample bool
	// skew is lag minus the other track's lag, in the last window that had both.
	skew time.Duration

	// lateness is positive while the track is behind after a pause. It was catchUpLateness at catchUpTime.
	lateness, catchUpLateness, catchUpTime time.Duration
	// insertedPause is what was then added to offset. isReverting is true once a burst has contradicted it.
	insertedPause time.Duration
	isReverting   bool
	// startLateness is positive if the track's clock may have started late, or restarted after a pause. The other track
	// then had startLag, and this one startSkew. Its offset exceeded the other's by startShift.
	startLateness, startLag, startSkew, startShift time.Duration
	// These are the values above for the shift that first separated the offsets.
	firstLateness, firstLag, firstSkew time.Duration
}

// Timeline is a sans-I/O state machine. The zero value is ready to use.
type Timeline struct {
	audio, video  track
	windowEndTime time.Duration
}

// MapPacket returns the packet's decoding time on the timeline, which increases within each track. A stale packet
// must not be played.
func (t *Timeline) MapPacket(packet Packet) (decodingTime time.Duration, isStale bool) {
	own, other := &t.audio, &t.video
	if packet.IsVideo {
		own, other = other, own
	}
	t.advanceWindow(packet.ArrivalTime)
	if own.isStarted {
		own.removeJump(packet, other)
		own.revertPause(packet, other)
		own.insertPause(packet, other)
	} else {
		own.initializeOffset(packet, other)
	}
	own.recordPacket(packet, other)
	return own.outputTime, own.lateness > StaleAge
}

func (t *Timeline) advanceWindow(now time.Duration) {
	if now < t.windowEndTime {
		return
	}
	if t.audio.hasSample && t.video.hasSample && (t.audio.arrivalTime-t.video.arrivalTime).Abs() < tolerance {
		t.audio.revertLateStart(&t.video)
		t.video.revertLateStart(&t.audio)
		t.updateSkew()
	}
	t.audio.hasSample, t.video.hasSample = false, false
	t.windowEndTime = now + windowDuration
}

// updateSkew attributes a change of the skew to a track's estimated offset if it has one, and else to the encoder.
func (t *Timeline) updateSkew() {
	own, other := &t.audio, &t.video
	if other.unverifiedWindowCount > own.unverifiedWindowCount {
		own, other = other, own
	}
	other.unverifiedWindowCount = 0
	change := own.lag - other.lag - own.skew
	if own.unverifiedWindowCount > 0 {
		own.unverifiedWindowCount--
		if own.unverifiedWindowCount == 0 && own.offset != other.offset &&
			change.Abs() > estimateError && change.Abs() < tolerance/2 {
			own.offset += change
			own.lag -= change
		}
		return
	}
	if change.Abs() < 2*estimateError && own.skew != 0 {
		change /= 3 // Average the jitter.
	}
	own.skew += change
	other.skew = -own.skew
}

// estimateTime returns the decoding time that the packet's arrival implies.
func (t *track) estimateTime(packet Packet, other *track) time.Duration {
	if t.isStarted && (!other.isStarted || other.lateness > 0 || t.arrivalTime-other.arrivalTime > tolerance) {
		return packet.ArrivalTime - t.lag - packet.Duration
	}
	otherTime := packet.ArrivalTime - other.lag
	if silence := packet.ArrivalTime - other.arrivalTime; silence < tolerance {
		// In the burst after a network stall, the other track's progress is the better clock.
		otherTime = min(otherTime, other.endTime+other.interval+silence+estimateError)
	}
	return otherTime - t.skew - packet.Duration
}

func (t *track) initializeOffset(packet Packet, other *track) {
	t.offset = packet.ArrivalTime - packet.Timestamp
	if !other.isStarted {
		return
	}
	t.offset = t.estimateTime(packet, other) - packet.Timestamp
	lateness := t.offset - other.offset
	// A packet that the other track's timestamps have reached is not early: that track has started with a late burst.
	isEarly := lateness < -startTolerance && packet.Timestamp+other.offset > other.endTime
	if isEarly || lateness > startTolerance {
		// revertPause restores the host's sync if a burst follows, as from a muxer that has waited for slow video.
		if lateness > 0 && lateness <= maxInterleaveDelay {
			t.insertedPause, t.catchUpTime = lateness, packet.ArrivalTime
		}
		return
	}
	t.offset = other.offset
	if packet.IsUnbuffered && lateness > tolerance && (!packet.IsVideo || lateness > maxVideoEncoderDelay) {
		// Its clock may have started late. insertPause decides, by whether the track catches up.
		t.lateness, t.catchUpLateness, t.catchUpTime = lateness, lateness, packet.ArrivalTime
		t.startLateness, t.startLag = lateness, other.lag
	}
}

// revertLateStart restores the host's sync once a track that was moved for a late start has caught up by over half of
// that. The gain must be on both the other track and real time, so that a delay of the other track does not count.
func (t *track) revertLateStart(other *track) {
	if t.firstLateness > 0 && t.offset-other.offset-t.startShift <= tolerance/2 { // The later shift has been undone.
		t.startLateness, t.startLag, t.startSkew, t.startShift, t.firstLateness = t.firstLateness, t.firstLag, t.firstSkew, 0, 0
	}
	shift, gain := t.offset-other.offset-t.startShift, min(other.lag, t.startLag)+t.startSkew-t.lag
	// A positive skew is the encoder's delay. Its end counts only in a gain that clearly exceeds it, and is the whole shift.
	netGain := gain - max(t.startSkew, 0)
	hasCaughtUp := netGain > shift/2 || netGain > tolerance/2 && gain > shift-tolerance/2
	if t.startLateness == 0 || (shift-t.startLateness).Abs() > tolerance || !hasCaughtUp {
		return
	}
	t.offset, t.startTime, t.endTime, t.lag = t.offset-shift, t.startTime-shift, t.endTime-shift, t.lag+shift
	t.startLateness, t.insertedPause, t.unverifiedWindowCount = 0, 0, 0
}

func (t *track) hasRecentCorrection(now time.Duration) bool {
	return t.correction != 0 && now-t.correctionTime < windowDuration
}

// removeJump makes a packet follow its predecessor if its timestamp goes back, or is ahead of its arrival.
func (t *track) removeJump(packet Packet, other *track) {
	mappedTime, nextTime := packet.Timestamp+t.offset, t.startTime+t.interval
	estimatedTime := max(nextTime, t.estimateTime(packet, other))
	threshold, hasOtherJumped := tolerance, other.hasRecentCorrection(packet.ArrivalTime)
	if hasOtherJumped {
		threshold /= 2 // A jump of both tracks by about tolerance must not move only one.
	}
	latestTime := max(estimatedTime, packet.ArrivalTime-t.lag-packet.Duration)
	if mappedTime >= t.endTime-threshold && mappedTime <= latestTime+threshold {
		return
	}
	isPlausible := func(offset, margin time.Duration) bool {
		return packet.Timestamp+offset >= nextTime-margin && packet.Timestamp+offset <= estimatedTime+margin
	}
	// The first two cases keep the host's exact sync.
	switch t.correction, t.insertedPause = 0, 0; {
	case hasOtherJumped && isPlausible(t.offset+other.correction, tolerance):
		t.offset += other.correction
		other.correction, other.unverifiedWindowCount = 0, 0
	case other.isStarted && isPlausible(other.offset, estimateError),
		hasOtherJumped && isPlausible(other.offset, tolerance):
		t.offset = other.offset
	default:
		t.correction, t.correctionTime = nextTime-mappedTime, packet.ArrivalTime
		t.offset += t.correction
		t.unverifiedWindowCount = verificationWindowCount
	}
}

// insertPause moves a track forward if its clock stood still while the other track continued. Such a track stays
// late, whereas a delayed one catches up in a burst.
func (t *track) insertPause(packet Packet, other *track) {
	mappedTime := packet.Timestamp + t.offset
	step, lateness := mappedTime-t.endTime, t.estimateTime(packet, other)-mappedTime
	switch {
	case lateness <= tolerance:
		t.lateness = 0
	case other.endTime-t.otherEndTime > step+packet.Duration+other.interval+tolerance,
		t.lateness > 0 && (lateness-t.catchUpLateness).Abs() > catchUpTimeout/2:
		t.lateness, t.catchUpLateness, t.catchUpTime = lateness, lateness, packet.ArrivalTime
	case step > tolerance && t.interval < step/2:
		t.lateness = 0 // The frame rate has fallen, and with it the encoder's delay has risen.
	case packet.ArrivalTime-t.catchUpTime < catchUpTimeout:
		t.lateness = min(t.lateness, lateness)
	case t.lateness > 0:
		t.insertedPause, t.isReverting, t.lateness = min(t.lateness, lateness), false, 0
		if packet.IsUnbuffered {
			if t.offset == other.offset {
				t.firstLateness = 0
			} else if t.startShift == 0 {
				t.firstLateness, t.firstLag, t.firstSkew = t.startLateness, t.startLag, t.startSkew
			}
			t.startLateness, t.startLag, t.startSkew, t.startShift = t.insertedPause, other.lag, t.skew, t.offset-other.offset
		}
		t.offset += t.insertedPause
		t.unverifiedWindowCount = verificationWindowCount
	}
}

// revertPause removes an inserted pause as far as a resumed burst puts the track ahead of the other.
func (t *track) revertPause(packet Packet, other *track) {
	if packet.ArrivalTime-t.catchUpTime > revertTimeout {
		t.insertedPause = 0
	}
	lead := packet.Timestamp + t.offset - t.estimateTime(packet, other)
	if t.insertedPause == 0 || lead <= 0 || lead <= tolerance && !t.isReverting {
		return
	}
	if lead > t.insertedPause-max(2*estimateError, packet.Duration) { // A burst ends with a whole packet.
		lead = t.insertedPause
	}
	t.offset -= lead
	t.insertedPause -= lead
	t.isReverting, t.catchUpTime, t.hasSample = true, packet.ArrivalTime, false
}

func (t *track) recordPacket(packet Packet, other *track) {
	startTime := packet.Timestamp + t.offset
	if t.isStarted {
		t.outputTime = max(startTime, t.outputTime+minStep)
		// One pause is not a new frame rate.
		t.interval = min(max(startTime-t.startTime, 0), 2*t.interval+tolerance/3)
	} else {
		t.outputTime, other.otherEndTime = startTime, startTime // The start of a track is no progress of it.
	}
	if packet.Duration > 0 {
		t.interval = packet.Duration
	}
	t.isStarted, t.startTime, t.endTime = true, startTime, startTime+packet.Duration
	t.arrivalTime, t.otherEndTime = packet.ArrivalTime, other.endTime
	if lag := t.arrivalTime - t.endTime; t.lateness == 0 && (!t.hasSample || lag < t.lag) {
		t.lag, t.hasSample = lag, true
	}
}
