package emulator

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/support/deque"
	"github.com/liverelay/liverelay/internal/support/timerwheel"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// maxUnsentSegments is the backlog at which a stream stops reading, so that the sender's socket fills.
const maxUnsentSegments = 8

// stream is a TCP connection over an interface. Two link.TCPFlow values decide when its bytes arrive. A
// real connection to the server opens when the SYN has crossed the link. An empty segment after the SYN
// is the FIN.
type stream struct {
	owner    *Interface
	capturer Capturer
	path     udpio.Path
	timer    Timer
	// flows and senders are indexed by direction. The downlink's are nil until the SYN has arrived.
	// The uplink has no sender if the stream carries the client's datagrams.
	flows   [2]*link.TCPFlow
	senders [2]*pump
	// held is what the client wrote before the handshake finished.
	held [][]byte
	// undelivered holds the client's datagrams that have not reached the server. Each is one segment.
	undelivered deque.Deque[[]byte]
	// capturedFrames and deliveredFrames split the downlink into datagrams at either end of the link.
	capturedFrames, deliveredFrames udpio.Deframer
	// inputTime is when the client dialed, or last received a segment.
	inputTime time.Time
	// isUnmapped is true once the NAT has forgotten the connection, which resets it at its next segment.
	isEstablished, isUnmapped, isClosed bool
}

func (i *Interface) openStream(now time.Time, path udpio.Path) *stream {
	s := &stream{owner: i, capturer: i.device.capturer, path: path, inputTime: now}
	s.timer.Value, s.flows[link.Uplink] = s, link.NewTCPFlow(i.shaper, link.Uplink)
	i.streams, i.device.worker.streams[s] = append(i.streams, s), struct{}{}
	s.run(now)
	return s
}

// getFramedStream returns the ICE-TCP connection of path, and dials if there is none. As in udpio, a
// silent connection is replaced.
func (i *Interface) getFramedStream(now time.Time, path udpio.Path) *stream {
	if index := slices.IndexFunc(i.streams, func(s *stream) bool { return s.path == path && s.isFramed() && s.capturer == i.device.capturer }); index >= 0 {
		if now.Sub(i.streams[index].inputTime) < udpio.ClientTCPTimeout {
			return i.streams[index]
		}
		i.streams[index].close()
	}
	return i.openStream(now, path)
}

// DialContext opens a TCP connection over the interface, for an http.Transport. It is safe on any
// goroutine. It returns at once, and the first write waits for the emulated handshake.
func (i *Interface) DialContext(_ context.Context, _, address string) (net.Conn, error) {
	remote, err := netip.ParseAddrPort(address)
	if err != nil || !i.device.worker.hosts.canReach(remote) {
		return nil, fmt.Errorf("address = %q, expected an IPv4 loopback address and a port", address)
	}
	applicationEnd, streamEnd := net.Pipe()
	i.device.worker.Post(func(now time.Time) {
		s := i.openStream(now, udpio.Path{Remote: remote, Link: i.index, TCP: true})
		s.startSender(link.Uplink, func(<-chan struct{}) (net.Conn, error) { return streamEnd, nil })
		if i.device.isClosed {
			s.close()
		}
	})
	return applicationEnd, nil
}

func (s *stream) isFramed() bool { return s.senders[link.Uplink] == nil }

func (s *stream) startSender(direction link.Direction, open opener) {
	s.senders[direction] = startPump(open, func(data []byte) {
		s.owner.device.worker.Post(func(now time.Time) { s.handleRead(now, direction, data) })
	})
}

// handleRead takes what a sender has read from its connection. Empty data is the end of the stream.
func (s *stream) handleRead(now time.Time, direction link.Direction, data []byte) {
	if s.isClosed {
		return
	}
	if s.isFramed() {
		// deliveredFrames meets the same error, and closes the stream.
		_ = s.capturedFrames.AddBytes(data, func(datagram []byte) { s.captureDatagram(now, link.Downlink, datagram) })
	}
	for segment := range slices.Chunk(data, s.owner.shaper.GetMaxSegmentSize()) {
		s.writeSegment(direction, segment)
	}
	if len(data) == 0 {
		s.writeSegment(direction, nil)
	}
	s.senders[direction].isWaiting = true
}

func (s *stream) captureDatagram(now time.Time, direction link.Direction, datagram []byte) {
	s.capturer.CapturePacket(now, direction, s.path, datagram, now.Add(s.owner.rtt/2))
}

func (s *stream) sendDatagram(now time.Time, datagram []byte) {
	s.captureDatagram(now, link.Uplink, datagram)
	segment := udpio.AppendFramed(nil, datagram)
	s.undelivered.PushBack(segment[len(segment)-len(datagram):])
	s.writeSegment(link.Uplink, segment)
}

func (s *stream) writeSegment(direction link.Direction, segment []byte) {
	if direction == link.Uplink && !s.isEstablished {
		s.held = append(s.held, segment)
		return
	}
	s.flows[direction].WriteSegment(segment)
	s.owner.device.worker.wheel.Expire(&s.timer)
}

// run advances both flows. Either needs both directions, because it waits for acknowledgements.
func (s *stream) run(now time.Time) {
	s.owner.device.CatchUp(now)
	route := s.owner.getRoute(link.Downlink, s.path)
	route.Blocked = route.Blocked || s.owner.getRoute(link.Uplink, s.path).Blocked || s.owner.device.isSuspended ||
		!s.owner.device.worker.hosts.canReach(s.path.Remote)
	var deadline time.Time
	for _, direction := range [...]link.Direction{link.Uplink, link.Downlink} {
		for flow := s.flows[direction]; flow != nil && !s.isClosed; {
			segment, ok := flow.ReadSegment(now)
			if !ok {
				break
			}
			s.handleSegment(now, direction, segment)
		}
	}
	if s.isClosed {
		return
	}
	for _, flow := range s.flows {
		if flow != nil {
			deadline = transport.PickEarlier(deadline, flow.Poll(now, route))
		}
	}
	for direction, sender := range s.senders {
		if sender != nil && len(s.held)+s.flows[direction].CountUnsentSegments() < maxUnsentSegments {
			sender.resumeReading()
		}
	}
	if !deadline.IsZero() && !deadline.After(now) {
		deadline = now.Add(timerwheel.Resolution / 2)
	}
	s.owner.device.worker.wheel.Schedule(&s.timer, deadline)
}

func (s *stream) handleSegment(now time.Time, direction link.Direction, segment []byte) {
	device := s.owner.device
	switch isUplink := direction == link.Uplink; {
	case s.isUnmapped && !isUplink:
	case isUplink && s.flows[link.Downlink] == nil:
		s.isUnmapped, s.flows[link.Downlink] = false, link.NewTCPFlow(s.owner.shaper, link.Downlink)
		localAddress := s.owner.address
		dial := func() (net.Conn, error) { return device.worker.dialServer(localAddress, s.path.Remote) }
		s.startSender(link.Downlink, func(canceled <-chan struct{}) (net.Conn, error) {
			return device.worker.DialWithinLimit(canceled, dial)
		})
	case !isUplink && !s.isEstablished:
		for _, held := range s.held {
			s.flows[link.Uplink].WriteSegment(held)
		}
		s.isEstablished, s.held, s.inputTime = true, nil, now
	case len(segment) == 0 || s.isUnmapped:
		// After the server's FIN, the server has discarded the remaining datagrams, not the link.
		for !isUplink && s.undelivered.Len() > 0 {
			s.capturer.CaptureTCPDelivery(s.undelivered.PopFront())
		}
		s.close()
	case isUplink:
		if s.isFramed() {
			s.capturer.CaptureTCPDelivery(s.undelivered.PopFront())
		}
		s.senders[link.Downlink].write(segment)
	case !s.isFramed():
		s.senders[link.Uplink].write(segment)
	case s.capturer != device.capturer: // The client no longer reads an earlier session's connection.
	default:
		s.inputTime = now
		device.RequestPoll()
		if s.deliveredFrames.AddBytes(segment, func(datagram []byte) { device.client.HandleDatagram(now, s.path, datagram) }) != nil {
			s.close()
		}
	}
}

func (s *stream) close() {
	s.isClosed = true
	s.timer.Cancel()
	for _, sender := range s.senders {
		if sender != nil {
			sender.close()
		}
	}
	s.owner.streams = slices.DeleteFunc(s.owner.streams, func(other *stream) bool { return other == s })
	delete(s.owner.device.worker.streams, s)
}
