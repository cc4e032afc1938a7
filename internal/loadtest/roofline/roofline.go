// Package roofline measures the least CPU time that forwarding can cost on this machine: AES-128-GCM
// under a key per viewer, then sendmmsg with UDP GSO over loopback. It does no RTP, RTCP, pacing or
// retransmission, and shares no code with the relay's data path.
package roofline

const (
	packetSize = 1200
	// packetsPerSecond is one viewer at 2 Mbit/s.
	packetsPerSecond = 2e6 / 8 / packetSize
)

// Layout says how the viewers receive. It decides whether the kernel's packet buffers stay in the sender's cache.
type Layout string

const (
	// SocketPerViewer gives each viewer a socket in the runtime's poller, and reads after all have had a send.
	SocketPerViewer Layout = "socket-per-viewer"
	// SameCore reads one shared socket on the sender's core after each system call.
	SameCore Layout = "same-core"
	// OtherCore reads one shared socket on another core, as the generator does.
	OtherCore Layout = "other-core"
)

// Cost is the mean time per packet.
type Cost struct{ EncryptNanoseconds, SendNanoseconds float64 }

// GetViewersPerCore returns how many viewers at 2 Mbit/s use one whole core.
func (c Cost) GetViewersPerCore() float64 {
	return 1e9 / (c.EncryptNanoseconds + c.SendNanoseconds) / packetsPerSecond
}
