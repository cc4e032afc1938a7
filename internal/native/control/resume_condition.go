package control

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

const (
	// MaxResumeHold is the most of ResumeCondition.Hold that a relay applies.
	MaxResumeHold = 300 * time.Millisecond
	// TrailMargin is one frame and jitter.
	TrailMargin = 50 * time.Millisecond
	// MaxTrail exceeds the lag at which a relay changes its parent. A larger difference means another host's clock.
	MaxTrail = 3 * time.Second

	resumeConditionSize = 8 + 4 + 8
)

// ResumeCondition makes a resume a probe too. The target declines it with StatusPathChanged, and spends no ticket, if
// SilentRelay answers the target within Hold, or if the target's feed trails the viewer. The zero value is no condition.
type ResumeCondition struct {
	SilentRelay ids.RelayID
	Hold        time.Duration
	// NewestVideoTime is the capture time of the viewer's newest video frame.
	NewestVideoTime time.Duration
}

// IsSet reports whether c is a condition.
func (c ResumeCondition) IsSet() bool { return c.SilentRelay != 0 }

// IsFeedTrailing reports whether a relay whose newest video has the capture time relayTime, which is 0 if unknown,
// would have nothing for a viewer at viewerTime after delay. See journal/trailing-feeds.md.
func IsFeedTrailing(relayTime, viewerTime, delay time.Duration) bool {
	trail := viewerTime - relayTime
	return relayTime != 0 && trail > delay+TrailMargin && trail < MaxTrail
}

func appendResumeCondition(output []byte, condition ResumeCondition) []byte {
	output = appendDuration(binary.BigEndian.AppendUint64(output, uint64(condition.SilentRelay)), condition.Hold)
	return binary.BigEndian.AppendUint64(output, uint64(condition.NewestVideoTime))
}

func (r *fieldReader) readResumeCondition() ResumeCondition {
	if len(r.input) < resumeConditionSize {
		return ResumeCondition{}
	}
	condition := ResumeCondition{ids.RelayID(r.readUint64()), r.readDuration(), time.Duration(r.readUint64())}
	if !condition.IsSet() {
		return ResumeCondition{}
	}
	return condition
}
