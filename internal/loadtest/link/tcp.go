package link

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/transport"
)

// The constants follow Linux.
const (
	tcpHeaderSize       = 32 // With the timestamp option.
	initialWindow       = 10
	minWindow           = 2
	lossWindowFactor    = 0.7
	synTimeout          = time.Second
	minProbeTimeout     = 200 * time.Millisecond
	maxTimeoutDoublings = 7
)

// TCPFlow models when the segments of one direction of a TCP connection cross a link: slow start,
// additive increase, a multiplicative decrease on loss, retransmission after a later segment's
// acknowledgement or a doubling timeout, and delivery in order. Acknowledgements are never lost. The
// first segment is the SYN.
type TCPFlow struct {
	shaper    *Shaper
	direction Direction
	// segments[:sentCount] have been transmitted, and segments[:readCount] have been read.
	segments             []tcpSegment
	sentCount, readCount int
	window               float64
	// recoveryTime ends the round trip in which further losses do not reduce the window. It is zero
	// during slow start.
	recoveryTime time.Time
}

type tcpSegment struct {
	data          []byte
	isSYN         bool
	transmitCount int
	// retransmitTime is set while the latest transmission is lost, and the other two otherwise.
	retransmitTime, deliveryTime, ackTime time.Time
	isAcknowledged                        bool
}

// NewTCPFlow returns a flow whose first Poll sends the SYN, which the receiver reads as an empty segment.
func NewTCPFlow(shaper *Shaper, direction Direction) *TCPFlow {
	return &TCPFlow{shaper: shaper, direction: direction, window: initialWindow, segments: []tcpSegment{{isSYN: true}}}
}

// GetMaxSegmentSize returns the largest TCP payload that fits the link's MTU.
func (s *Shaper) GetMaxSegmentSize() int {
	return s.parameters.MTU - s.getIPHeaderSize() - tcpHeaderSize
}

// WriteSegment queues data as one segment and takes ownership of it.
func (f *TCPFlow) WriteSegment(data []byte) { f.segments = append(f.segments, tcpSegment{data: data}) }

// CountUnsentSegments returns how many segments wait for the congestion window.
func (f *TCPFlow) CountUnsentSegments() int { return len(f.segments) - f.sentCount }

// Poll transmits the segments that are due, and returns the next time to call ReadSegment and Poll,
// or the zero time.
func (f *TCPFlow) Poll(now time.Time, route Route) (deadline time.Time) {
	flightCount := 0
	for index := 0; index < f.sentCount || (index < len(f.segments) && flightCount < int(f.window)); index++ {
		segment := &f.segments[index]
		if index == f.sentCount || isDue(now, segment.retransmitTime) {
			f.transmitSegment(now, index, route)
		}
		if !segment.isAcknowledged && isDue(now, segment.ackTime) {
			segment.isAcknowledged = true
			f.growWindow()
		}
		if !segment.isAcknowledged {
			flightCount++
			deadline = transport.PickEarlier(deadline, transport.PickEarlier(segment.retransmitTime, segment.ackTime))
		}
	}
	finishedCount := 0
	for finishedCount < f.readCount && f.segments[finishedCount].isAcknowledged {
		finishedCount++
	}
	f.segments = slices.Delete(f.segments, 0, finishedCount)
	f.sentCount, f.readCount = f.sentCount-finishedCount, f.readCount-finishedCount
	if f.readCount < f.sentCount {
		deadline = transport.PickEarlier(deadline, f.segments[f.readCount].deliveryTime)
	}
	return deadline
}

func isDue(now, deadline time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }

// growWindow does nothing while the application uses less than half of the window (RFC 7661).
func (f *TCPFlow) growWindow() {
	switch {
	case 2*len(f.segments) < int(f.window):
	case f.recoveryTime.IsZero():
		f.window++
	default:
		f.window += 1 / f.window
	}
}

func (f *TCPFlow) transmitSegment(now time.Time, index int, route Route) {
	shaper, segment := f.shaper, &f.segments[index]
	rtt := shaper.parameters.RTT + shaper.parameters.Jitter + 2*route.Delay
	if segment.transmitCount > 0 && !segment.isSYN && now.After(f.recoveryTime) {
		f.window, f.recoveryTime = max(f.window*lossWindowFactor, minWindow), now.Add(rtt)
	}
	timeout := max(2*rtt, rtt+minProbeTimeout)
	if segment.isSYN {
		timeout = synTimeout
	}
	segment.retransmitTime = now.Add(timeout << min(segment.transmitCount, maxTimeoutDoublings))
	segment.transmitCount++
	f.sentCount = max(f.sentCount, index+1)
	size := min(len(segment.data)+tcpHeaderSize+shaper.getIPHeaderSize(), shaper.parameters.MTU)
	deliveryTime, drop := shaper.scheduleIPPacket(now.Sub(shaper.origin), f.direction, size, route)
	if drop != NotDropped {
		return
	}
	segment.retransmitTime, segment.deliveryTime = time.Time{}, shaper.origin.Add(deliveryTime)
	segment.ackTime = segment.deliveryTime.Add(rtt / 2)
	// RFC 8985: the acknowledgement reveals every earlier loss.
	for earlierIndex := range index {
		if earlier := &f.segments[earlierIndex]; earlier.retransmitTime.After(segment.ackTime) {
			earlier.retransmitTime = segment.ackTime
		}
	}
}

// ReadSegment returns the next segment in order, if it has arrived.
func (f *TCPFlow) ReadSegment(now time.Time) (data []byte, ok bool) {
	if f.readCount == f.sentCount || !isDue(now, f.segments[f.readCount].deliveryTime) {
		return nil, false
	}
	f.readCount++
	return f.segments[f.readCount-1].data, true
}
