package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport"
)

// This file tells a viewer its show's deadline, and computes how much time each frame has left.

const (
	// A new path or a new delay gets firstTimingCount packets at firstTimingInterval, against loss and jitter.
	firstTimingCount    = 5
	firstTimingInterval = 40 * time.Millisecond
	timingInterval      = time.Second
)

// deadlineState is what a Sender and its viewer know about the show's presentation delay.
type deadlineState struct {
	// presentationDelay is the show's setting at the latest Poll, and heardDelay the one in the latest feedback.
	presentationDelay, heardDelay time.Duration
	// targetDelay is the viewer's own time from capture to presentation. It is 0 unless the viewer follows a deadline.
	targetDelay time.Duration
	// Adding clockOffset to the Sender's time gives that on the clock of the capture times.
	clockOffset time.Duration
	// The next timing packet is due at timingTime. sentCount has been sent since the latest change.
	timingTime time.Duration
	sentCount  int
	// pollTime is that of the previous Poll.
	pollTime time.Duration
}

func (d *deadlineState) recordFeedback(feedback *chunk.Feedback) {
	d.heardDelay, d.targetDelay = feedback.PresentationDelay, feedback.TargetDelay
}

func getPresentationDelay(stream *media.Stream, isConversation bool) time.Duration {
	if isConversation {
		return chunk.ConversationDelay
	}
	return stream.GetSettings().GetPresentationDelay()
}

func (s *Sender) hasShortDelay() bool { return chunk.IsShortDelay(s.deadline.presentationDelay) }

// followsDeadline reports whether measureSlack applies.
func (s *Sender) followsDeadline() bool {
	return s.deadline.presentationDelay > 0 && s.deadline.targetDelay > 0
}

// announceDeadline sends a timing packet if one is due. It precedes the media of a Poll, so that it meets no queue.
func (s *Sender) announceDeadline(wallTime time.Time, now time.Duration, writer transport.PacketWriter) {
	d := &s.deadline
	if delay := getPresentationDelay(s.config.Stream, s.config.IsConversation); delay != d.presentationDelay && !s.config.KeyframesOnly {
		d.presentationDelay, d.targetDelay, d.timingTime, d.sentCount = delay, delay, now, 0
	}
	const size = chunk.PacketOverhead + chunk.TimingSize
	if d.presentationDelay == 0 && d.heardDelay == 0 || now < d.timingTime || writer.GetBudget() < size ||
		s.inFlightCount >= maxPacketsInFlight {
		return
	}
	if s.config.GetRegionTime != nil {
		wallTime = s.config.GetRegionTime()
	}
	timing := chunk.Timing{PresentationDelay: d.presentationDelay, SendTime: time.Duration(wallTime.UnixNano())}
	d.clockOffset, d.timingTime = timing.SendTime-now, now+timingInterval
	if d.sentCount++; d.sentCount < firstTimingCount {
		d.timingTime = now + firstTimingInterval
	}
	header, backlogged := s.buildHeader(now, chunk.TypeTiming), s.backlogged
	timestamp, payload := timing.Encode()
	header.Timestamp = timestamp
	s.recordPacket(writer.WriteRTP(header, payload), sentPacket{sendTime: now, size: size})
	s.backlogged = backlogged
}

// measureSlack returns by how much a packet of frame that leaves now would precede the frame's presentation.
func (s *Sender) measureSlack(now time.Duration, frame *media.Frame) time.Duration {
	age := max(now+s.deadline.clockOffset-frame.CaptureOffset(), 0)
	return max(s.deadline.targetDelay-age-s.path.RTT()/2, 0)
}

func (s *Sender) getKeepaliveInterval() time.Duration {
	if s.hasShortDelay() {
		return chunk.ShortKeepaliveInterval
	}
	return chunk.KeepaliveInterval
}
