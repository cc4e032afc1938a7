// Package udpio moves datagrams in batches over UDP sockets and RFC 4571 TCP connections.
package udpio

import "net/netip"

// MaxDatagramSize is the largest UDP payload for a path that has not been probed: IPv6 at an MTU of 1,280 bytes.
const MaxDatagramSize = 1232

// LargeDatagramSize is the largest UDP payload that a relay probes for: IPv6 at an MTU of 1,500 bytes.
const LargeDatagramSize = 1452

// SafeDatagramSize is the UDP payload that every usable path carries, IPv4 tunnels included (RFC 9000, section 14).
const SafeDatagramSize = 1200

// Path identifies the route of a datagram. It is comparable, and a reply uses the request's Path.
type Path struct {
	Remote netip.AddrPort
	// Local is the destination address of a datagram that a wildcard socket received, and
	// otherwise the zero value.
	Local netip.Addr
	// Link is the index of the local network on a client, and the number of the TCP connection on
	// a relay.
	Link uint32
	TCP  bool
}

// Output receives the datagrams that a sans-I/O state machine sends.
type Output interface {
	// AppendDatagram queues a datagram of size bytes and returns its buffer, which the caller
	// fills before the next call. Consecutive datagrams of one size on one path, with at most one
	// shorter datagram after them, leave in one UDP GSO send.
	AppendDatagram(path Path, size int) []byte
}

// TCPCloser is an Output that dials TCP connections.
type TCPCloser interface {
	// CloseOtherTCPConnections closes the connections of all paths but kept. The next datagram for such a path dials again.
	// They still receive for ClientTCPTimeout, because a silent connection may only be slow. One that has input
	// before its successor has connected is used again.
	CloseOtherTCPConnections(kept Path)
}

// WriteDatagram queues a copy of datagram.
func WriteDatagram(output Output, path Path, datagram []byte) {
	copy(output.AppendDatagram(path, len(datagram)), datagram)
}
