package rtpmedia

import (
	"errors"
	"time"
)

const (
	// A new viewer decodes the whole GOP so far. It waits for the next keyframe instead once the GOP
	// exceeds a relay's cache in frames, or a WHEP viewer's backlog in bytes.
	maxJoinableFrameCount = 2048
	maxJoinableByteCount  = 4 << 20
	// maxUnjoinableDuration is how long new viewers may have to wait before the host is refused.
	maxUnjoinableDuration = 30 * time.Second
	// maxIntraRefreshDuration gives an encoder with intra refresh time to answer three PLIs, or to send a
	// periodic IDR as well.
	maxIntraRefreshDuration = 10 * time.Second
)

// The Receiver's errors for a host whose video no new viewer can start.
var (
	ErrIntraRefresh = errors.New("the H.264 stream has recovery points instead of IDR frames, at which " +
		"WebRTC players cannot start: turn off intra refresh and open GOPs (ffmpeg: -intra-refresh 0 -flags +cgop; " +
		"x264 and GStreamer x264enc: intra-refresh=0)")
	ErrNoKeyframes = errors.New("the H.264 stream has too few keyframes for new viewers to start: set the " +
		"keyframe interval to 2 s (ffmpeg: -g 60; GStreamer x264enc: key-int-max=60; OBS: Keyframe Interval 2 s)")
)

// gopMonitor measures one layer's video since its last keyframe. The zero value starts a GOP.
type gopMonitor struct {
	duration, unjoinableDuration time.Duration
	frameCount, byteCount        int
	hasRecoveryPoint             bool
}

// addFrame takes the time since the previous frame, of which a pause counts as at most 1 s.
func (g *gopMonitor) addFrame(interval time.Duration, size int, isRecoveryPoint bool) {
	interval = min(interval, time.Second)
	g.duration += interval
	g.frameCount++
	g.byteCount += size
	g.hasRecoveryPoint = g.hasRecoveryPoint || isRecoveryPoint
	if !g.isJoinable() {
		g.unjoinableDuration += interval
	}
}

func (g *gopMonitor) isJoinable() bool {
	return g.frameCount < maxJoinableFrameCount && g.byteCount <= maxJoinableByteCount
}

func (g *gopMonitor) err() error {
	switch {
	case g.hasRecoveryPoint && g.duration > maxIntraRefreshDuration:
		return ErrIntraRefresh
	case g.unjoinableDuration > maxUnjoinableDuration:
		return ErrNoKeyframes
	default:
		return nil
	}
}
