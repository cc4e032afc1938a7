package experience

import "time"

const (
	// devicePrebuffer is the audio that the device collects before it starts, and again after an underrun:
	// two 20 ms packets, so that timer jitter alone causes no underrun.
	devicePrebuffer = 40 * time.Millisecond
	// deviceCapacity is the most audio that the app queues. It drops a packet that does not fit, which keeps its
	// sound within maxSoundLag of the player. journal/experience-metrics.md compares a longer queue.
	deviceCapacity = 160 * time.Millisecond
)

// QueuedDevice models an app whose player pushes audio packets to it. The app queues each packet for a
// device that plays at exactly real time. The times at which the player pushes are the playout clock.
type QueuedDevice struct {
	scorer *Scorer
	// pushTime and capture describe the latest packet.
	pushTime time.Duration
	capture  Interval
}

// NewQueuedDevice returns an empty device. It must be scorer's only source of audio.
func NewQueuedDevice(scorer *Scorer) *QueuedDevice { return &QueuedDevice{scorer: scorer} }

// EnqueuePacket takes a packet that the player delivered at now.
func (d *QueuedDevice) EnqueuePacket(now, captureTime, duration time.Duration) {
	sound := &d.scorer.sound
	if sound.hasStarted && (captureTime-d.capture.End).Abs() <= spliceTolerance {
		d.scorer.advanceClock(now, clockStep{now - d.pushTime, d.capture.Duration()})
	}
	d.pushTime = now
	d.capture = Interval{captureTime, captureTime + duration}

	start := sound.latest.device.End
	if !sound.hasStarted || start < now {
		start = now + devicePrebuffer
	}
	if start+duration <= now+deviceCapacity {
		d.scorer.addSpan(playedSpan{device: Interval{start, start + duration}, capture: d.capture})
	}
}
