package playout

import (
	"slices"
	"time"
)

// This file sizes the buffer of a Policy with IsConversation. journal/guest-playback.md has the measurements.
const (
	// The buffer covers the lateness of all but 1 in lateAudioDivisor of the latest jitterSampleCount audio packets.
	lateAudioDivisor  = 40
	jitterSampleCount = 400
	// jitterUpdateCount packets separate two computations of that quantile.
	jitterUpdateCount = 10
	// conversationMargin covers deadlineTolerance, and a late Poll.
	conversationMargin = 15 * time.Millisecond
	// conversationStartLevel is two audio packets, or a video frame.
	conversationStartLevel = 30 * time.Millisecond
	// maxConversationLateness is the most that the buffer covers. A longer delay would end the conversation too.
	maxConversationLateness = 400 * time.Millisecond
)

// jitterMeter measures a high quantile of the audio's lateness.
type jitterMeter struct {
	samples     [jitterSampleCount]time.Duration
	sampleCount int
	quantile    time.Duration
}

func (m *jitterMeter) addSample(lateness time.Duration) {
	m.samples[m.sampleCount%jitterSampleCount] = lateness
	if m.sampleCount++; m.sampleCount%jitterUpdateCount == 0 {
		sorted := m.samples
		slices.Sort(sorted[:])
		m.quantile = min(sorted[jitterSampleCount-1-jitterSampleCount/lateAudioDivisor], maxConversationLateness)
	}
}

// recordJitter follows the addition of an audio frame to the buffer.
func (p *Player) recordJitter(frame *Frame) {
	if p.jitter == nil {
		p.jitter = &jitterMeter{}
	}
	p.jitter.addSample(p.buffer.tracks[Audio].liveOffset() - (frame.time - p.lastTime))
}

// computeConversationTarget returns the buffer delay that the sound needs. Late video catches up.
func (p *Player) computeConversationTarget() time.Duration {
	skew := min(max(p.liveOffset()-p.buffer.tracks[Audio].liveOffset(), 0), maxTrackSkew)
	return p.audioLead() + skew + p.jitter.quantile + conversationMargin
}
