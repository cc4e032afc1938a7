package playout

import (
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/media/audio"
	"github.com/liverelay/liverelay/internal/support/deque"
)

const (
	// concealmentStep is how much is concealed before the next look at the queue.
	concealmentStep = 10 * time.Millisecond
	// maxTimestampJitter is the largest gap between two packets that is played as none.
	maxTimestampJitter = 2 * time.Millisecond
	// maxAudioLateness is how late the first packet after an interruption may start.
	maxAudioLateness = 30 * time.Millisecond
	// maxDeviceError is how far the device may leave the clock. Beyond that, it has stopped or changed its
	// route, and the audio continues at the clock's position.
	maxDeviceError = 250 * time.Millisecond
	// The clock follows the device by 1/driftDivisor of the error per packet, which smooths callback jitter.
	driftDivisor = 16
	// leadDecay is by how much the device's lead falls per step, 5 to 10 ms a second.
	leadDecay = 100 * time.Microsecond
)

// audioPacket is immutable until the device has released it.
type audioPacket struct {
	index          uint64
	time, duration time.Duration
	captureTime    int64
	data           []byte
}

// schedule is an immutable copy of a running clock, without the drift.
type schedule struct {
	clock
	origin time.Time
	// seekCount changes whenever the clock's position is not continuous.
	seekCount int
}

// AudioStep is the next thing for an audio device to play.
type AudioStep struct {
	audio.Step
	// CaptureTime, in Unix microseconds, and MediaDuration describe Packet, unless it is nil.
	CaptureTime   int64
	MediaDuration time.Duration
}

// AudioOutput decides what an audio device plays, and makes its Player's clock follow the device. The
// device's thread and the Player share only atomic variables, so neither waits for the other. The zero
// value is ready to use.
type AudioOutput struct {
	// The Player writes these. schedule is nil while the clock stands.
	packets     [maxQueuedFrames]atomic.Pointer[audioPacket]
	packetCount atomic.Uint64
	schedule    atomic.Pointer[schedule]

	// lentPackets holds the latest packets for reuse. Only the Player uses it.
	lentPackets deque.Deque[*audioPacket]

	// The device's thread writes these. drift is by how much the device has gained on the schedule, and
	// lead is how long before a sample is heard the device may ask for it.
	drift, lead atomic.Int64
	// The device no longer uses the packets with an index below releasedCount.
	releasedCount atomic.Uint64

	// Only the device's thread uses the remaining fields.
	nextIndex uint64
	// previous is the packet of the latest step, or nil. It was played at seekCount.
	previous  *audioPacket
	seekCount int
}

func (o *AudioOutput) addPacket(frame *Frame, duration time.Duration) {
	index := o.packetCount.Load()
	packet := o.allocatePacket()
	*packet = audioPacket{
		index: index, time: frame.time, duration: duration, captureTime: frame.CaptureTime,
		data: append(packet.data[:0], frame.Data...),
	}
	o.lentPackets.PushBack(packet)
	o.packets[index%maxQueuedFrames].Store(packet)
	o.packetCount.Store(index + 1)
}

func (o *AudioOutput) allocatePacket() *audioPacket {
	oldestIndex := o.packetCount.Load() - uint64(o.lentPackets.Len())
	if oldestIndex < o.releasedCount.Load() {
		return o.lentPackets.PopFront()
	}
	if o.lentPackets.Len() == maxQueuedFrames {
		o.lentPackets.PopFront()
	}
	return &audioPacket{}
}

// peekPacket returns the oldest packet that is neither consumed nor overwritten, or nil.
func (o *AudioOutput) peekPacket() *audioPacket {
	count := o.packetCount.Load()
	o.nextIndex = max(o.nextIndex, count-min(count, maxQueuedFrames))
	for ; o.nextIndex < count; o.nextIndex++ {
		if packet := o.packets[o.nextIndex%maxQueuedFrames].Load(); packet.index == o.nextIndex {
			return packet
		}
	}
	return nil
}

func (o *AudioOutput) consumePacket(packet *audioPacket) {
	o.packets[packet.index%maxQueuedFrames].CompareAndSwap(packet, nil)
	o.nextIndex++
}

// NextStep returns what the device plays from heardTime on. Only one goroutine at a time may call it. The
// step's packets are valid until the next call.
func (o *AudioOutput) NextStep(now, heardTime time.Time) AudioStep {
	o.releasedCount.Store(max(o.nextIndex, 1) - 1) // previous stays in use.
	o.lead.Store(max(int64(heardTime.Sub(now)), o.lead.Load()-int64(leadDecay)))
	current := o.schedule.Load()
	if current == nil {
		return o.conceal(concealmentStep, nil)
	}
	position := current.positionAt(heardTime.Sub(current.origin)) + time.Duration(o.drift.Load())
	packet := o.peekPacket()
	if !o.isContinuous(current, packet, position) {
		for packet != nil && packet.time < position-maxAudioLateness {
			o.consumePacket(packet)
			packet = o.peekPacket()
		}
		switch {
		case packet == nil || packet.time-position > audio.UsualPacketDuration+maxTimestampJitter:
			return o.conceal(concealmentStep, nil)
		case packet.time-position > maxTimestampJitter:
			return o.conceal(packet.time-position, packet.data)
		}
	}
	o.drift.Add(int64(packet.time-position) / driftDivisor)
	o.consumePacket(packet)
	step := audio.Step{
		Packet:      packet.data,
		IsAfterGap:  !o.isSuccessor(packet),
		SampleCount: audio.CountSamples(time.Duration(float64(packet.duration) / current.speed)),
	}
	o.previous = packet
	o.seekCount = current.seekCount
	return AudioStep{Step: step, CaptureTime: packet.captureTime, MediaDuration: packet.duration}
}

func (o *AudioOutput) isSuccessor(packet *audioPacket) bool {
	return o.previous != nil && (packet.time-o.previous.time-o.previous.duration).Abs() <= maxTimestampJitter
}

// isContinuous reports whether packet, which may be nil, is played next wherever the clock is exactly.
func (o *AudioOutput) isContinuous(current *schedule, packet *audioPacket, position time.Duration) bool {
	return packet != nil && o.isSuccessor(packet) && current.seekCount == o.seekCount &&
		(packet.time-position).Abs() <= maxDeviceError
}

func (o *AudioOutput) conceal(duration time.Duration, nextPacket []byte) AudioStep {
	o.previous = nil
	return AudioStep{Step: audio.Step{SampleCount: audio.CountSamples(duration), NextPacket: nextPacket}}
}
