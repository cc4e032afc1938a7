package emulator

import (
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// LateCapturer observes the datagrams that a server still sends to a closed device's NAT ports.
type LateCapturer interface {
	// OwnsPacket reports whether a downlink datagram belongs to one of the device's requests or connections.
	OwnsPacket(path udpio.Path, data []byte) bool
	CaptureLatePacket(now time.Time, path udpio.Path, data []byte)
}

// formerOwner is a list of the closed devices that had one NAT port, the latest first. A real NAT keeps a port for 30 s
// or more. Here each port costs a socket, so it is reused at once, and a late datagram is matched by its content.
type formerOwner struct {
	capturer LateCapturer
	path     udpio.Path
	previous *formerOwner
}

// captureLatePacket reports whether data belongs to a former owner of the port, and then passes it to that one only.
func (m *mapping) captureLatePacket(now time.Time, data []byte) bool {
	if current, ok := m.capturer.(LateCapturer); ok && current.OwnsPacket(m.path, data) {
		return false
	}
	for former := m.formerOwners; former != nil; former = former.previous {
		if former.capturer.OwnsPacket(former.path, data) {
			former.capturer.CaptureLatePacket(now, former.path, data)
			return true
		}
	}
	return false
}
