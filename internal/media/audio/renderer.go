package audio

import "time"

// Step is one packet or gap, and the time that it has to fill.
type Step struct {
	// Packet is nil for a gap, which is concealed.
	Packet []byte
	// IsAfterGap is true if Packet does not continue the previous step's packet.
	IsAfterGap bool
	// NextPacket, unless it is nil, follows a gap. Its forward error correction may restore the gap.
	NextPacket []byte
	// SampleCount is the length of the output: within 25% of a packet's own, and at most 120 ms for a gap.
	SampleCount int
}

// Renderer produces the PCM of a series of steps.
type Renderer struct {
	decoder   *decoder
	stretcher stretcher
	// unread is the end of the latest step's PCM, which is in buffer.
	buffer [maxPacketSize * 5 / 4 * ChannelCount]int16
	unread []int16
}

// NewRenderer returns a Renderer that is silent until its first packet.
func NewRenderer() *Renderer { return &Renderer{decoder: newDecoder(), stretcher: newStretcher()} }

// Render fills pcm. It calls nextStep for each step that it needs, with the step's offset into pcm.
func (r *Renderer) Render(pcm []int16, nextStep func(offset time.Duration) Step) {
	for index := 0; index < len(pcm); {
		if len(r.unread) == 0 {
			r.renderStep(nextStep(SampleDuration(index / ChannelCount)))
		}
		size := copy(pcm[index:], r.unread)
		index += size
		r.unread = r.unread[size:]
	}
}

func (r *Renderer) renderStep(step Step) {
	r.unread = r.buffer[:step.SampleCount*ChannelCount]
	if step.Packet == nil {
		r.stretcher.stretch(r.unread, r.decoder.concealGap(step.SampleCount, step.NextPacket))
	} else {
		r.stretcher.stretch(r.unread, r.decoder.decodePacket(step.Packet, step.IsAfterGap))
	}
}
