package origin

import (
	"cmp"
	"time"
)

// A host that crashes stays connected until its session times out. So the origin says when the media has stopped.

const (
	// hostSilenceTimeout is the time without media after which a connected host counts as reconnecting. It exceeds
	// standbyMediaTimeout, so that a standby's takeover comes first.
	hostSilenceTimeout = 5 * time.Second
	// maxAbsenceLead is the timeout of a host's session. A host that is still connected has sent a packet since.
	maxAbsenceLead = 30 * time.Second
	// maxSilenceChanges leaves room in a generation's webhook sequences. Beyond it, a connected host counts as sending.
	maxSilenceChanges = 400
	// A gap of minSourcePause between two calls of Maintain is a pause of this process. The frames of the following
	// backlogDuration may have been queued at its start, and are no sign of life.
	minSourcePause  = 2 * time.Second
	backlogDuration = time.Second
)

// HostActivity is what the origin knows of a generation's host. The higher of two values is the newer.
type HostActivity struct {
	// ChangeCount counts the starts and ends of the host's silences, so it is odd during one.
	ChangeCount int `json:"changes,omitempty"`
	// MediaTime is that of the latest media, in Unix milliseconds on the origin's clock. It only dates webhooks.
	MediaTime int64 `json:"media_ms,omitempty"`
	// ReturnTime is the MediaTime at the end of the latest silence, or 0.
	ReturnTime int64 `json:"return_ms,omitempty"`
	// AbsenceLead is, during a silence, for how long before the record's AliveTime the host may have been gone.
	// It is negative in a record from the show log whose absence is shorter than RecordLifetime.
	AbsenceLead time.Duration `json:"lead_ns,omitempty"`
}

// IsSilent reports whether the host has stopped sending.
func (a HostActivity) IsSilent() bool { return a.ChangeCount%2 == 1 }

func (a *HostActivity) merge(received HostActivity) {
	if cmp.Or(cmp.Compare(received.ChangeCount, a.ChangeCount), cmp.Compare(received.MediaTime, a.MediaTime),
		cmp.Compare(received.AbsenceLead, a.AbsenceLead)) > 0 {
		*a = received
	}
}

// activityClock dates the frames of a Source across pauses of this process.
type activityClock struct {
	pollTime, backlogEndTime time.Time
	// frameTime is that of the latest frame outside a backlog, and mediaTime that of the latest but a heartbeat.
	frameTime, mediaTime time.Time
	// reducedExpiry is the record's Expiry after the latest change by dropUnannouncedLifetime.
	reducedExpiry time.Time
}

func (s *Source) updateActivityClock(now time.Time) {
	clock := &s.activityClock
	if !clock.pollTime.IsZero() && now.Sub(clock.pollTime) >= minSourcePause {
		clock.backlogEndTime = now.Add(backlogDuration)
	}
	clock.pollTime = now
	if offset := s.lastFrameOffset.Load(); offset != 0 {
		clock.advanceTime(&clock.frameTime, s.createTime.Add(time.Duration(offset)))
	}
	if offset := s.lastMediaOffset.Load(); offset != 0 {
		clock.advanceTime(&clock.mediaTime, s.createTime.Add(time.Duration(offset)))
	}
}

func (c *activityClock) advanceTime(latestTime *time.Time, arrivalTime time.Time) {
	if arrivalTime.After(c.backlogEndTime) {
		*latestTime = arrivalTime
	}
}

// measureHostSilence returns the time since the active host's start or latest media.
func (s *Source) measureHostSilence(now time.Time) time.Duration {
	return min(now.Sub(s.activityClock.mediaTime), now.Sub(s.active.startTime))
}

// dropUnannouncedLifetime shortens the active host's record if that has expired during a pause. The other nodes date the
// absence by the last announcement, and a later date would take back their end of the show.
func (s *Source) dropUnannouncedLifetime(now time.Time) {
	if now.After(s.record.Expiry) && !s.record.Expiry.Equal(s.activityClock.reducedExpiry) {
		s.record.Expiry = s.record.Expiry.Add(-RemoteRefreshInterval)
		s.activityClock.reducedExpiry = s.record.Expiry
	}
}

// refreshOwnRecord extends the record of the active host, and announces each start and end of a silence.
func (s *Source) refreshOwnRecord(now time.Time) {
	s.dropUnannouncedLifetime(now)
	silence := s.measureHostSilence(now)
	activity := &s.record.Activity
	isSilent := silence >= hostSilenceTimeout
	// A record that has expired during a pause stays so until the host sends: the show may have ended meanwhile.
	if isSilent && !s.record.IsLive(now) {
		return
	}
	s.record.extendExpiry(now.Add(RecordLifetime))
	hasChanged := isSilent != activity.IsSilent() && activity.ChangeCount < maxSilenceChanges
	if hasChanged {
		activity.ChangeCount++
	}
	if !activity.IsSilent() || hasChanged {
		activity.MediaTime, activity.AbsenceLead = now.Add(-silence).UnixMilli(), 0
	}
	if activity.IsSilent() {
		activity.AbsenceLead = min(silence, maxAbsenceLead)
	} else if hasChanged {
		activity.ReturnTime = activity.MediaTime
	}
	if hasChanged {
		s.observer.AnnounceRecord(now)
	}
}
