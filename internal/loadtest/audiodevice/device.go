// Package audiodevice emulates an audio device that pulls exactly 48,000 samples a second from the SDK. It
// runs the SDK's decisions and computes no samples.
package audiodevice

import (
	"time"

	"github.com/liverelay/liverelay/internal/media/audio"
	"github.com/liverelay/liverelay/internal/native/playout"
)

// These values are usual for a phone's speaker.
const (
	// PullInterval is the time between two callbacks.
	PullInterval = 10 * time.Millisecond
	// Latency is the time from a callback until its first sample is heard.
	Latency = 40 * time.Millisecond
)

// Device needs no timer. Its owner calls Advance before each call into the Player, which gives the same
// result as punctual callbacks.
type Device struct {
	// Output is for playout.Config.Audio.
	Output      playout.AudioOutput
	startTime   time.Time
	sampleCount int
	onStep      func(heardTime time.Time, step playout.AudioStep)
}

// New returns a Device that calls onStep for each step.
func New(startTime time.Time, onStep func(heardTime time.Time, step playout.AudioStep)) *Device {
	return &Device{startTime: startTime, onStep: onStep}
}

// Advance makes the pulls up to now.
func (d *Device) Advance(now time.Time) {
	end := now.Sub(d.startTime).Truncate(PullInterval) + PullInterval
	for offset := audio.SampleDuration(d.sampleCount); offset < end; offset = audio.SampleDuration(d.sampleCount) {
		heardTime := d.startTime.Add(offset + Latency)
		step := d.Output.NextStep(d.startTime.Add(offset.Truncate(PullInterval)), heardTime)
		d.sampleCount += step.SampleCount
		d.onStep(heardTime, step)
	}
}
