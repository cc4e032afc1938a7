// Package audiodevice emulates an audio device that pulls exactly 48,000 samples a second from the SDK. It
// runs the SDK's decisions and computes no samples.
package audiodevice

import (
	"time"

	"github.com/liverelay/liverelay/internal/media/audio"
	"github.com/liverelay/liverelay/internal/native/playout"
)

// Latency is the time from a pull until its first sample is heard. It is usual for a phone's speaker.
const Latency = 40 * time.Millisecond

// Device needs no timer. Its owner calls Advance before each call into the Player, which gives the same
// result as a pull at the start of each step.
type Device struct {
	// Output is for playout.Config.Audio.
	Output      playout.AudioOutput
	startTime   time.Time
	sampleCount int
	onPacket    func(heardTime time.Time, step playout.AudioStep)
}

// New returns a Device that calls onPacket for each step that plays a packet.
func New(startTime time.Time, onPacket func(heardTime time.Time, step playout.AudioStep)) *Device {
	return &Device{startTime: startTime, onPacket: onPacket}
}

// Advance makes the pulls up to now.
func (d *Device) Advance(now time.Time) {
	for elapsed := now.Sub(d.startTime); audio.SampleDuration(d.sampleCount) <= elapsed; {
		pullTime := d.startTime.Add(audio.SampleDuration(d.sampleCount))
		heardTime := pullTime.Add(Latency)
		step := d.Output.NextStep(pullTime, heardTime)
		d.sampleCount += step.SampleCount
		if step.Packet != nil {
			d.onPacket(heardTime, step)
		}
	}
}
